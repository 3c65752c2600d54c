package dev.weir.storage;

import static dev.weir.storage.StoreFixture.getKey;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.Origin;
import dev.weir.core.store.ScanPage;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches of keys with many siblings are short, and together they miss no key. */
class MetadataLimitTest extends StoreTestBase {
  private static final int KEY_COUNT = 300;
  private static final int MAX_BATCH_KEY_COUNT = 18;
  private static final List<Key> KEYS =
      IntStream.range(0, KEY_COUNT).mapToObj(StoreFixture::getKey).toList();
  private static final KeyState STATE =
      IntStream.range(0, 64)
          .mapToObj(index -> createPut(index, 1))
          .reduce(KeyState.EMPTY, KeyState::merge);

  private static KeyState createPut(int writerIndex, long sequence) {
    return Writes.createPut(
        Writes.createDot("writer" + writerIndex, sequence),
        Writes.START_MS,
        Version.NEVER_EXPIRES,
        1);
  }

  private void assertScanIsBounded(Function<byte[], CompletableFuture<ScanPage>> scan) {
    var pageSizes = new ArrayList<Integer>();
    assertThat(
            fixture.collectPages(
                cursor ->
                    scan.apply(cursor)
                        .whenComplete((page, failure) -> pageSizes.add(page.entries().size()))))
        .containsOnlyKeys(KEYS);
    assertThat(pageSizes).allMatch(size -> size <= MAX_BATCH_KEY_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scansLookupsWritesAndRemovalsReachEveryKey(boolean isCached) throws IOException {
    KEYS.stream()
        .map(key -> fixture.startApply(0, key, STATE, Origin.REPAIR))
        .forEach(fixture.loop::await);
    if (!isCached) {
      emptyCaches();
      fixture.read(0, getKey(5));
    }
    LogStore store = fixture.store;
    assertScanIsBounded(cursor -> store.scanByHash(0, 0, -1, cursor, 256));
    assertScanIsBounded(
        cursor -> store.scanByTime(0, Writes.START_MS, Writes.START_MS + 1, cursor, 256));
    assertThat(fixture.loop.call(() -> store.readMetadata(0, KEYS)))
        .hasSizeBetween(1, MAX_BATCH_KEY_COUNT);
    var states = new ArrayList<KeyState>();
    fixture.loop.call(
        () -> store.visitMetadata(fixture.loop, 0, KEYS, (state, i) -> states.add(state)));
    assertThat(states).hasSize(KEY_COUNT).allMatch(STATE::equals);

    fixture.writeKeysInBursts(0, 100, 100, number -> createPut(0, 2));
    fixture.verifyKeys(0, 100, number -> STATE.merge(createPut(0, 2)));
    fixture.removeAllKeys();
    assertThat(fixture.scanPartition(0)).isEmpty();
  }

  @Test
  void scanByTimeDoesNotRepeatKeysForEachCheckpoint() {
    List<Key> hotKeys = KEYS.subList(0, 40);
    for (int sequence = 2; sequence < 8; sequence++) {
      KeyState state = STATE.merge(createPut(0, sequence));
      Stream.concat(hotKeys.stream(), Stream.of(KEYS.get(38 + sequence)))
          .map(key -> fixture.startApply(0, key, state, Origin.REPAIR))
          .forEach(fixture.loop::await);
      fixture.writeCheckpoint();
    }
    var scannedKeys = new ArrayList<Key>();

    fixture.collectPages(
        cursor ->
            fixture
                .store
                .scanByTime(0, Writes.START_MS, Writes.START_MS + 1, cursor, 256)
                .whenComplete(
                    (page, failure) -> page.entries().forEach(it -> scannedKeys.add(it.key()))));

    assertThat(scannedKeys).containsExactlyInAnyOrderElementsOf(KEYS.subList(0, 46));
  }
}
