package dev.weir.protocol.direct;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.direct.DirectQuorum.Decision;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectQuorumTest {
  private final DirectQuorum<Integer, String> quorum = new DirectQuorum<>(3, 0);

  @ParameterizedTest
  @CsvSource({
    "1000, 7, 4, 1500, SUCCEED",
    "1000, 7, 4, 1501, FALL_BACK",
    "1000, 8, 4, 0, FALL_BACK",
    "2000, 7, 4, 0, FALL_BACK",
    "1000, 7, 3, 0, FALL_BACK"
  })
  void needsTimelyVotesOfOneClusterAndEpochFromTwoHosts(
      long clusterId, long epoch, int hostMask, long elapsedMs, Decision expected) {
    assertThat(quorum.recordReply(0, createReply(Vote.NONE), 0)).isEqualTo(Decision.WAIT);
    assertThat(quorum.recordReply(1, createReply(Vote.createVote(1000, 7, 3)), 0))
        .isEqualTo(Decision.WAIT);

    long vote = Vote.createVote(clusterId, epoch, hostMask);

    assertThat(quorum.recordReply(2, createReply(vote), elapsedMs * 1_000_000)).isEqualTo(expected);
  }

  @Test
  void fallsBackOnceNoQuorumIsPossible() {
    assertThat(quorum.recordFailure()).isEqualTo(Decision.WAIT);
    assertThat(quorum.recordFailure()).isEqualTo(Decision.FALL_BACK);
  }

  @Test
  void reportsSupersededOnlyAfterTwoRefusals() {
    assertThat(quorum.recordSuperseded()).isEqualTo(Decision.WAIT);
    assertThat(recordRead(1, 5, "stored")).isEqualTo(Decision.WAIT);
    assertThat(quorum.recordSuperseded()).isEqualTo(Decision.SUPERSEDED);
  }

  @Test
  void fetchesOnceFromTheReplicaThatIsAhead() {
    assertThat(recordRead(0, 5, "v5")).isEqualTo(Decision.WAIT);
    assertThat(recordRead(1, 6, null)).isEqualTo(Decision.FETCH);
    assertThat(quorum.getSource()).isEqualTo(1);
    assertThat(recordRead(2, 7, null)).isEqualTo(Decision.WAIT);

    assertThat(recordRead(1, 6, "v6")).isEqualTo(Decision.SUCCEED);
    assertThat(quorum.getResult()).isEqualTo("v6");
  }

  private Decision recordRead(int replicaIndex, long sequence, String value) {
    long vote = Vote.createVote(1000, 7, 1 << replicaIndex);
    var summary = new StateSummary(sequence, 1, sequence, Long.MAX_VALUE);
    return quorum.recordReply(replicaIndex, new DirectReply<>(vote, summary, value), 0);
  }

  private static DirectReply<String> createReply(long vote) {
    return new DirectReply<>(vote, StateSummary.EMPTY, "result");
  }
}
