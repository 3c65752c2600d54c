package dev.weir.indexer.feed;

import dev.weir.indexer.index.SpatialIndex;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An index with its follower, as the client ports see it. Thread-safe. */
public record LiveIndex(
    IndexDefinition definition, SpatialIndex index, Supplier<FeedFollower.Status> feedStatus) {
  /** Bounds the memory of one reply. */
  public static final int MAX_RESULT_COUNT = 100_000;

  /** Returns why no query can be answered yet, or null once the index is loaded. */
  public @Nullable String findLoadingMessage() {
    FeedFollower.Status status = feedStatus.get();
    return status.isLoaded()
        ? null
        : "the index is loading, and has %d keys so far%s"
            .formatted(index.getStatus().keyCount(), describeError(status));
  }

  /** Returns why a load balancer should use another indexer, or null if this one is ready. */
  public @Nullable String findUnreadyMessage() {
    FeedFollower.Status status = feedStatus.get();
    return status.isLoaded() && status.lagMs() >= FeedFollower.MAX_READY_LAG_MS
        ? "the index is " + status.lagMs() + " ms behind" + describeError(status)
        : findLoadingMessage();
  }

  private static String describeError(FeedFollower.Status status) {
    return status.error() == null ? "" : "; the change feed answers " + status.error();
  }
}
