package dev.weir.indexer.feed;

import dev.weir.client.ChangePage;
import dev.weir.client.ChangeQuery;
import dev.weir.client.WeirException;
import dev.weir.core.runtime.OperationException;
import dev.weir.indexer.index.Report;
import dev.weir.indexer.index.SpatialIndex;
import dev.weir.protocol.CursorFlags;
import dev.weir.protocol.ErrorCode;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Applies the change feed of a range of slots to the index, one page at a time.
 *
 * <p>Thread ownership: its steps run one after another. The getters are thread-safe.
 */
final class ShardFollower {
  /** Longer intervals cost the nodes less, and add to the lag (journal/change-feed.md). */
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final String FIRST_CURSOR = "START";
  private static final Pattern OVERSIZED_KEY =
      Pattern.compile(
          "at the key with the bytes (\\p{XDigit}*):.*; to skip it, use the cursor (\\S+)");

  private final FeedFollower.Dependencies dependencies;
  private final SpatialIndex index;
  private final ReportParser parser;
  private final int firstSlot;
  private final int lastSlot;
  private final ChangeQuery query;
  private String cursor = FIRST_CURSOR;
  private boolean isRebuilding;
  private volatile boolean isLoaded;
  private volatile @Nullable ErrorCode error;
  private volatile long caughtUpNanos = System.nanoTime();

  ShardFollower(FeedFollower.Dependencies dependencies, int firstSlot, int lastSlot) {
    this.dependencies = dependencies;
    this.firstSlot = firstSlot;
    this.lastSlot = lastSlot;
    index = dependencies.index();
    parser = new ReportParser(dependencies.definition());
    query = dependencies.definition().createQuery(firstSlot, lastSlot);
  }

  boolean isLoaded() {
    return isLoaded;
  }

  /** Returns the failure of the latest read, if any. */
  @Nullable ErrorCode findError() {
    return error;
  }

  /** The index has each write of these slots that got {@code OK} before this time. */
  long getCaughtUpNanos() {
    return caughtUpNanos;
  }

  void readPage() {
    long startNanos = System.nanoTime();
    dependencies
        .source()
        .apply(query.after(cursor))
        .thenCompose(this::applyEntries)
        .handleAsync(
            (page, failure) -> {
              boolean hasBacklog =
                  failure == null
                      ? advanceCursor(page, startNanos)
                      : handleFailure(OperationException.unwrap(failure));
              return hasBacklog ? 0 : startNanos + POLL_INTERVAL_NANOS - System.nanoTime();
            },
            dependencies.executor())
        .thenAccept(
            delayNanos ->
                dependencies.executor().schedule(this::readPage, delayNanos, TimeUnit.NANOSECONDS))
        .exceptionally(dependencies::reportBug);
  }

  /**
   * Parses on the client's thread, so that the decoded reply is garbage before it can be copied.
   */
  private CompletableFuture<ChangePage> applyEntries(ChangePage page) {
    var position = new ChangePage(List.of(), page.cursor());
    return page.entries().isEmpty()
        ? CompletableFuture.completedFuture(position)
        : dependencies
            .updates()
            .submitUpdates(page.entries().stream().map(parser::parseEntry).toList())
            .thenApply(unused -> position);
  }

  /** Returns whether the next read can start at once. */
  private boolean advanceCursor(ChangePage page, long startNanos) {
    cursor = page.cursor();
    error = null;
    if (page.isCaughtUp()) {
      if (isRebuilding) {
        index.finishRebuild(firstSlot, lastSlot);
        isRebuilding = false;
      }
      caughtUpNanos = startNanos;
      isLoaded = true;
    }
    return CursorFlags.hasBacklog(cursor);
  }

  /** Returns whether the next read can start at once. */
  private boolean handleFailure(Throwable failure) {
    if (!(failure instanceof WeirException cause)) {
      throw new CompletionException(failure);
    }
    error = cause.getCode();
    dependencies.recordError(cause);
    Matcher oversizedKey = OVERSIZED_KEY.matcher(cause.getDetail());
    if (cause.getCode() == ErrorCode.TOOLARGE && oversizedKey.matches()) {
      byte[] key = HexFormat.of().parseHex(oversizedKey.group(1));
      index.applyUpdates(List.of(new SpatialIndex.Update(key, Report.INVALID)));
      cursor = oversizedKey.group(2);
      return true;
    }
    if (cause.getCode() == ErrorCode.CURSOREXPIRED && !cursor.equals(FIRST_CURSOR)) {
      dependencies.rebuildCount().increment();
      index.startRebuild(firstSlot, lastSlot);
      isRebuilding = true;
      cursor = FIRST_CURSOR;
    }
    return false;
  }
}
