package dev.weir.core.replication.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.replication.exchange.ExchangeProtocol.Cursor;
import dev.weir.core.store.tree.BucketDifference;
import dev.weir.core.store.tree.BucketDigest;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BucketTrackerTest {
  /** Returns the first round that pulls a bucket of 10,000 versions that always differs. */
  private static int findPullRound(int overwritesPerRound, int missingVersionCount) {
    var tracker = new BucketTracker(0);
    for (int round = 1; round < 50; round++) {
      var bucket =
          new BucketDigest(0, 1024, 10_000 - round * overwritesPerRound, round, 0, 0, 0, 1);
      var difference = new BucketDifference(bucket, false, missingVersionCount, true, 0);
      tracker.recordRound(new Cursor(0, 1, 1), List.of(difference), false, 0);
      if (!tracker.getConfirmedBuckets().isEmpty()) {
        return round;
      }
    }
    throw new AssertionError("the bucket was never pulled");
  }

  @Test
  void defersDifferenceThatOverwritesInFlightExplain() {
    assertThat(findPullRound(100, 2)).isEqualTo(findPullRound(0, 2) + 12);
  }

  @Test
  void doesNotDeferLargeDifference() {
    assertThat(findPullRound(100, 5_000)).isEqualTo(findPullRound(0, 5_000));
  }

  /** A rebooted peer has old versions that this node has replaced, and no bucket of its outage. */
  @ParameterizedTest
  @CsvSource({"-5000, false", "-99, true", "0, true"})
  void waitsForPeerThatLacksMoreKeysThanItsSurplus(long keyDeficit, boolean isPullExpected) {
    var tracker = new BucketTracker(0);
    var bucket = new BucketDigest(0, 1024, 1_000, 1, 0, 0, 0, 1);
    tracker.updateKeyDeficit(keyDeficit);
    for (int round = 0; round < 10; round++) {
      tracker.recordRound(
          new Cursor(0, 1, 1), List.of(new BucketDifference(bucket, false, 100, true, 0)), true, 0);
    }
    assertThat(tracker.isBehind()).isEqualTo(isPullExpected);
  }

  @Test
  void pullsFromPeerThatIsBehindWithinSixtyRounds() {
    var tracker = new BucketTracker(0);
    var difference =
        new BucketDifference(new BucketDigest(0, 1024, 10, 1, 0, 0, 0, 1), false, -1_000, true, 0);
    for (int round = 0; round < 60; round++) {
      tracker.recordRound(new Cursor(0, 1, 1), List.of(difference), true, 0);
    }
    assertThat(tracker.getConfirmedBuckets()).isNotEmpty();
  }
}
