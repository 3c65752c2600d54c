package dev.weir.storage;

import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.ScanPage;
import dev.weir.core.store.StoreException;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.storage.KeyIndex.TreeRebuild;
import dev.weir.storage.index.PartitionSummary;
import dev.weir.storage.index.Rows;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Lists a partition's keys by hash or by write time, and rebuilds its tree. Event loop only. */
final class KeyScanner {
  private static final long MAX_HASH = -1;
  private static final int MAX_BUCKETS_PER_PAGE = 64;

  // The first byte of a cursor. A hash or a row key follows.
  private static final byte ALL_KEYS = 0;
  private static final byte DIRTY_KEYS = 1;
  private static final byte LISTED_KEYS = 2;

  /** All keys from some hash up to {@code lastHash}, inclusive, with their locations. */
  record HashPage(List<KeyEntry> entries, long lastHash) {}

  private record StoredStates(NavigableMap<Key, KeyState> states, long lastHash) {}

  private static final class ListedKeys {
    final Set<Key> keys = new LinkedHashSet<>();
    int listingCount;
    byte[] nextRowKey;

    ListedKeys(byte[] firstRowKey) {
      nextRowKey = firstRowKey;
    }
  }

  private final StoreResources resources;
  private final KeyIndex index;

  KeyScanner(StoreResources resources, KeyIndex index) {
    this.resources = resources;
    this.index = index;
  }

  /**
   * Returns up to {@code limit} keys, current in the task that completes the future. Keys with
   * equal hashes share a page, even beyond the limit.
   */
  CompletableFuture<HashPage> readPage(
      int partitionIndex, long firstHash, long lastHash, int limit) {
    long generation = index.cache.getDurableGeneration();
    return resources
        .backgroundReaders
        .call(() -> readStoredStates(partitionIndex, firstHash, lastHash, limit))
        .thenCompose(
            stored -> {
              if (index.cache.getDurableGeneration() != generation) {
                return readPage(partitionIndex, firstHash, lastHash, limit);
              }
              long endHash =
                  index.cache.copyDirtyStates(
                      partitionIndex, firstHash, stored.lastHash(), limit, stored.states());
              return CompletableFuture.completedFuture(cutPage(stored.states(), endHash, limit));
            });
  }

  private StoredStates readStoredStates(
      int partitionIndex, long firstHash, long lastHash, int limit) throws IOException {
    var states = new TreeMap<Key, KeyState>();
    long[] endHash = {lastHash};
    resources.database.scanRows(
        Rows.encodePrefix(Rows.STATE, partitionIndex, firstHash),
        lastHash == MAX_HASH
            ? Rows.encodePrefix(Rows.STATE, partitionIndex + 1)
            : Rows.encodePrefix(Rows.STATE, partitionIndex, lastHash + 1),
        row -> {
          Key key = Rows.decodeStateKey(row.key());
          if (states.size() >= limit && key.getHash() != states.lastKey().getHash()) {
            endHash[0] = key.getHash() - 1;
            return false;
          }
          states.put(key, Rows.decodeState(row.value()));
          return true;
        });
    return new StoredStates(states, endHash[0]);
  }

  private static HashPage cutPage(NavigableMap<Key, KeyState> states, long lastHash, int limit) {
    var entries = new ArrayList<KeyEntry>();
    for (Map.Entry<Key, KeyState> entry : states.entrySet()) {
      long hash = entry.getKey().getHash();
      if (Long.compareUnsigned(hash, lastHash) > 0) {
        break;
      }
      if (entries.size() >= limit && hash != entries.get(entries.size() - 1).key().getHash()) {
        return new HashPage(entries, hash - 1);
      }
      if (!entry.getValue().isEmpty()) {
        entries.add(new KeyEntry(entry.getKey(), entry.getValue()));
      }
    }
    return new HashPage(entries, lastHash);
  }

  private static byte[] encodeCursor(byte phase, byte[] position) {
    return ByteBuffer.allocate(1 + position.length).put(phase).put(position).array();
  }

  private static byte[] encodeCursor(byte phase, long hash) {
    return encodeCursor(phase, ByteBuffer.allocate(Long.BYTES).putLong(hash).array());
  }

  private static long decodeHash(byte[] cursor) {
    if (cursor.length != 1 + Long.BYTES) {
      throw createCursorError(cursor);
    }
    return ByteBuffer.wrap(cursor).getLong(1);
  }

  private static StoreException createCursorError(byte[] cursor) {
    return new StoreException("malformed scan cursor: cursorBytes=" + cursor.length);
  }

  private ScanPage toScanPage(
      List<KeyEntry> entries, Predicate<KeyState> filter, byte @Nullable [] nextCursor) {
    return new ScanPage(
        entries.stream()
            .filter(entry -> filter.test(entry.state()))
            .map(entry -> new KeyEntry(entry.key(), index.markFreedValues(entry.state())))
            .toList(),
        nextCursor);
  }

  CompletableFuture<ScanPage> scanByHash(
      int partitionIndex,
      long firstHash,
      long lastHash,
      byte @Nullable [] cursor,
      int limit,
      Predicate<KeyState> filter) {
    long nextHash = cursor == null ? firstHash : decodeHash(cursor);
    if (Long.compareUnsigned(nextHash, lastHash) > 0) {
      return CompletableFuture.completedFuture(new ScanPage(List.of(), null));
    }
    return readPage(partitionIndex, nextHash, lastHash, limit)
        .thenApply(
            page ->
                toScanPage(
                    page.entries(),
                    filter,
                    page.lastHash() == lastHash
                        ? null
                        : encodeCursor(ALL_KEYS, page.lastHash() + 1)));
  }

  /**
   * Lists the dirty keys first and the write-time rows second, so that a key which a checkpoint
   * moves from one to the other is not missed.
   */
  CompletableFuture<ScanPage> scanByTime(
      int partitionIndex, long fromMs, long toMs, byte @Nullable [] cursor, int limit) {
    PartitionSummary summary = index.summaries.get(partitionIndex);
    if (summary == null || fromMs >= toMs) {
      return CompletableFuture.completedFuture(new ScanPage(List.of(), null));
    }
    Predicate<KeyState> filter =
        state ->
            state.versions().stream()
                .anyMatch(
                    version -> version.timestampMs() >= fromMs && version.timestampMs() < toMs);
    if (cursor != null && cursor.length == 0) {
      throw createCursorError(cursor);
    }
    boolean isFullScan = cursor != null && cursor[0] == ALL_KEYS;
    // After the watermark was lowered, the rows below its former value are gone.
    if (isFullScan || !summary.isListedFrom(Math.max(fromMs, summary.getWatermarkMs()))) {
      return scanByHash(partitionIndex, 0, MAX_HASH, isFullScan ? cursor : null, limit, filter);
    }
    byte[] firstRowKey = Rows.encodePrefix(Rows.WRITE_TIME, partitionIndex, Rows.getBucket(fromMs));
    if (cursor != null && cursor[0] == LISTED_KEYS) {
      if (cursor.length <= firstRowKey.length) {
        throw createCursorError(cursor);
      }
      firstRowKey = Arrays.copyOfRange(cursor, 1, cursor.length);
    } else if (index.cache.mayHaveDirtyTimestamps(partitionIndex, fromMs, toMs)) {
      var states = new TreeMap<Key, KeyState>();
      long nextHash = cursor == null ? 0 : decodeHash(cursor);
      long endHash = index.cache.copyDirtyStates(partitionIndex, nextHash, MAX_HASH, limit, states);
      byte[] nextCursor =
          endHash == MAX_HASH
              ? encodeCursor(LISTED_KEYS, firstRowKey)
              : encodeCursor(DIRTY_KEYS, endHash + 1);
      List<KeyEntry> entries = cutPage(states, endHash, Integer.MAX_VALUE).entries();
      return CompletableFuture.completedFuture(toScanPage(entries, filter, nextCursor));
    }
    long[] buckets =
        summary.listLiveBuckets(
            Rows.decodePosition(firstRowKey), Rows.getBucket(toMs - 1), MAX_BUCKETS_PER_PAGE);
    return scanListedKeys(partitionIndex, firstRowKey, buckets, limit, filter);
  }

  private CompletableFuture<ScanPage> scanListedKeys(
      int partitionIndex,
      byte[] firstRowKey,
      long[] buckets,
      int limit,
      Predicate<KeyState> filter) {
    return resources
        .backgroundReaders
        .call(() -> readListedKeys(partitionIndex, firstRowKey, buckets, limit))
        .thenCompose(
            listed -> {
              boolean isLast = listed.listingCount < limit && buckets.length < MAX_BUCKETS_PER_PAGE;
              List<Key> keys = List.copyOf(listed.keys);
              return index
                  .loadStates(
                      KeyIndex.toPartitionKeys(partitionIndex, keys), resources.backgroundReaders)
                  .thenApply(
                      states -> {
                        var entries = new ArrayList<KeyEntry>();
                        for (int i = 0; i < keys.size(); i++) {
                          entries.add(new KeyEntry(keys.get(i), states.get(i)));
                        }
                        return toScanPage(
                            entries,
                            filter,
                            isLast ? null : encodeCursor(LISTED_KEYS, listed.nextRowKey));
                      });
            });
  }

  private ListedKeys readListedKeys(
      int partitionIndex, byte[] firstRowKey, long[] buckets, int limit) throws IOException {
    var listed = new ListedKeys(firstRowKey);
    for (long bucket : buckets) {
      if (bucket > Rows.decodePosition(listed.nextRowKey)) {
        listed.nextRowKey = Rows.encodePrefix(Rows.WRITE_TIME, partitionIndex, bucket);
      }
      byte[] endKey = Rows.encodePrefix(Rows.WRITE_TIME, partitionIndex, bucket + 1);
      resources.database.scanRows(
          listed.nextRowKey,
          endKey,
          row -> {
            List<Key> keys = Rows.decodeKeyList(row.value());
            listed.keys.addAll(keys);
            listed.listingCount += keys.size();
            listed.nextRowKey = Rows.getSuccessor(row.key());
            return listed.listingCount < limit;
          });
      if (listed.listingCount >= limit) {
        break;
      }
      listed.nextRowKey = endKey;
    }
    return listed;
  }

  @SuppressWarnings("ReferenceEquality") // A finished rebuild is replaced by another object.
  CompletableFuture<Boolean> rebuildTreeStep(int partitionIndex, int keyLimit) {
    TreeRebuild rebuild =
        index.rebuilds.computeIfAbsent(partitionIndex, unused -> new TreeRebuild());
    long firstHash = rebuild.nextHash;
    return readPage(partitionIndex, firstHash, MAX_HASH, keyLimit)
        .thenApply(
            page -> {
              boolean isFinished = index.rebuilds.get(partitionIndex) != rebuild;
              if (isFinished || rebuild.nextHash != firstHash) {
                return isFinished; // A concurrent step covered this range.
              }
              for (KeyEntry entry : page.entries()) {
                rebuild.tree.updateKey(entry.key(), KeyState.EMPTY, entry.state());
              }
              rebuild.nextHash = page.lastHash() + 1;
              if (page.lastHash() != MAX_HASH) {
                return false;
              }
              index.rebuilds.remove(partitionIndex);
              index.getOrCreateSummary(partitionIndex).replaceTree(rebuild.tree);
              return true;
            });
  }
}
