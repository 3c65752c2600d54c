package dev.weir.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StateCacheTest {
  @Test
  void cacheOverDatabaseMatchesMapThroughEviction() {
    var random = new Random(1);
    var cache = new StateCache(1 << 20, 0, new StateEncoder(), location -> false);
    Map<Key, KeyState> expected = new HashMap<>();
    Map<Key, KeyState> database = new HashMap<>();
    Generation frozen = null;
    for (int step = 1; step <= 200_000; step++) {
      Key key = Key.of("key-" + random.nextInt(random.nextBoolean() ? 100 : 30_000));
      assertThat(
              Objects.requireNonNullElse(
                  cache.getState(0, key), database.getOrDefault(key, KeyState.EMPTY)))
          .isEqualTo(expected.getOrDefault(key, KeyState.EMPTY));
      // Sizes vary, so entries outgrow their space; a few outgrow a chunk.
      var actor = new Actor(true, new byte[step % 20_000 == 0 ? 300_000 : random.nextInt(60)]);
      KeyState state =
          KeyState.ofWrite(Version.ofTombstone(new Dot(actor, step, 0), step), VersionVector.EMPTY);
      cache.putState(0, key, state, Generation.DIRTY);
      expected.put(key, state);
      if (step % 2000 == 0 && frozen == null) {
        frozen = cache.freezeGeneration();
      } else if (step % 2000 == 0) {
        var keys = new ArrayList<Key>();
        frozen.visitSorted(
            0,
            flags -> true,
            entry -> {
              keys.add(entry.key());
              KeyState stored = Rows.decodeState(entry.state());
              database.put(entry.key(), stored);
              assertThat(entry.bucketStartMs())
                  .isEqualTo(stored.versions().get(0).timestampMs() & -HashTree.BUCKET_WIDTH_MS);
            });
        assertThat(keys).isSorted().doesNotHaveDuplicates();
        cache.markFrozenDurable();
        frozen = null;
      }
    }
    assertThat(cache.isReadCurrent(0)).as("chunks were evicted").isFalse();
    assertThat(cache.isReadCurrent(cache.getDurableGeneration())).isTrue();
  }

  @Test
  void entriesOverOneChunkStayWithinTheCapacity() {
    var cache = new StateCache(1 << 20, 0, new StateEncoder(), location -> false);
    var keys = new ArrayList<Key>();
    for (int index = 0; index < 40; index++) {
      var actor = new Actor(true, new byte[index == 0 ? 1 : 300_000]);
      KeyState state =
          KeyState.ofWrite(Version.ofTombstone(new Dot(actor, 1, 0), 1), VersionVector.EMPTY);
      keys.add(Key.of("key-" + index));
      cache.putState(0, keys.get(index), state, 0);
      cache.freezeGeneration();
      cache.markFrozenDurable();
    }

    assertThat(keys).filteredOn(key -> cache.getState(0, key) != null).hasSize(4);
  }

  @Test
  void timeTagGivesNoBucketOnceItRepeats() {
    long periodMs = TimeTags.UNKNOWN * HashTree.BUCKET_WIDTH_MS;
    long startMs = 5 * periodMs - HashTree.BUCKET_WIDTH_MS;

    assertThat(TimeTags.ofRange(startMs, startMs + periodMs).findBucketStartMs((char) 0))
        .isEqualTo(5 * periodMs);
    assertThat(TimeTags.ofRange(startMs, startMs + periodMs + 1).findBucketStartMs((char) 0))
        .isEqualTo(TimeTags.UNKNOWN_TIME);
  }

  @Test
  void slotTableKeepsCollidingEntriesApart() {
    var random = new Random(2);
    var table = new SlotTable();
    int[] hashes = random.ints(2000, -20, 20).map(hash -> hash * 37).toArray();
    boolean[] isPresent = new boolean[hashes.length];
    for (int step = 0; step < 50_000; step++) {
      int reference = random.nextInt(1, hashes.length);
      assertThat(table.findReference(hashes[reference], candidate -> candidate == reference))
          .isEqualTo(isPresent[reference] ? reference : SlotTable.NO_REFERENCE);
      table.removeReference(hashes[reference], reference);
      isPresent[reference] = !isPresent[reference];
      if (isPresent[reference]) {
        table.addReference(hashes[reference], reference);
      }
    }
  }
}
