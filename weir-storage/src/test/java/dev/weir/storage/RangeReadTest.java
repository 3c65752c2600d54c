package dev.weir.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyBound;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.PageLimit;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RangeReadTest extends StoreTestBase {
  private static final long TAG_HASH = Key.of("{tag}").getOrderHash();
  private static final KeyRange TAG_RANGE = KeyRange.ofPrefix(TAG_HASH, new byte[0], false);

  private final TreeMap<Key, KeyState> expected = new TreeMap<>();

  private static Key getTaggedKey(int number) {
    return Key.of("{tag}:%05d".formatted(number));
  }

  private static KeyState createPut(long sequence, long expiresAtMs, int valueLength) {
    return Writes.createPut(
        Writes.createDot("writer", sequence), Writes.START_MS, expiresAtMs, valueLength);
  }

  private void applyAll(Map<Key, KeyState> deltas) {
    fixture
        .startApplyAtOnce(deltas)
        .values()
        .forEach(result -> assertThat(fixture.loop.await(result)).isEqualTo(ApplyResult.DURABLE));
    deltas.forEach((key, delta) -> expected.merge(key, delta, KeyState::merge));
  }

  private void writeTaggedKeys(int first, int end, KeyState delta) {
    applyAll(
        IntStream.range(first, end)
            .boxed()
            .collect(Collectors.toMap(RangeReadTest::getTaggedKey, number -> delta)));
  }

  private void removeKeys(List<Key> keys) {
    List<KeyEntry> entries =
        keys.stream().map(key -> new KeyEntry(key, expected.remove(key))).toList();
    assertThat(fixture.loop.call(() -> fixture.store.removeIfUnchanged(0, entries)))
        .isEqualTo(keys.size());
  }

  private KeyPage readPage(KeyRange range, PageLimit limit) {
    return fixture.loop.call(() -> fixture.store.readRange(0, range, limit));
  }

  private List<KeyEntry> readAllPages(KeyRange range, int keyLimit) {
    var entries = new ArrayList<KeyEntry>();
    Key lastKey = null;
    do {
      KeyPage page =
          readPage(
              range.startAfter(lastKey),
              new PageLimit(keyLimit, keyLimit, 1 << 20, ReadTime.ofWallTime(0)));
      assertThat(page.entries()).hasSizeLessThanOrEqualTo(keyLimit);
      page.entries().forEach(entry -> StoreFixture.verifyValues(entry.state()));
      entries.addAll(page.entries());
      lastKey = page.lastKey();
    } while (lastKey != null);
    return entries;
  }

  @Test
  void pagesMatchModelAcrossDatabaseAndBothGenerations() {
    var random = new Random(1);
    CompletableFuture<Void> release = new CompletableFuture<>();
    try {
      for (int round = 1; round <= 3; round++) {
        var deltas = new HashMap<Key, KeyState>();
        for (int i = 0; i < 3000; i++) {
          int number = random.nextInt(6000);
          deltas.put(
              i % 5 == 0 ? Key.of("{" + number % 9 + "}" + number) : getTaggedKey(number),
              createPut(round, Version.NEVER_EXPIRES, 20));
        }
        deltas.put(Key.of("tag"), createPut(round, Version.NEVER_EXPIRES, 20));
        applyAll(deltas);
        removeKeys(expected.keySet().stream().filter(key -> random.nextInt(10) == 0).toList());
        for (int i = 0; i < 10; i++) {
          verifyRandomRange(random, i % 2 == 0);
        }
        if (round == 1) {
          fixture.writeCheckpoint();
          release = blockThreads(fixture.store.resources.checkpointThread);
        } else if (round == 2) {
          assertThat(fixture.loop.start(fixture.store::writeCheckpoint)).isNotDone();
        }
      }
    } finally {
      release.complete(null);
    }
  }

  private void verifyRandomRange(Random random, boolean isReversed) {
    int first = random.nextInt(3000);
    int last = first + random.nextInt(4000);
    List<KeyEntry> entries =
        IntStream.rangeClosed(first, last)
            .mapToObj(number -> getTaggedKey(isReversed ? first + last - number : number))
            .filter(expected::containsKey)
            .map(key -> new KeyEntry(key, expected.get(key)))
            .toList();
    var range =
        new KeyRange(
            KeyBound.below(getTaggedKey(first)), KeyBound.above(getTaggedKey(last)), isReversed);
    assertThat(readAllPages(range, 20 + random.nextInt(400))).isEqualTo(entries);
  }

  @Test
  void pageEndsAtEachLimitAndLoadsOnlyLiveValuesThatFit() {
    long nowMs = Writes.START_MS + 10;
    writeTaggedKeys(0, 50, createPut(1, nowMs, 1000));
    writeTaggedKeys(50, 60, createPut(1, nowMs + 1, 4000));
    writeTaggedKeys(60, 62, createPut(1, nowMs + 1, 60_000));

    assertThat(
            readPage(TAG_RANGE, new PageLimit(30, 2, 50_000, ReadTime.ofWallTime(nowMs))).entries())
        .hasSize(30)
        .allMatch(entry -> entry.state().versions().get(0).value() == null);
    assertThat(
            readPage(TAG_RANGE, new PageLimit(99, 2, 50_000, ReadTime.ofWallTime(nowMs))).lastKey())
        .isEqualTo(getTaggedKey(51));
    assertThat(
            readPage(TAG_RANGE, new PageLimit(99, 99, 14_000, ReadTime.ofWallTime(nowMs)))
                .lastKey())
        .isEqualTo(getTaggedKey(52));
    KeyPage oversized =
        readPage(TAG_RANGE, new PageLimit(99, 99, 50_000, ReadTime.ofWallTime(nowMs)));
    assertThat(oversized.lastKey()).isEqualTo(getTaggedKey(60));
    assertThat(oversized.entries().get(59).state().versions().get(0).value()).hasSize(4000);
    assertThat(oversized.entries().get(60).state().versions().get(0).value()).isNull();
  }

  @Test
  void backgroundStepsStayWithinTheirLimitsInOneLargeTag() {
    KeyState delta = createPut(1, Writes.START_MS + 1000, 10);
    writeTaggedKeys(0, 3000, delta);
    fixture.writeCheckpoint();
    writeTaggedKeys(3000, 6000, delta);
    LogStore store = fixture.store;

    assertThat(fixture.loop.call(() -> store.scanByHash(0, 0, -1, null, 100)).entries())
        .hasSize(100);
    assertThat(fixture.loop.call(() -> store.scanByTime(0, 0, Long.MAX_VALUE, null, 100)).entries())
        .hasSize(100);
    assertThat(fixture.scanPartition(0)).isEqualTo(expected);
    assertThat(fixture.scanByTime(0, 0, Long.MAX_VALUE)).isEqualTo(expected);
    int stepCount = 1;
    for (; !fixture.loop.call(() -> store.rebuildTreeStep(0, 500)); stepCount++) {
      writeTaggedKeys(2990, 3010, createPut(1 + stepCount, Writes.START_MS + 1000, 10));
    }
    // A step takes 500 stored keys, or 125 dirty ones.
    assertThat(stepCount).isEqualTo(3000 / 500 + 3000 / 125);
    fixture.verifySummary(0);

    fixture.advanceExpiryTime(2 * Writes.START_MS);
    fixture.setWatermarkMs(2 * Writes.START_MS);
    fixture.loop.call(() -> store.collector.runStep(1 << 20));
    assertThat(fixture.getStatus().keyCount()).isBetween(4000L, 5999L);
    fixture.runMaintenance();
    assertThat(fixture.getStatus().keyCount()).isZero();
  }

  @Test
  void stalledRangeReadsDelayNeitherWritesNorReads() throws IOException {
    writeTaggedKeys(0, 1, createPut(1, Version.NEVER_EXPIRES, 10));
    emptyCaches();
    CompletableFuture<Void> release = blockThreads(fixture.store.resources.rangeReaders);
    try {
      var page =
          fixture.loop.start(() -> fixture.store.readRange(0, TAG_RANGE, PageLimit.ofKeyCount(1)));
      writeTaggedKeys(0, 1, createPut(2, Version.NEVER_EXPIRES, 10));
      assertThat(fixture.read(0, getTaggedKey(0))).isEqualTo(expected.get(getTaggedKey(0)));
      assertThat(page).isNotDone();
    } finally {
      release.complete(null);
    }
  }
}
