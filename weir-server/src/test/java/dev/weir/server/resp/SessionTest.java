package dev.weir.server.resp;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.ErrorCode;
import org.junit.jupiter.api.Test;

class SessionTest {
  private final ReplyQueue replies = new ReplyQueue(null, null, null, () -> {});
  private final Session session = new Session(1, replies, false, 0);
  private final Call head = replies.startCall(1, 0);

  private void recordQuorumMs(long startedMs, long finishedMs) {
    session.recordQuorum(MILLISECONDS.toNanos(startedMs), MILLISECONDS.toNanos(finishedMs));
  }

  @Test
  void stopsRenewingTheDeadlinesOfCallsReceivedBeforeAnUnavailableReply() {
    session.recordQuorum(10, 20);
    assertThat(session.getDeadlineStartNanos(head)).isEqualTo(10);

    session.recordFailure(ErrorCode.UNAVAILABLE, 30);
    Call later = replies.startCall(40, 0);
    session.recordQuorum(50, 60);
    assertThat(session.getDeadlineStartNanos(head)).isEqualTo(1);
    assertThat(session.getDeadlineStartNanos(later)).isEqualTo(50);
  }

  @Test
  void doesNotRenewAFixedDeadline() {
    head.hasFixedDeadline = true;
    session.recordQuorum(10, 20);
    assertThat(session.getDeadlineStartNanos(head)).isEqualTo(1);
  }

  @Test
  void detectsAStalledCommandWhileOtherKeysSucceed() {
    recordQuorumMs(280, 290);
    assertThat(session.isStalled(MILLISECONDS.toNanos(290))).isFalse();
    assertThat(session.isStalled(MILLISECONDS.toNanos(310))).isTrue();
  }

  @Test
  void detectsNoStallWhileEveryCommandIsSlow() {
    recordQuorumMs(0, 400);
    assertThat(session.isStalled(MILLISECONDS.toNanos(500))).isFalse();
    assertThat(session.isStalled(MILLISECONDS.toNanos(710))).isTrue();
  }
}
