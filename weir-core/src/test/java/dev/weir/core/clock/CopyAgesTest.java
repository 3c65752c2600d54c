package dev.weir.core.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.codec.Codec;
import dev.weir.core.store.ExpiryRange;
import dev.weir.core.store.ExpiryTime;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Dot;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CopyAgesTest {
  private static final long START_MS = 1_700_000_000_000L;
  private static final long MINUTE_MS = 60_000;
  private static final long DAY_MS = 86_400_000;
  private static final long HORIZON_LAG_MS = 20_000;

  private record Write(long stampMs, long realMs) {}

  private long realMs = START_MS;

  /** A node with its own monotonic clock, which stops while the node is paused. */
  private final class Node {

    long stoppedMs;
    CopyAges ages = createAges();

    CopyAges createAges() {
      return new CopyAges(() -> realMs - stoppedMs, 0, /* uptimeId= */ 1);
    }

    long getAgeMs(long stampMs) {
      return Math.max(stampMs, ages.getProvenStampMs(stampMs, stampMs)) - stampMs;
    }
  }

  @Test
  void copyKeepsItsAgeOnAnotherNodeButNoUptimeOfThatNode() {
    ExpiryTime source = new CopyAges(() -> realMs, 0, /* uptimeId= */ 1).createExpiryTime(0, 0);
    ExpiryTime target =
        new CopyAges(() -> realMs, DAY_MS, /* uptimeId= */ 2).createExpiryTime(0, 0);
    var dot = new Dot(new Actor(true, new byte[1]), 1, 0);
    Version value = Version.ofValue(dot, 1, 1 + MINUTE_MS, new byte[1]).withUnconfirmed(true);
    KeyState stored = source.recordStorage(KeyState.ofWrite(value, VersionVector.EMPTY));
    realMs += MINUTE_MS / 2;
    KeyState repaired = target.recordStorage(readState(source, stored));
    KeyState unread = target.recordStorage(stored);

    realMs += MINUTE_MS / 2 - 1;
    assertThat(readState(source, stored).versions()).noneMatch(Version::hasReachedTtl);
    assertThat(readState(target, repaired).versions()).noneMatch(Version::hasReachedTtl);
    realMs += 501;
    assertThat(readState(source, stored).versions()).allMatch(Version::hasReachedTtl);
    assertThat(readState(target, repaired).versions()).allMatch(Version::hasReachedTtl);
    assertThat(readState(target, unread).versions()).noneMatch(Version::hasReachedTtl);
    assertThat(readState(target, stored).versions()).noneMatch(Version::hasReachedTtl);
  }

  private static KeyState readState(ExpiryTime time, KeyState state) {
    return time.dropExpiredValues(state, version -> ExpiryRange.NO_UPTIME);
  }

  /** Stamps are arbitrary here, except that no write starts below the horizon. */
  @Test
  void noAgeExceedsRealTime() {
    long provenCount = 0;
    for (int seed = 0; seed < 200; seed++) {
      provenCount += checkRandomHistory(new SplittableRandom(seed));
    }
    assertThat(provenCount).isGreaterThan(100_000);
  }

  private long checkRandomHistory(SplittableRandom random) {
    List<Node> nodes = List.of(new Node(), new Node(), new Node());
    List<Write> writes = new ArrayList<>();
    long horizonMs = START_MS;
    long provenCount = 0;
    for (int step = 0; step < 600; step++) {
      Node node = nodes.get(random.nextInt(3));
      realMs += random.nextLong(2_000);
      switch (random.nextInt(12)) {
        case 0, 1, 2 -> writes.add(new Write(horizonMs + random.nextLong(100_000), realMs));
        case 3 -> horizonMs += random.nextLong(30_000);
        case 4 -> node.ages.adoptSnapshot(nodes.get(random.nextInt(3)).ages.takeSnapshot(), 0);
        case 5 -> {
          AgeSnapshot saved = node.ages.takeSnapshot();
          long stopMs = random.nextLong(100_000);
          realMs += stopMs;
          node.stoppedMs += stopMs;
          if (random.nextInt(4) == 0) {
            node.stoppedMs = random.nextLong(1L << 50);
            node.ages = node.createAges();
            node.ages.adoptSnapshot(saved, 0);
          }
        }
        default -> node.ages.recordHorizon(horizonMs);
      }
      for (Write copy : writes) {
        long ageMs = node.getAgeMs(copy.stampMs);
        assertThat(ageMs).isLessThanOrEqualTo(realMs - copy.realMs);
        assertThat(
                node.ages.getProvenStampMs(
                    copy.stampMs - random.nextLong(50_000), copy.stampMs + random.nextLong(50_000)))
            .isLessThanOrEqualTo(copy.stampMs + ageMs);
        provenCount += ageMs > 0 ? 1 : 0;
      }
    }
    return provenCount;
  }

  @Test
  void restartAfterAMonthOfOutagesLosesLittleAge() {
    var node = new Node();
    long horizonMs = 0;
    for (; realMs < START_MS + 30 * DAY_MS; realMs += 10_000) {
      boolean isMemberDown = (realMs - START_MS) % DAY_MS >= 23 * 60 * MINUTE_MS;
      horizonMs = isMemberDown ? horizonMs : realMs - HORIZON_LAG_MS;
      node.ages.recordHorizon(horizonMs);
    }
    Codec<AgeSnapshot> codec = Codec.json(AgeSnapshot.class);
    byte[] bytes = codec.toBytes(node.ages.takeSnapshot());
    node.ages = node.createAges();
    node.ages.adoptSnapshot(codec.fromBytes(bytes), 0);

    assertThat(bytes).hasSizeLessThan(1_000);
    for (long ageMs = 120 * MINUTE_MS; ageMs < 30 * DAY_MS; ageMs += 17 * MINUTE_MS) {
      assertThat(node.getAgeMs(realMs - ageMs)).isGreaterThan(ageMs - 62 * MINUTE_MS);
    }
    assertThat(node.getAgeMs(realMs - DAY_MS / 2)).isGreaterThan(DAY_MS / 2 - MINUTE_MS);
  }

  @Test
  void ignoresASnapshotWithUnorderedStamps() {
    var node = new Node();
    var range = new AgeSnapshot.Range(START_MS, DAY_MS, START_MS + DAY_MS);

    node.ages.adoptSnapshot(new AgeSnapshot(List.of(range, range)), 0);

    assertThat(node.getAgeMs(START_MS - 1)).isZero();
  }
}
