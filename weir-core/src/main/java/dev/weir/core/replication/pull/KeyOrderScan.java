package dev.weir.core.replication.pull;

import dev.weir.core.codec.Codec;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.PageLimit;
import dev.weir.core.store.ScanPage;
import dev.weir.core.store.Store;
import dev.weir.core.store.StoreException;
import dev.weir.core.version.Key;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Pages through the keys of an inclusive range of order hashes. History is appended to the end of
 * its hash tag, possibly faster than a throttled scan reads it. So once a page lies within one tag,
 * the scan looks up the tag's last key, and leaves the tag there.
 */
record KeyOrderScan(
    Store store, int partitionIndex, long firstHash, long lastHash, Set<Long> skippedRunIds) {
  /** {@code tagEndKey} has the order hash of {@code lastKey}. */
  private record Position(Key lastKey, @Nullable Key tagEndKey) {
    static final Codec<Position> CODEC =
        Codec.of(
            (position, output) -> {
              Key.CODEC.encode(position.lastKey, output);
              if (position.tagEndKey != null) {
                Key.CODEC.encode(position.tagEndKey, output);
              }
            },
            input ->
                new Position(
                    Key.CODEC.decode(input), input.isReadable() ? Key.CODEC.decode(input) : null));

    boolean isAtTagEnd() {
      return tagEndKey != null && lastKey.compareTo(tagEndKey) >= 0;
    }
  }

  CompletableFuture<ScanPage> readPage(byte @Nullable [] cursor, int keyLimit) {
    Position position = cursor == null ? null : decodePosition(cursor);
    return readKeys(position, keyLimit)
        .thenCompose(
            page ->
                page.nextCursor() == null
                    ? CompletableFuture.completedFuture(page)
                    : advancePosition(position, new Key(page.nextCursor()))
                        .thenApply(
                            next ->
                                new ScanPage(
                                    page.entries(),
                                    Position.CODEC.toBytes(next),
                                    page.readError())));
  }

  private static Position decodePosition(byte[] cursor) {
    try {
      return Position.CODEC.fromBytes(cursor);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new OperationException("malformed scan cursor: " + e.getMessage());
    }
  }

  private CompletableFuture<ScanPage> readKeys(@Nullable Position position, int keyLimit) {
    if (position == null || !position.isAtTagEnd()) {
      byte[] lastKey = position == null ? null : position.lastKey().getBytes();
      return store.scanByHash(
          partitionIndex, firstHash, lastHash, lastKey, keyLimit, skippedRunIds);
    }
    long tagHash = position.lastKey().getOrderHash();
    return tagHash == lastHash
        ? CompletableFuture.completedFuture(new ScanPage(List.of(), null))
        : store.scanByHash(partitionIndex, tagHash + 1, lastHash, null, keyLimit, skippedRunIds);
  }

  private CompletableFuture<Position> advancePosition(@Nullable Position previous, Key lastKey) {
    if (previous == null || previous.lastKey().getOrderHash() != lastKey.getOrderHash()) {
      return CompletableFuture.completedFuture(new Position(lastKey, null));
    }
    if (previous.tagEndKey() != null) {
      return CompletableFuture.completedFuture(new Position(lastKey, previous.tagEndKey()));
    }
    KeyRange tag = KeyRange.ofPrefix(lastKey.getOrderHash(), new byte[0], /* isReversed= */ true);
    // A page without entries may have stepped over deleted rows only, down to its lastKey.
    return store
        .readRange(partitionIndex, tag, PageLimit.ofKeyCount(1))
        .thenApply(
            page ->
                new Position(
                    lastKey,
                    page.entries().isEmpty() ? page.lastKey() : page.entries().get(0).key()))
        .exceptionallyCompose(
            failure ->
                StoreException.isUnreadableBlock(failure)
                    ? CompletableFuture.completedFuture(new Position(lastKey, null))
                    : CompletableFuture.failedFuture(failure));
  }
}
