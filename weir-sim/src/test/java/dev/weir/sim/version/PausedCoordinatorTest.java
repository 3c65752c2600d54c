package dev.weir.sim.version;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedHost;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A coordinator that resumes after a write's deadline handles a reply before its timer. */
class PausedCoordinatorTest extends SingleKeyScenario {
  private static final int RESPONSE_ID_OFFSET = 128;
  private static final int WRITE_REPLY_MESSAGE_ID = 2;
  private static final int CHECK_SEQUENCE_ID = 9;
  private static final int PAUSE_SECONDS = 3;

  private final SimulatedHost coordinator = fallbacks.get(0);

  PausedCoordinatorTest() {
    super(5);
    fixture.runSeconds(15);
  }

  @Test
  void sendsNoWriteWhoseDotIsConfirmedAfterItsDeadline() {
    writeKey(coordinator, null, 0, "before", null, 0).getResult();
    fixture.runSeconds(1);
    pauseAtFirstFrame(RESPONSE_ID_OFFSET + TOKEN_REQUEST_ID);

    assertNothingIsSentAfterThePause(submitWrite(coordinator, null, 0, "late", null, 0));
    assertReplicasHold("before");
  }

  /** The replicas refuse the stamp, since the coordinator's clock has stopped before. */
  @Test
  void renewsNoStampAfterTheDeadline() {
    coordinator.getLoop().suspend();
    cluster.isolateHost(coordinator);
    fixture.runSeconds(100);
    coordinator.setClockSkewMs(-100_000);
    coordinator.getLoop().resume();
    cluster.getNetwork().heal();
    pauseAtFirstFrame(WRITE_REPLY_MESSAGE_ID);

    assertNothingIsSentAfterThePause(submitWrite(coordinator, "writer", 1, "late", null, 60));
    assertReplicasHold();
  }

  /** The reply that completes the quorum of the sequence check arrives during the pause. */
  @Test
  void sendsNoWriteWhoseSequenceCheckPassesAfterItsDeadline() {
    putSequence(coordinator, 1, 0).getResult();
    fixture.runSeconds(1);
    byte[] context = readContext(coordinator);
    pauseAtFirstFrame(RESPONSE_ID_OFFSET + CHECK_SEQUENCE_ID);

    assertNothingIsSentAfterThePause(submitWrite(coordinator, "writer", 2, "late", context, 0));
    assertReplicasHold("writer:1");
  }

  private void pauseAtFirstFrame(int messageId) {
    var hasPaused = new AtomicBoolean();
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) -> {
              if (id == messageId && to.equals(coordinator.getId()) && !hasPaused.getAndSet(true)) {
                coordinator.getLoop().pause();
              }
              return true;
            });
  }

  private void assertNothingIsSentAfterThePause(Response<WriteOutcome> write) {
    fixture.runSeconds(PAUSE_SECONDS);
    assertThat(coordinator.getLoop().isPaused()).isTrue();
    var sentCount = new AtomicInteger();
    cluster
        .getNetwork()
        .setFrameFilter(
            (from, to, id) -> {
              sentCount.addAndGet(id == WRITE_MESSAGE_ID ? 1 : 0);
              return true;
            });

    coordinator.getLoop().resume();
    fixture.runSeconds(1);

    assertThat(cluster.waitForResponse(write).isSuccess()).isFalse();
    assertThat(sentCount).hasValue(0);
  }
}
