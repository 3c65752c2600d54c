package dev.weir.storage.read;

import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.PageLimit;
import dev.weir.core.store.ScanFilter;
import dev.weir.core.store.ScanPage;
import dev.weir.core.store.StoreException;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.index.PartitionSummary;
import dev.weir.storage.index.Rows;
import dev.weir.storage.index.StoredStates;
import dev.weir.storage.index.TimeTags;
import dev.weir.storage.io.IoExecutor;
import dev.weir.storage.run.Run;
import dev.weir.storage.run.RunReader;
import dev.weir.storage.run.StoredRun;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.StoreResources;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Lists a partition's keys in key order or by write time. Event loop only. */
public final class KeyScanner {
  private static final int MAX_BUCKETS_PER_PAGE = 64;

  // The first byte of a cursor by write time. A key or a row key follows.
  private static final byte ALL_KEYS = 0;
  private static final byte DIRTY_KEYS = 1;
  private static final byte LISTED_KEYS = 2;

  /** A row key follows, and then the index in that row of the first key to list. */
  private static final byte LISTED_KEYS_WITHIN_ROW = 3;

  /** A key follows, or nothing at the start of the phase. */
  private static final byte RUN_KEYS = 4;

  /** The second pass over the dirty keys. A key follows. */
  private static final byte KEYS_FROM_RUNS = 5;

  /** As {@link #KEYS_FROM_RUNS}, at its start. */
  private static final byte FIRST_KEYS_FROM_RUNS = 6;

  private record RowPosition(byte[] rowKey, int keyIndex) {
    static RowPosition fromCursor(byte[] cursor) {
      int end = cursor.length - (cursor[0] == LISTED_KEYS ? 0 : Integer.BYTES);
      return new RowPosition(
          Arrays.copyOfRange(cursor, 1, end),
          end == cursor.length ? 0 : ByteBuffer.wrap(cursor).getInt(end));
    }

    byte[] toCursor() {
      return encodeCursor(
          LISTED_KEYS_WITHIN_ROW,
          ByteBuffer.allocate(rowKey.length + Integer.BYTES).put(rowKey).putInt(keyIndex).array());
    }
  }

  private static final class ListedKeys {
    final Map<Key, RowPosition> positions = new LinkedHashMap<>();
    int listingCount;
    byte[] nextRowKey;

    ListedKeys(byte[] firstRowKey) {
      nextRowKey = firstRowKey;
    }
  }

  private final StoreResources resources;
  private final KeyIndex index;
  private final StoredStates storedStates;

  public KeyScanner(StoreResources resources, KeyIndex index) {
    this(resources, index, resources.storedStates);
  }

  private KeyScanner(StoreResources resources, KeyIndex index, StoredStates storedStates) {
    this.storedStates = storedStates;
    this.resources = resources;
    this.index = index;
  }

  /**
   * Runs {@code scan} on a scanner that omits unreadable blocks of runs, and says so in the page.
   */
  public CompletableFuture<ScanPage> scanReadableKeys(
      Function<KeyScanner, CompletableFuture<ScanPage>> scan) {
    var readError = new AtomicReference<@Nullable String>();
    RunReader runs =
        storedStates.runs().withScanErrorHandler(error -> readError.set(error.getMessage()));
    return scan.apply(new KeyScanner(resources, index, new StoredStates(resources.database, runs)))
        .thenApply(page -> new ScanPage(page.entries(), page.nextCursor(), readError.get()));
  }

  /** Returns the first page of {@code range}, current in the task that completes the future. */
  CompletableFuture<KeyPage> readPage(
      int partitionIndex,
      KeyRange range,
      PageLimit limit,
      ToLongFunction<Run> skippedShares,
      IoExecutor readers) {
    long generation = index.cache.getDurableGeneration();
    return readers
        .call(() -> storedStates.readPage(partitionIndex, range, limit, skippedShares))
        .thenCompose(
            stored ->
                index.cache.getDurableGeneration() == generation
                    ? CompletableFuture.completedFuture(
                        addDirtyStates(partitionIndex, range, TimeTags.ALL, limit, stored))
                    : readPage(partitionIndex, range, limit, skippedShares, readers));
  }

  /** No run holds a value without a TTL. A backup, which has no tag or filter, needs every run. */
  ToLongFunction<Run> selectSkippedShares(int partitionIndex, KeyRange range) {
    ScanFilter filter = range.filter();
    if (filter != null && filter.isPersistentOnly()) {
      return run -> -1;
    }
    return filter == null && range.tagKey() == null
        ? run -> 0
        : selectExpiredShares(partitionIndex);
  }

  /**
   * Returns the masks of the shares that no range read needs. Their values are gone, and every
   * replica holds their writes, so none holds a value that only their markers would hide.
   */
  private ToLongFunction<Run> selectExpiredShares(int partitionIndex) {
    long watermarkMs = index.getWatermarkMs(partitionIndex);
    var masks = new Long2LongOpenHashMap();
    for (StoredRun stored : resources.runs.listActiveRuns(partitionIndex)) {
      if (stored.scope.maxStampMs() < watermarkMs) {
        masks.put(stored.run.getId(), resources.runs.getFreedShareMask(stored));
      }
    }
    return run -> masks.get(run.getId());
  }

  /** Reads a page of up to {@code keyLimit} keys as background work. */
  public CompletableFuture<KeyPage> readPage(int partitionIndex, KeyRange range, int keyLimit) {
    return readPage(
        partitionIndex,
        range,
        PageLimit.ofKeyCount(keyLimit),
        run -> 0,
        resources.backgroundReaders);
  }

  private KeyPage addDirtyStates(
      int partitionIndex,
      KeyRange range,
      TimeTags tags,
      PageLimit limit,
      StoredStates.Page stored) {
    NavigableMap<Key, KeyState> states = stored.states();
    Key cutKey =
        index.cache.copyDirtyStates(
            partitionIndex, range.endAt(stored.lastKey()), tags, limit, states);
    Key lastKey = cutKey == null ? stored.lastKey() : cutKey;
    return limit.cutPage(lastKey == null ? states : states.headMap(lastKey, true), lastKey);
  }

  private static byte[] encodeCursor(byte phase, byte[] position) {
    return ByteBuffer.allocate(1 + position.length).put(phase).put(position).array();
  }

  /** Returns the keys that follow a cursor of a phase in key order. */
  private static KeyRange decodeRemainingRange(byte @Nullable [] cursor) {
    return KeyRange.ALL.startAfter(
        cursor == null ? null : new Key(Arrays.copyOfRange(cursor, 1, cursor.length)));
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

  public CompletableFuture<ScanPage> scanByHash(
      int partitionIndex,
      long firstHash,
      long lastHash,
      byte @Nullable [] cursor,
      int limit,
      Set<Long> skippedRunIds) {
    KeyRange range =
        KeyRange.ofHashes(firstHash, lastHash).startAfter(cursor == null ? null : new Key(cursor));
    return scanInKeyOrder(
        partitionIndex, range, limit, skippedRunIds, state -> true, Key::getBytes);
  }

  private CompletableFuture<ScanPage> scanInKeyOrder(
      int partitionIndex,
      KeyRange range,
      int limit,
      Set<Long> skippedRunIds,
      Predicate<KeyState> filter,
      Function<Key, byte[]> cursorEncoder) {

    return readPage(
            partitionIndex,
            range,
            PageLimit.ofKeyCount(limit),
            run -> skippedRunIds.contains(run.getId()) ? -1 : 0,
            resources.pageThreads)
        .thenApply(
            page ->
                toScanPage(
                    page.entries(),
                    filter,
                    page.lastKey() == null ? null : cursorEncoder.apply(page.lastKey())));
  }

  /**
   * Lists the dirty keys, the runs, the dirty keys again if any has left a run, and the write-time
   * rows. A key moves only in that direction, so none is missed.
   */
  public CompletableFuture<ScanPage> scanByTime(
      int partitionIndex,
      long fromMs,
      long toMs,
      byte @Nullable [] cursor,
      int limit,
      Set<Long> skippedRunIds) {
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
      return scanInKeyOrder(
          partitionIndex,
          decodeRemainingRange(isFullScan ? cursor : null),
          limit,
          skippedRunIds,
          filter,
          key -> encodeCursor(ALL_KEYS, key.getBytes()));
    }
    byte[] firstRowKey = Rows.encodePrefix(Rows.WRITE_TIME, partitionIndex, Rows.getBucket(fromMs));
    boolean mayHaveRows = fromMs < summary.getCheckpointedEndMs();
    var start = new RowPosition(firstRowKey, 0);
    byte phase = cursor == null ? DIRTY_KEYS : cursor[0];
    if (cursor != null && (cursor[0] == LISTED_KEYS || cursor[0] == LISTED_KEYS_WITHIN_ROW)) {
      if (cursor.length <= firstRowKey.length + (cursor[0] == LISTED_KEYS ? 0 : Integer.BYTES)) {
        throw createCursorError(cursor);
      }
      start = RowPosition.fromCursor(cursor);
    } else if (phase != RUN_KEYS
        && index.cache.mayHaveDirtyTimestamps(partitionIndex, fromMs, toMs)) {
      KeyPage page =
          addDirtyStates(
              partitionIndex,
              decodeRemainingRange(phase == FIRST_KEYS_FROM_RUNS ? null : cursor),
              TimeTags.ofRange(fromMs, toMs),
              PageLimit.ofKeyCount(limit),
              new StoredStates.Page(new TreeMap<>(), null));
      byte[] nextCursor;
      if (page.lastKey() != null) {
        nextCursor =
            encodeCursor(
                phase == DIRTY_KEYS ? DIRTY_KEYS : KEYS_FROM_RUNS, page.lastKey().getBytes());
      } else if (phase == DIRTY_KEYS && mayHaveRunKeys(partitionIndex, fromMs, toMs)) {
        nextCursor = new byte[] {RUN_KEYS};
      } else {
        nextCursor = mayHaveRows ? encodeCursor(LISTED_KEYS, firstRowKey) : null;
      }
      List<KeyEntry> entries =
          page.entries().stream().map(entry -> refreshEntry(partitionIndex, entry)).toList();
      return CompletableFuture.completedFuture(toScanPage(entries, filter, nextCursor));
    } else if (phase == RUN_KEYS
        || (phase == DIRTY_KEYS && mayHaveRunKeys(partitionIndex, fromMs, toMs))) {
      // No run holds the empty key.
      boolean isStarted = cursor != null && phase == RUN_KEYS && cursor.length > 1;
      return readRunPage(
              partitionIndex,
              decodeRemainingRange(isStarted ? cursor : null),
              fromMs,
              toMs,
              limit,
              skippedRunIds)
          .thenApply(
              page -> {
                byte[] nextCursor = encodeCursor(LISTED_KEYS, firstRowKey);
                if (page.lastKey() != null) {
                  nextCursor = encodeCursor(RUN_KEYS, page.lastKey().getBytes());
                } else if (index.cache.hasDirtyKeyFromRun(partitionIndex)) {
                  nextCursor = new byte[] {FIRST_KEYS_FROM_RUNS};
                }
                return toScanPage(page.entries(), filter, nextCursor);
              });
    } else if (!mayHaveRows) {
      return CompletableFuture.completedFuture(new ScanPage(List.of(), null));
    }
    long[] buckets =
        summary.listLiveBuckets(
            Rows.decodePosition(start.rowKey()), Rows.getBucket(toMs - 1), MAX_BUCKETS_PER_PAGE);
    boolean followsCutPage = cursor != null && cursor[0] == LISTED_KEYS_WITHIN_ROW;
    return scanListedKeys(partitionIndex, start, followsCutPage, buckets, limit, filter);
  }

  private boolean mayHaveRunKeys(int partitionIndex, long fromMs, long toMs) {
    return index.cache.hasDirtyKeyFromRun(partitionIndex)
        || resources.runs.listActiveRuns(partitionIndex).stream()
            .anyMatch(stored -> stored.scope.overlapsStamps(fromMs, toMs));
  }

  private CompletableFuture<KeyPage> readRunPage(
      int partitionIndex,
      KeyRange range,
      long fromMs,
      long toMs,
      int limit,
      Set<Long> skippedRunIds) {
    return resources
        .pageThreads
        .call(
            () ->
                storedStates.readRunPageByTime(
                    partitionIndex, range, fromMs, toMs, limit, skippedRunIds))
        .thenCompose(
            page -> {
              var entries = new ArrayList<KeyEntry>(page.states().size());
              for (Map.Entry<Key, KeyState> stored : page.states().entrySet()) {
                var entry = new KeyEntry(stored.getKey(), stored.getValue());
                if (!resources.runs.isLiveEntry(entry.state())) {
                  KeyState current =
                      index.getCachedState(new PartitionKey(partitionIndex, entry.key()));
                  if (current == null) {
                    return readRunPage(partitionIndex, range, fromMs, toMs, limit, skippedRunIds);
                  }
                  entry = new KeyEntry(entry.key(), current);
                }
                entries.add(entry);
              }
              return CompletableFuture.completedFuture(new KeyPage(entries, page.lastKey()));
            });
  }

  /** A frozen generation lists a key whose later state is outside the scanned time range. */
  private KeyEntry refreshEntry(int partitionIndex, KeyEntry entry) {
    return new KeyEntry(
        entry.key(),
        index.getCurrentState(new PartitionKey(partitionIndex, entry.key()), entry.state()));
  }

  private CompletableFuture<ScanPage> scanListedKeys(
      int partitionIndex,
      RowPosition start,
      boolean followsCutPage,
      long[] buckets,
      int limit,
      Predicate<KeyState> filter) {
    return resources
        .pageThreads
        .call(
            () -> {
              ListedKeys listed = readListedKeys(partitionIndex, start, buckets, limit);
              if (followsCutPage) {
                removeScannedKeys(partitionIndex, start, listed);
              }
              return listed;
            })
        .thenCompose(
            listed -> {
              boolean isLast = listed.listingCount < limit && buckets.length < MAX_BUCKETS_PER_PAGE;
              List<Key> keys = List.copyOf(listed.positions.keySet());
              return index
                  .loadStates(KeyIndex.toPartitionKeys(partitionIndex, keys), resources.pageThreads)
                  .thenApply(
                      states -> {
                        var entries = new ArrayList<KeyEntry>();
                        for (int i = 0; i < states.size(); i++) {
                          entries.add(new KeyEntry(keys.get(i), states.get(i)));
                        }
                        if (states.size() < keys.size()) {
                          RowPosition next = listed.positions.get(keys.get(states.size()));
                          return toScanPage(
                              entries, filter, Objects.requireNonNull(next).toCursor());
                        }
                        return toScanPage(
                            entries,
                            filter,
                            isLast ? null : encodeCursor(LISTED_KEYS, listed.nextRowKey));
                      });
            });
  }

  /**
   * Removes the keys that the bucket of {@code start} lists before it, which earlier pages had. A
   * checkpoint adds its rows after a bucket's others, and lists each changed key again. A page that
   * large states cut short would otherwise load those states once for each checkpoint.
   */
  private void removeScannedKeys(int partitionIndex, RowPosition start, ListedKeys listed)
      throws IOException {
    resources.database.scanRows(
        Rows.encodePrefix(Rows.WRITE_TIME, partitionIndex, Rows.decodePosition(start.rowKey())),
        Rows.getSuccessor(start.rowKey()),
        row -> {
          boolean isStartRow = Arrays.equals(row.key(), start.rowKey());
          Rows.decodeKeyList(row.value()).stream()
              .limit(isStartRow ? Math.max(0, start.keyIndex()) : Long.MAX_VALUE)
              .forEach(listed.positions::remove);
          return !listed.positions.isEmpty();
        });
  }

  private ListedKeys readListedKeys(
      int partitionIndex, RowPosition start, long[] buckets, int limit) throws IOException {
    var listed = new ListedKeys(start.rowKey());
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
            int first =
                Arrays.equals(row.key(), start.rowKey()) ? Math.max(0, start.keyIndex()) : 0;
            for (int i = first; i < keys.size(); i++) {
              listed.positions.putIfAbsent(keys.get(i), new RowPosition(row.key(), i));
            }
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
}
