package dev.weir.server.resp;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * One connection's unparsed input, and how long it has waited.
 *
 * <p>The rest of a long pipeline waits in the socket, unseen. Once a part of the pipeline was shed,
 * or was read while the node's input was full, the rest is a backlog that has the age of that part.
 *
 * <p>Thread ownership: the event loop only.
 */
final class InputQueue {
  /** {@code isFullRead}: the read filled its buffer, so more bytes were probably in the socket. */
  record Chunk(ByteBuf bytes, long receivedNanos, boolean isFullRead, boolean wasInputFull) {}

  private final InputScheduler scheduler;
  private final ArrayDeque<Chunk> chunks = new ArrayDeque<>();
  private long capacityBytes;
  private boolean hasBacklog;
  private long backlogNanos;
  private long backlogBytes;
  private boolean isPipelineContinued;
  private long pipelineStartNanos;

  InputQueue(InputScheduler scheduler) {
    this.scheduler = scheduler;
  }

  void addChunk(ByteBuf bytes, boolean isFullRead, long nowNanos) {
    addCapacityBytes(bytes.capacity());
    chunks.add(new Chunk(bytes, nowNanos, isFullRead, scheduler.isInputFull()));
  }

  /** Returns how long the next byte has waited, also if it is still in the socket. */
  long getAgeNanos(long nowNanos) {
    if (hasBacklog) {
      return nowNanos - backlogNanos;
    }
    return chunks.isEmpty() ? 0 : nowNanos - chunks.element().receivedNanos();
  }

  /** Returns since when input has arrived without a gap, up to the first chunk. */
  long getPipelineStartNanos() {
    return isPipelineContinued ? pipelineStartNanos : chunks.element().receivedNanos();
  }

  @Nullable Chunk getFirstChunk() {
    return chunks.peek();
  }

  /** Releases the first chunk, which has been parsed to its end. */
  void finishChunk(boolean endsWithinRequest, boolean isShed) {
    Chunk chunk = chunks.element();
    pipelineStartNanos = getPipelineStartNanos();
    isPipelineContinued = endsWithinRequest || chunk.isFullRead();
    if (!hasBacklog) {
      backlogNanos = chunk.receivedNanos();
      backlogBytes = 0;
    }
    backlogBytes += chunk.bytes().writerIndex();
    boolean isContinued =
        DeadlinePolicy.inheritsAge(
            hasBacklog || isShed || chunk.wasInputFull(), isPipelineContinued, backlogBytes);
    releaseFirstChunk();
    hasBacklog = isContinued;
  }

  /** Releases the first chunk, and leaves the next one its own age. */
  void releaseFirstChunk() {
    hasBacklog = false;
    ByteBuf bytes = chunks.remove().bytes();
    addCapacityBytes(-bytes.capacity());
    bytes.release();
  }

  void releaseAllChunks() {
    while (!chunks.isEmpty()) {
      releaseFirstChunk();
    }
  }

  boolean isEmpty() {
    return chunks.isEmpty();
  }

  int getChunkCount() {
    return chunks.size();
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  private void addCapacityBytes(int delta) {
    capacityBytes += delta;
    scheduler.addInputBytes(delta);
  }
}
