package dev.weir.core.request.range;

import dev.weir.core.context.NodeContext;
import dev.weir.core.request.coordinator.Coordinator;
import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.PageLimit;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.ReadSource;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Fills one page for a client, from a bounded number of {@link QuorumScan}s. Deleted and expired
 * keys are dropped only after the merge, so that a replica which lacks a delete cannot undo it.
 */
final class RangeOperation {
  /** With {@link #MAX_PAGE_BYTES}, this keeps each task on an event loop near a millisecond. */
  private static final int MAX_SCANNED_KEY_COUNT = 512;

  private static final int MAX_PAGE_BYTES = 256 << 10;

  /** Limits the scans that end inside a partition. */
  private static final int MAX_FULL_SCAN_COUNT = 16;

  /** Lets one page list a small cluster that has few keys. */
  private static final int MAX_SCAN_COUNT = 256;

  private final QuorumScan.Dependencies dependencies;
  private final NodeContext context;
  private final Coordinator coordinator;
  private final ClusterView view;
  private final PageQuery query;
  private final int lastPartitionIndex;
  private final long receivedNanos;
  private final long timeoutNanos;
  private final boolean isClockConfirmed;
  private final ReadTime time;
  private final int suspensionCount;
  private final PageLimit.Counter counter;
  private final List<RangeResult.Entry> entries = new ArrayList<>();
  private final List<KeyRange> ranges;
  private int rangeIndex;
  private int partitionIndex;
  private int scanCount;
  private int fullScanCount;

  RangeOperation(
      QuorumScan.Dependencies dependencies,
      Coordinator coordinator,
      ClusterView view,
      PageQuery query,
      long receivedNanos,
      long timeoutNanos) {
    this.dependencies = dependencies;
    this.context = dependencies.context();
    this.coordinator = coordinator;
    this.view = view;
    this.query = query;
    this.receivedNanos = receivedNanos;
    this.timeoutNanos = timeoutNanos;
    partitionIndex = view.getPartitionIndex(query.getStartSlot());
    lastPartitionIndex = view.getPartitionIndex(query.getLastSlot());
    ranges = query.listPartitionRanges();
    isClockConfirmed = context.stamps().canDetectExpiry();
    time = context.stamps().getReadTime();
    suspensionCount = context.stamps().getSuspensionCount();
    counter =
        new PageLimit.Counter(
            new PageLimit(query.maxKeyCount(), query.maxKeyCount(), MAX_PAGE_BYTES, time));
  }

  CompletableFuture<RangeResult> readPage() {
    return ranges.isEmpty() ? finishAt(null) : scanAfter(query.getPreviousKey());
  }

  private CompletableFuture<RangeResult> scanAfter(@Nullable Key key) {
    scanCount++;
    KeyRange range = ranges.get(rangeIndex).startAfter(key);
    // Replicas count keys before they filter them, so a full scan may have filled nothing.
    int liveKeyCount =
        range.filter() != null && fullScanCount > 0
            ? MAX_SCANNED_KEY_COUNT
            : query.maxKeyCount() - entries.size();
    var limit = new PageLimit(MAX_SCANNED_KEY_COUNT, liveKeyCount, MAX_PAGE_BYTES, time);
    return new QuorumScan(dependencies, partitionIndex, range, limit, receivedNanos + timeoutNanos)
        .start()
        .thenCompose(this::addScan);
  }

  private CompletableFuture<RangeResult> addScan(QuorumScan.Result scan) {
    if (suspensionCount != context.stamps().getSuspensionCount()) {
      throw new RangeException(
          ErrorCode.UNAVAILABLE, "node " + context.selfId() + " was suspended; retry the request");
    }

    for (KeyEntry entry : scan.page().entries()) {
      if (counter.isFull()) {
        return finishAt(entries.get(entries.size() - 1).key());
      }
      addEntry(entry.key(), entry.state(), scan);
    }
    if (scan.omittedKey() != null) {
      return counter.isFull()
          ? finishAt(entries.get(entries.size() - 1).key())
          : finishWithOmittedKey(scan.omittedKey());
    }
    Key lastKey = scan.page().lastKey();
    if (lastKey != null) {
      fullScanCount++;
    } else if (rangeIndex + 1 < ranges.size()) {
      rangeIndex++;
      return counter.isFull() ? finishAt(entries.get(entries.size() - 1).key()) : scanAfter(null);
    } else if (partitionIndex == lastPartitionIndex) {
      return CompletableFuture.completedFuture(new RangeResult(entries, null, null));
    } else {
      partitionIndex++;
    }
    boolean isLate = context.loop().getNanos() - receivedNanos > timeoutNanos / 4;
    return counter.isFull()
            || fullScanCount == MAX_FULL_SCAN_COUNT
            || scanCount == MAX_SCAN_COUNT
            || isLate
        ? finishAt(lastKey)
        : scanAfter(lastKey);
  }

  private void addEntry(Key key, KeyState state, QuorumScan.Result scan) {
    long watermarkMs = scan.watermarkMs();
    if (!isClockConfirmed && state.hasExpiringVersion()) {
      throw new RangeException(ErrorCode.UNAVAILABLE, context.describeUnconfirmedClock());
    }

    if (time.hasLiveVersion(state.selectVisibleVersions(state.limitWatermark(watermarkMs)))) {
      ReadResult result =
          ReadResult.of(
              coordinator.getContextIssuer(),
              key,
              state,
              watermarkMs,
              time,
              ReadSource.QUORUM,
              () -> scan.copies().apply(key));
      if (query.selectsKey(key, result.siblings())) {
        counter.addKey(key, state);
        entries.add(new RangeResult.Entry(key, result));
      }
    }
  }

  /** A read of the key alone is subject to the node's budget for large values. */
  private CompletableFuture<RangeResult> finishWithOmittedKey(Key key) {
    if (!query.readableKeys().matches(key.getBytes())) {
      return finishAt(key);
    }
    var page = new CompletableFuture<RangeResult>();
    coordinator.read(
        key,
        false,
        receivedNanos,
        new ResultCallback<>() {
          @Override
          public void onSuccess(ReadResult result) {
            if (!result.siblings().isEmpty() && query.selectsKey(key, result.siblings())) {
              entries.add(new RangeResult.Entry(key, result));
            }
            page.complete(createResult(key));
          }

          @Override
          public void onFailure(ErrorCode code, String message) {
            if (code != ErrorCode.TOOLARGE) {
              page.completeExceptionally(new RangeException(code, message));
            } else if (entries.isEmpty()) {
              String prefix =
                  "at the key with the bytes " + HexFormat.of().formatHex(key.getBytes());
              ScanCursor next = createResult(key).scanCursor();
              String advice = next == null ? "" : "; to skip it, use CURSOR " + next.encodeToken();
              page.completeExceptionally(
                  new RangeException(code, prefix + ": " + message + advice));
            } else {
              page.complete(createResult(entries.get(entries.size() - 1).key()));
            }
          }
        });
    return page;
  }

  private CompletableFuture<RangeResult> finishAt(@Nullable Key lastKey) {
    return CompletableFuture.completedFuture(createResult(lastKey));
  }

  /** The page may end with a key of an earlier partition than {@code partitionIndex}. */
  private RangeResult createResult(@Nullable Key lastKey) {
    int nextIndex = lastKey == null ? partitionIndex : view.getPartitionIndex(lastKey.getSlot());
    return new RangeResult(
        entries,
        lastKey,
        query instanceof ScanQuery scan
            ? ScanCursor.ofPosition(view, scan.filter(), nextIndex, lastKey)
            : null);
  }
}
