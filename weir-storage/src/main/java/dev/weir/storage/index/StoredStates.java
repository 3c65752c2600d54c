package dev.weir.storage.index;

import dev.weir.core.store.KeyRange;
import dev.weir.core.store.MetadataLimit;
import dev.weir.core.store.PageLimit;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.storage.run.Run;
import dev.weir.storage.run.RunCursor;
import dev.weir.storage.run.RunLookup;
import dev.weir.storage.run.RunReader;
import dev.weir.storage.run.RunScan;
import dev.weir.storage.run.StoredRun;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The states behind the cache. Each is either an index row or a live entry of a run. Blocking and
 * thread-safe.
 */
public record StoredStates(IndexDatabase database, RunReader runs) {
  /**
   * The states of a range through {@code lastKey}, in scan order.
   *
   * @param lastKey null if the page ends the range
   */
  public record Page(NavigableMap<Key, KeyState> states, @Nullable Key lastKey) {}

  /** Bounds the time of a page whose time range selects few entries. */
  private static final int MAX_EXAMINED_ENTRY_COUNT = 16_384;

  /** Returns the runs of the last checkpoint in a range of partitions, which excludes its end. */
  public List<StoredRun> loadRuns(int firstPartitionIndex, int endPartitionIndex)
      throws IOException {
    var stored = new ArrayList<StoredRun>();
    database.scanLazily(
        Rows.encodePrefix(Rows.RUN, firstPartitionIndex),
        Rows.encodePrefix(Rows.RUN, endPartitionIndex),
        row -> stored.add(StoredRun.decode(row.value())));
    return stored;
  }

  /** As {@link IndexDatabase#readStates}. */
  public List<KeyState> readStates(List<PartitionKey> keys) throws IOException {
    var states = new ArrayList<KeyState>(keys.size());
    var limit = new MetadataLimit();
    var lookup = new RunLookup(runs);
    for (int i = 0; i < keys.size() && !limit.isReached(); i++) {
      PartitionKey key = keys.get(i);
      KeyState state = lookup.findFollowingState(key.partitionIndex(), key.key());
      if (state == null) {
        KeyState rowState = database.readStates(List.of(key)).get(0);
        state = rowState.isEmpty() ? lookup.findState(key.partitionIndex(), key.key()) : rowState;
      }
      states.add(state);
      limit.addState(state);
    }
    return states;
  }

  /**
   * Returns up to {@code limit} from the runs, without their {@code skippedShares}, and as much
   * from the index.
   */
  public Page readPage(
      int partitionIndex, KeyRange range, PageLimit limit, ToLongFunction<Run> skippedShares)
      throws IOException {
    Page page =
        runs.queryRuns(
            partitionIndex,
            active -> readRunPage(runs.openScan(active, range, skippedShares), range, limit));
    NavigableMap<Key, KeyState> states = page.states();
    Key cutKey =
        new StoredPageReader(database, partitionIndex)
            .copyStates(range.endAt(page.lastKey()), limit, states::put);
    if (cutKey == null) {
      return page;
    }
    states.tailMap(cutKey, false).clear();
    return new Page(states, cutKey);
  }

  private static Page readRunPage(RunScan scan, KeyRange range, PageLimit limit)
      throws IOException {
    var states = new TreeMap<Key, KeyState>(range.getScanOrder());
    var counter = new PageLimit.Counter(limit);
    for (RunCursor entry; (entry = scan.nextEntry()) != null; ) {
      if (counter.isFull()) {
        return new Page(states, states.lastKey());
      }
      KeyState state = entry.getState();
      states.put(entry.getKey(), state);
      counter.addKey(entry.getKey(), state);
    }
    return new Page(states, null);
  }

  /**
   * Returns live entries of {@code range} with a stamp from {@code fromMs} to {@code toMs},
   * exclusive.
   */
  public Page readRunPageByTime(
      int partitionIndex,
      KeyRange range,
      long fromMs,
      long toMs,
      int keyLimit,
      Set<Long> skippedRunIds)
      throws IOException {
    return runs.queryRuns(
        partitionIndex,
        active -> {
          var states = new TreeMap<Key, KeyState>();
          RunScan scan =
              runs.openScan(
                  active.stream()
                      .filter(stored -> stored.scope.overlapsStamps(fromMs, toMs))
                      .filter(stored -> !skippedRunIds.contains(stored.run.getId()))
                      .toList(),
                  range);
          int examinedCount = 0;
          for (RunCursor entry; (entry = scan.nextEntry()) != null; ) {
            KeyState state = entry.getState();
            long stampMs = state.versions().get(0).timestampMs();
            if (stampMs >= fromMs && stampMs < toMs) {
              states.put(entry.getKey(), state);
            }
            if (states.size() == keyLimit || ++examinedCount == MAX_EXAMINED_ENTRY_COUNT) {
              return new Page(states, entry.getKey());
            }
          }
          return new Page(states, null);
        });
  }
}
