package dev.weir.protocol.direct;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.direct.DirectQuorum.Decision;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DirectQuorumTest {
  private static final long APPROVAL =
      ReplicaAck.approveFallback(ReplicaAck.createVote(1000, 7, 1));
  private static final long RECEIPT = ReplicaAck.createReceipt(1000, 7);

  private final DirectQuorum<Integer, String> withFallback = new DirectQuorum<>(2, true, 0);
  private final DirectQuorum<Integer, String> quorum = new DirectQuorum<>(3, false, 0);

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
    assertThat(quorum.recordReply(0, createReply(ReplicaAck.NONE), 0)).isEqualTo(Decision.WAIT);
    assertThat(quorum.recordReply(1, createReply(ReplicaAck.createVote(1000, 7, 3)), 0))
        .isEqualTo(Decision.WAIT);

    long vote = ReplicaAck.createVote(clusterId, epoch, hostMask);

    assertThat(quorum.recordReply(2, createReply(vote), elapsedMs * 1_000_000)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"7, 2, HINTED", "8, 2, WAIT", "7, 1, WAIT"})
  void answersHintedForProvisionalVotesOfOneEpochFromTwoHosts(
      long epoch, int hostMask, Decision expected) {
    assertThat(quorum.recordReply(0, createProvisionalReply(7, 1), 0)).isEqualTo(Decision.WAIT);

    assertThat(quorum.recordReply(1, createProvisionalReply(epoch, hostMask), 0))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"true, SUCCEED", "false, HINTED"})
  void prefersSecondFullVoteToProvisionalOne(boolean doesThirdVote, Decision expected) {
    quorum.recordReply(0, createProvisionalReply(7, 1), 0);
    assertThat(quorum.recordReply(1, createReply(ReplicaAck.createVote(1000, 7, 2)), 0))
        .isEqualTo(Decision.WAIT);

    long vote = doesThirdVote ? ReplicaAck.createVote(1000, 7, 4) : ReplicaAck.NONE;

    assertThat(quorum.recordReply(2, createReply(vote), 0)).isEqualTo(expected);
  }

  private static DirectReply<String> createProvisionalReply(long epoch, int hostMask) {
    return createReply(ReplicaAck.makeProvisional(ReplicaAck.createVote(1000, epoch, hostMask)));
  }

  @Test
  void needsTheFallbackOnlyOnceTwoVotesAreImpossible() {
    var threeReplicas = new DirectQuorum<Integer, String>(3, true, 0);
    threeReplicas.recordReply(0, createReply(APPROVAL), 0);
    threeReplicas.recordFailure();
    assertThat(threeReplicas.needsFallback()).isFalse();

    assertThat(threeReplicas.recordFailure()).isEqualTo(Decision.WAIT);
    assertThat(threeReplicas.needsFallback()).isTrue();
    assertThat(threeReplicas.recordReceipt(RECEIPT, 0)).isEqualTo(Decision.HINTED);
  }

  @Test
  void lateReadWhoseTwoStatesDifferDoesNotWaitForTheThird() {
    quorum.recordReply(0, createSummary(0, 1), 0);
    assertThat(quorum.recordReply(1, createSummary(1, 2), 0)).isEqualTo(Decision.WAIT);

    assertThat(quorum.recordLateQuorum()).isEqualTo(Decision.FALL_BACK);
  }

  @Test
  void lateReadWaitsForItsFetchButNotForThePrimary() {
    quorum.recordReply(1, createSummary(1, 1), 0);
    assertThat(quorum.recordReply(2, createSummary(2, 1), 0)).isEqualTo(Decision.FETCH);
    assertThat(quorum.recordLateQuorum()).isEqualTo(Decision.WAIT);

    int source = quorum.getSource();
    assertThat(quorum.recordReply(source, createSummary(source, 1), 0))
        .isEqualTo(Decision.FALL_BACK);
  }

  private static DirectReply<String> createSummary(int replicaIndex, long digest) {
    long vote = ReplicaAck.createVote(1000, 7, 1 << replicaIndex);
    return new DirectReply<>(vote, new StateSummary(digest, 0, 0, 0), null);
  }

  @Test
  void fallsBackOnceNoQuorumIsPossible() {
    assertThat(quorum.recordFailure()).isEqualTo(Decision.WAIT);
    assertThat(quorum.recordFailure()).isEqualTo(Decision.FALL_BACK);
  }

  @ParameterizedTest
  @CsvSource({
    "7, 4, false, 0, SUPERSEDED",
    "8, 4, false, 0, FALL_BACK",
    "7, 1, false, 0, FALL_BACK",
    "7, 4, true, 0, FALL_BACK",
    "7, 4, false, 1501, FALL_BACK"
  })
  void storedWriteIsSupersededOnlyByAQuorumOfRefusals(
      long epoch, int hostMask, boolean isProvisional, long elapsedMs, Decision expected) {
    long vote = ReplicaAck.createVote(1000, epoch, hostMask);
    assertThat(quorum.recordSuperseded(ReplicaAck.createVote(1000, 7, 1), 0))
        .isEqualTo(Decision.WAIT);
    assertThat(recordRead(1, 5, "stored")).isEqualTo(Decision.WAIT);

    assertThat(
            quorum.recordSuperseded(
                isProvisional ? ReplicaAck.makeProvisional(vote) : vote, elapsedMs * 1_000_000))
        .isEqualTo(expected);
  }

  @Test
  void writeThatAllRecipientsRefuseIsSupersededWithoutVotes() {
    assertThat(withFallback.recordSuperseded(ReplicaAck.NONE, 0)).isEqualTo(Decision.WAIT);
    assertThat(withFallback.recordSuperseded(ReplicaAck.NONE, 0)).isEqualTo(Decision.SUPERSEDED);
  }

  @Test
  void startsFallbackOnceAfterAReplicaHasStoredTheWrite() {
    assertThat(withFallback.tryStartFallback()).isFalse();
    withFallback.recordReply(0, createReply(APPROVAL), 0);
    assertThat(withFallback.tryStartFallback()).isTrue();
    assertThat(withFallback.tryStartFallback()).isFalse();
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

  @Test
  void answersHintedOnlyOnceTwoVotesAreLate() {
    assertThat(withFallback.recordReceipt(RECEIPT, 0)).isEqualTo(Decision.WAIT);
    assertThat(withFallback.recordReply(0, createReply(APPROVAL), 0)).isEqualTo(Decision.WAIT);

    assertThat(withFallback.recordLateQuorum()).isEqualTo(Decision.HINTED);
  }

  @ParameterizedTest
  @CsvSource({
    "true, 7, 1500, HINTED",
    "true, 7, 1501, FALL_BACK",
    "true, 8, 0, FALL_BACK",
    "false, 7, 0, FALL_BACK"
  })
  void needsATimelyReceiptThatAVoteApproves(
      boolean isApproved, long epoch, long elapsedMs, Decision expected) {
    long vote = isApproved ? APPROVAL : ReplicaAck.createVote(1000, 7, 1);
    assertThat(withFallback.recordFailure()).isEqualTo(Decision.WAIT);
    assertThat(withFallback.recordReply(0, createReply(vote), 0)).isEqualTo(Decision.WAIT);

    assertThat(
            withFallback.recordReceipt(
                ReplicaAck.createReceipt(1000, epoch), elapsedMs * 1_000_000))
        .isEqualTo(expected);
  }

  @Test
  void answersNoHintedAfterARefusal() {
    withFallback.recordReceipt(RECEIPT, 0);
    withFallback.recordSuperseded(ReplicaAck.NONE, 0);

    assertThat(withFallback.recordReply(0, createReply(APPROVAL), 0)).isEqualTo(Decision.FALL_BACK);
  }

  @Test
  void receiptIsNoVoteAndVoteIsNoReceipt() {
    assertThat(ReplicaAck.isQuorum(APPROVAL, RECEIPT)).isFalse();
    assertThat(ReplicaAck.isHinted(APPROVAL, APPROVAL)).isFalse();
    assertThat(ReplicaAck.isHinted(RECEIPT, RECEIPT)).isFalse();
  }

  private Decision recordRead(int replicaIndex, long sequence, String value) {
    long vote = ReplicaAck.createVote(1000, 7, 1 << replicaIndex);
    var summary = new StateSummary(sequence, 1, sequence, Long.MAX_VALUE);
    return quorum.recordReply(replicaIndex, new DirectReply<>(vote, summary, value), 0);
  }

  private static DirectReply<String> createReply(long vote) {
    return new DirectReply<>(vote, StateSummary.EMPTY, "result");
  }
}
