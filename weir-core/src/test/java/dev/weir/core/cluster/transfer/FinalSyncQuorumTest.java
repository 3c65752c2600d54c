package dev.weir.core.cluster.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
import java.util.List;
import org.junit.jupiter.api.Test;

class FinalSyncQuorumTest {
  private static final NodeId A = new NodeId("a");
  private static final NodeId B = new NodeId("b");
  private static final NodeId C = new NodeId("c");

  private final FinalSyncQuorum quorum = new FinalSyncQuorum(List.of(A, B, C));

  private void syncFrom(NodeId source, boolean wasCaughtUp) {
    assertThat(quorum.needsSync(source)).isTrue();
    quorum.recordSync(source, quorum.getFencedSources(), wasCaughtUp);
  }

  @Test
  void needsTwoFencedAndCaughtUpSources() {
    quorum.recordFenced(A);
    assertThat(quorum.needsSync(A)).isFalse();
    quorum.recordFenced(B);
    syncFrom(A, true);
    syncFrom(B, false);
    assertThat(quorum.isReached()).isFalse();

    syncFrom(B, true);
    assertThat(quorum.isReached()).isTrue();
  }

  @Test
  void repeatsASyncThatStartedBeforeItsPartnerWasFenced() {
    quorum.recordFenced(A);
    quorum.recordFenced(B);
    syncFrom(B, true);
    quorum.recordFenced(C);
    syncFrom(C, true);
    assertThat(quorum.isReached()).isFalse();

    syncFrom(B, true);
    assertThat(quorum.isReached()).isTrue();
  }

  @Test
  void acceptsAllSourcesWhenTooFewAreCaughtUp() {
    List.of(A, B, C).forEach(quorum::recordFenced);
    syncFrom(A, false);
    syncFrom(B, true);
    assertThat(quorum.isReached()).isFalse();

    syncFrom(C, false);
    assertThat(quorum.isReached()).isTrue();
  }
}
