package dev.weir.sim.disk;

import dev.weir.core.store.ExpiryRange;
import dev.weir.core.store.ExpiryTime;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.MetadataLimit;
import dev.weir.core.store.PageLimit;
import dev.weir.core.store.ScanPage;
import dev.weir.core.store.tree.HashTree;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A partition as a running process sees it, including the writes that are not durable yet. */
final class MemoryPartition {
  final NavigableMap<Key, KeyState> states = new TreeMap<>();
  HashTree tree = new HashTree();
  long watermarkMs;

  /** The keys that a running tree rebuild has covered. */
  long rebuiltKeyCount;

  /** Whether it has changes that the log does not record, and that only a checkpoint persists. */
  boolean needsCheckpoint;

  /** The values that arrived between two expiry times, as a file groups them. */
  private static final class Batch {
    long storedUptimeMs = ExpiryRange.NO_UPTIME;
  }

  /** Not durable: a restart counts as a new arrival, as for a replayed log. */
  private final Map<Key, Map<Version, Batch>> batchesByKey = new HashMap<>();

  private Batch openBatch = new Batch();

  void markStoredBefore(ExpiryTime time) {
    openBatch.storedUptimeMs = time.uptimeMs();
    openBatch = new Batch();
  }

  ToLongFunction<Version> getStoredUptimes(Key key) {
    return version -> getBatch(key, version).storedUptimeMs;
  }

  private Batch getBatch(Key key, Version version) {
    return batchesByKey.getOrDefault(key, Map.of()).getOrDefault(version, openBatch);
  }

  KeyState getState(Key key) {
    return states.getOrDefault(key, KeyState.EMPTY);
  }

  void setState(Key key, KeyState state) {
    tree.updateKey(key, getState(key), state);
    if (state.hasExpiringVersion()) {
      batchesByKey.put(
          key,
          state.versions().stream()
              .collect(Collectors.toMap(it -> it.withLocation(0), it -> getBatch(key, it))));
    } else {
      batchesByKey.remove(key);
    }
    if (state.isEmpty()) {
      states.remove(key);
    } else {
      states.put(key, state);
    }
  }

  void rebuildTree() {
    var rebuiltTree = new HashTree();
    states.forEach((key, state) -> rebuiltTree.updateKey(key, KeyState.EMPTY, state));
    if (!tree.hasEqualTerms(rebuiltTree)) {
      tree = rebuiltTree;
    }
  }

  /** The cursor is the last key examined. A short page examines one key. */
  ScanPage scanEntries(
      byte @Nullable [] cursor, int limit, boolean isShortPage, BiPredicate<Key, KeyState> filter) {
    List<KeyEntry> entries = new ArrayList<>();
    var metadata = new MetadataLimit();
    Map<Key, KeyState> remaining = cursor == null ? states : states.tailMap(new Key(cursor), false);
    for (Map.Entry<Key, KeyState> entry : remaining.entrySet()) {
      if (filter.test(entry.getKey(), entry.getValue())) {
        entries.add(new KeyEntry(entry.getKey(), entry.getValue().toMetadata()));
        metadata.addState(entry.getValue());
      }
      if (isShortPage || entries.size() == limit || metadata.isReached()) {
        return new ScanPage(entries, entry.getKey().getBytes());
      }
    }
    return new ScanPage(entries, null);
  }

  KeyPage readRange(KeyRange range, PageLimit limit, ExpiryTime time) {
    var selected = new TreeMap<Key, KeyState>(range.getScanOrder());
    states.forEach(
        (key, state) -> {
          if (range.contains(key)) {
            selected.put(
                key,
                limit.isOversized(state)
                    ? state.toMetadata()
                    : limit.dropExpiredValues(
                        time.dropExpiredValues(state, getStoredUptimes(key))));
          }
        });
    return limit.cutPage(selected, null);
  }
}
