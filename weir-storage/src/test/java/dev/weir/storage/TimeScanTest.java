package dev.weir.storage;

import static dev.weir.storage.StoreFixture.getKey;
import static dev.weir.storage.Writes.START_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.ScanPage;
import dev.weir.core.store.tree.BucketDigest;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a comparison by write time costs, and what it knows after a restart. */
final class TimeScanTest extends StoreTestBase {
  private static final long WIDTH_MS = HashTree.BUCKET_WIDTH_MS;

  @Test
  void listsRecentBucketInOnePageWithoutReadingTheIndex() {
    fixture.writeKeys(0, 100, number -> createPutInBucket(1, 0));
    fixture.writeCheckpoint();
    fixture.writeKeys(100, 3100, number -> createPutInBucket(1, 1 + number % 100));
    var release = blockThreads(fixture.store.resources.pageThreads);
    try {
      ScanPage page =
          fixture.loop.call(
              () ->
                  fixture.store.scanByTime(
                      0, START_MS + 2 * WIDTH_MS, START_MS + 3 * WIDTH_MS, null, 100));

      assertThat(page.entries()).hasSize(30);
      assertThat(page.nextCursor()).isNull();
    } finally {
      release.complete(null);
    }
  }

  @Test
  void omitsKeyWhoseTagRepeatsInAnotherPeriod() {
    fixture.writeKeys(0, 2, number -> createPutInBucket(1, number << 15));

    assertThat(fixture.scanByTime(0, START_MS, START_MS + WIDTH_MS)).containsOnlyKeys(getKey(0));
    assertThat(fixture.scanByTime(0, START_MS, Long.MAX_VALUE)).hasSize(2);
  }

  @Test
  void omitsKeyThatLeftTheRangeDuringCheckpoint() {
    fixture.writeKeys(0, 2, number -> createPutInBucket(1, 0));
    var release = blockThreads(fixture.store.resources.checkpointThread);
    var checkpoint = fixture.loop.get(() -> fixture.store.checkpointer.forceCheckpoint());
    try {
      fixture.apply(KEY, createPutInBucket(2, 5));

      assertThat(fixture.scanByTime(0, START_MS, START_MS + WIDTH_MS)).containsOnlyKeys(getKey(1));
    } finally {
      release.complete(null);
    }
    fixture.loop.await(checkpoint);
  }

  @Test
  void keepsAdditionsOfOverwrittenKeyAcrossRestart() throws IOException {
    BucketDigest before = overwriteKeyOfFirstBucket();

    emptyCaches();

    assertThat(readFirstBucket().addedHash()).isEqualTo(before.addedHash());
  }

  /** The dropped key no longer replaces its earlier version, so a peer must send that one. */
  @Test
  void forgetsAdditionsAtRestartAfterDroppedKey() throws IOException {
    BucketDigest before = overwriteKeyOfFirstBucket();
    var entry = new KeyEntry(KEY, fixture.read(0, KEY));
    assertThat(fixture.loop.call(() -> fixture.store.removeIfUnchanged(0, List.of(entry))))
        .isEqualTo(1);

    emptyCaches();

    assertThat(readFirstBucket().addedHash()).isEqualTo(before.hash());
  }

  private BucketDigest overwriteKeyOfFirstBucket() {
    fixture.writeKeys(0, 2, number -> createPutInBucket(1, 0));
    fixture.apply(KEY, createPutInBucket(2, 5));
    BucketDigest bucket = readFirstBucket();
    assertThat(bucket.addedHash()).isNotEqualTo(bucket.hash());
    return bucket;
  }

  private BucketDigest readFirstBucket() {
    return fixture.loop.call(
        () -> fixture.store.readTree(0, tree -> tree.listBuckets(0, 0).get(0)));
  }

  private static KeyState createPutInBucket(long sequence, int bucketIndex) {
    return Writes.createPut(
        Writes.createDot("writer", sequence),
        START_MS + bucketIndex * WIDTH_MS,
        Version.NEVER_EXPIRES,
        10);
  }
}
