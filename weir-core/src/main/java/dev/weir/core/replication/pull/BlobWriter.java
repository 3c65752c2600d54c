package dev.weir.core.replication.pull;

import dev.weir.core.codec.Codec;
import dev.weir.core.context.NodeContext;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Keeps one JSON blob up to date with at most one write in flight, and retries a failed write. */
public final class BlobWriter<T> {
  private static final long RETRY_DELAY_MS = 1_000;

  /**
   * A blob with an entry for each partition changes once for each partition. Without a limit, its
   * encoding would occupy the event loop throughout a catch-up.
   */
  private static final int MAX_BYTES_PER_MS = 1_024;

  private final NodeContext context;
  private final String name;
  private final Codec<T> codec;
  private final Supplier<T> content;
  private boolean isDirty;
  private boolean isWriting;
  private CompletableFuture<Void> lastWrite = CompletableFuture.completedFuture(null);
  private CompletableFuture<Void> nextWrite = new CompletableFuture<>();

  public BlobWriter(NodeContext context, String name, Class<T> type, Supplier<T> content) {
    this.context = context;
    this.name = name;
    this.codec = Codec.json(type);
    this.content = content;
  }

  public @Nullable T readBlob() {
    byte[] bytes = context.blobs().get(name);
    return bytes == null ? null : codec.fromBytes(bytes);
  }

  /** Writes the then current content soon. */
  public void requestWrite() {
    isDirty = true;
    context.pendingBlobs().addBlob(name);
    if (!isWriting) {
      isWriting = true;
      context.loop().execute(this::writeIfDirty);
    }
  }

  /** Completes when the requested writes are durable, and fails if one of them does. */
  public CompletableFuture<Void> awaitDurability() {
    return isDirty ? nextWrite : lastWrite;
  }

  private void writeIfDirty() {
    isWriting = isDirty;
    if (!isDirty) {
      context.pendingBlobs().removeBlob(name);
      return;
    }
    isDirty = false;
    CompletableFuture<Void> write = nextWrite;
    lastWrite = write;
    nextWrite = new CompletableFuture<>();
    byte[] bytes = codec.toBytes(content.get());
    context
        .blobs()
        .put(name, bytes)
        .whenComplete(
            (result, failure) -> {
              isDirty |= failure != null;
              context
                  .loop()
                  .scheduleMillis(
                      failure == null ? bytes.length / MAX_BYTES_PER_MS : RETRY_DELAY_MS,
                      this::writeIfDirty);
              if (failure == null) {
                write.complete(null);
              } else {
                write.completeExceptionally(failure);
              }
            });
  }
}
