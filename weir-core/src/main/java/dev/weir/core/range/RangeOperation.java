package dev.weir.core.range;

import dev.weir.core.context.NodeContext;
import dev.weir.core.coordinator.Coordinator;
import dev.weir.core.coordinator.ReadResult;
import dev.weir.core.coordinator.ResultCallback;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.PageLimit;
import dev.weir.core.version.EarlyRestarts;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.ReadSource;
import java.util.ArrayList;
import java.util.Arrays;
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
  private static final int MAX_SCAN_COUNT = 16;

  private final QuorumScan.Dependencies dependencies;
  private final NodeContext context;
  private final Coordinator coordinator;
  private final ClusterView view;
  private final RangeQuery query;
  private final byte[] tag;
  private final long receivedNanos;
  private final long timeoutNanos;
  private final boolean isClockConfirmed;
  private final ReadTime time;
  private final int suspensionCount;
  private final PageLimit.Counter counter;
  private final List<RangeResult.Entry> entries = new ArrayList<>();
  private int scanCount;

  RangeOperation(
      QuorumScan.Dependencies dependencies,
      Coordinator coordinator,
      ClusterView view,
      RangeQuery query,
      long receivedNanos,
      long timeoutNanos) {
    this.dependencies = dependencies;
    this.context = dependencies.context();
    this.coordinator = coordinator;
    this.view = view;
    this.query = query;
    this.receivedNanos = receivedNanos;
    this.timeoutNanos = timeoutNanos;
    tag = query.tagKey().getTag();
    isClockConfirmed = context.stamps().canDetectExpiry();
    time = context.stamps().getReadTime();
    suspensionCount = context.stamps().getSuspensionCount();
    counter =
        new PageLimit.Counter(
            new PageLimit(query.maxKeyCount(), query.maxKeyCount(), MAX_PAGE_BYTES, time));
  }

  CompletableFuture<RangeResult> readPage() {
    return scanAfter(null);
  }

  private CompletableFuture<RangeResult> scanAfter(@Nullable Key key) {
    scanCount++;
    var limit =
        new PageLimit(
            MAX_SCANNED_KEY_COUNT, query.maxKeyCount() - entries.size(), MAX_PAGE_BYTES, time);
    int partitionIndex = view.getPartitionIndex(query.tagKey().getSlot());
    return new QuorumScan(
            dependencies,
            partitionIndex,
            query.range().withTagKey(query.tagKey()).startAfter(key),
            limit,
            receivedNanos + timeoutNanos)
        .start()
        .thenCompose(this::addScan);
  }

  private CompletableFuture<RangeResult> addScan(QuorumScan.Result scan) {
    if (suspensionCount != context.stamps().getSuspensionCount()) {
      throw new RangeException(
          ErrorCode.UNAVAILABLE, "node " + context.selfId() + " was suspended; retry the request");
    }
    if (!time.lag().merge(context.stamps().getLag()).equals(time.lag())) {
      throw new RangeException(
          ErrorCode.UNAVAILABLE, "a replica reported a lag of its stamp clock; retry the request");
    }
    for (KeyEntry entry : scan.page().entries()) {
      if (counter.isFull()) {
        return finishAt(entries.get(entries.size() - 1).key());
      }
      addEntry(entry.key(), entry.state(), scan.watermarkMs());
    }
    if (scan.omittedKey() != null) {
      return counter.isFull()
          ? finishAt(entries.get(entries.size() - 1).key())
          : finishWithLargeKey(scan.omittedKey());
    }
    Key lastKey = scan.page().lastKey();
    boolean isLate = context.loop().getNanos() - receivedNanos > timeoutNanos / 4;
    return lastKey == null || counter.isFull() || scanCount == MAX_SCAN_COUNT || isLate
        ? finishAt(lastKey)
        : scanAfter(lastKey);
  }

  private void addEntry(Key key, KeyState merged, long watermarkMs) {
    KeyState state = EarlyRestarts.hideValues(merged, watermarkMs);
    if (!isClockConfirmed && state.hasExpiringVersion()) {
      throw new RangeException(ErrorCode.UNAVAILABLE, context.describeUnconfirmedClock());
    }

    if (time.hasLiveVersion(state.selectVisibleVersions(watermarkMs)) && hasQueriedTag(key)) {
      counter.addKey(key, state);
      entries.add(
          new RangeResult.Entry(
              key,
              ReadResult.of(
                  coordinator.getContextIssuer(),
                  key,
                  state,
                  watermarkMs,
                  time,
                  ReadSource.QUORUM)));
    }
  }

  /** Two tags can have one order hash. */
  private boolean hasQueriedTag(Key key) {
    return Arrays.equals(key.getTag(), tag);
  }

  /** A read of the key alone is subject to the node's budget for large values. */
  private CompletableFuture<RangeResult> finishWithLargeKey(Key key) {
    var page = new CompletableFuture<RangeResult>();
    coordinator.read(
        key,
        false,
        receivedNanos,
        new ResultCallback<>() {
          @Override
          public void onSuccess(ReadResult result) {
            if (!result.siblings().isEmpty() && hasQueriedTag(key)) {
              entries.add(new RangeResult.Entry(key, result));
            }
            page.complete(new RangeResult(entries, key));
          }

          @Override
          public void onFailure(ErrorCode code, String message) {
            if (code != ErrorCode.TOOLARGE) {
              page.completeExceptionally(new RangeException(code, message));
            } else if (entries.isEmpty()) {
              String prefix =
                  "at the key with the bytes " + HexFormat.of().formatHex(key.getBytes());
              page.completeExceptionally(new RangeException(code, prefix + ": " + message));
            } else {
              page.complete(new RangeResult(entries, entries.get(entries.size() - 1).key()));
            }
          }
        });
    return page;
  }

  private CompletableFuture<RangeResult> finishAt(@Nullable Key lastKey) {
    return CompletableFuture.completedFuture(new RangeResult(entries, lastKey));
  }
}
