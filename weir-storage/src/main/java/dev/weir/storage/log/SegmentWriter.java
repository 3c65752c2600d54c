package dev.weir.storage.log;

import dev.weir.core.codec.Wire;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Writes the frames of one new segment past the page cache, in commits that it syncs one by one, so
 * that the log never queues behind much. An urgent writer syncs less often, because a slow sync
 * would otherwise limit it to less than the log accepts. Blocking; one thread at a time.
 */
public final class SegmentWriter {
  private static final int COMMIT_BYTES = 512 << 10;
  private static final int URGENT_SYNC_BYTES = 8 << 20;
  private static final ThreadLocal<ByteBuffer> WRITE_BUFFERS =
      ThreadLocal.withInitial(() -> SegmentFiles.allocateAligned(Addresses.BLOCK_BYTES));

  private final SegmentFiles files;
  private final FrameFormat format;
  private final int segmentId;
  private final CRC32C crc = new CRC32C();
  private final ByteBuf commit = Wire.createBuffer(Addresses.BLOCK_BYTES);
  private final BooleanSupplier isUrgent;
  private int commitOffset;
  private int syncedBytes;
  private long commitCount;

  public SegmentWriter(SegmentFiles files, FrameFormat format, int segmentId) {
    this(files, format, segmentId, () -> false);
  }

  public SegmentWriter(
      SegmentFiles files, FrameFormat format, int segmentId, BooleanSupplier isUrgent) {
    this.isUrgent = isUrgent;
    this.files = files;
    this.format = format;
    this.segmentId = segmentId;
  }

  public int getSegmentId() {
    return segmentId;
  }

  /** Includes the frames that are not written yet. */
  public int getFileBytes() {
    return commitOffset + commit.writerIndex();
  }

  public int getSyncedBytes() {
    return syncedBytes;
  }

  /** Appends a frame whose payload {@code encoder} writes, and returns its address. */
  public long appendFrame(Consumer<ByteBuf> encoder) throws IOException {
    if (commit.writerIndex() >= COMMIT_BYTES) {
      writeCommit();
      if (!isUrgent.getAsBoolean() || commitOffset - syncedBytes >= URGENT_SYNC_BYTES) {
        syncFrames();
      }
    }
    if (!commit.isReadable()) {
      commit.writeZero(FrameFormat.COMMIT_HEADER_BYTES);
    }
    int frameIndex = commit.writerIndex();
    encoder.accept(commit.writeLong(0));
    sealFrame(frameIndex, commit.writerIndex() - frameIndex - FrameFormat.FRAME_HEADER_BYTES);
    return Addresses.of(segmentId, commitOffset + frameIndex);
  }

  private void sealFrame(int frameIndex, int payloadBytes) {
    crc.reset();
    crc.update(commit.array(), frameIndex + FrameFormat.FRAME_HEADER_BYTES, payloadBytes);
    long address = Addresses.of(segmentId, commitOffset + frameIndex);
    commit.setLong(frameIndex, format.encodeHeader(address, payloadBytes, (int) crc.getValue()));
  }

  /** Makes every appended frame durable. */
  public void syncFrames() throws IOException {
    if (commit.isReadable()) {
      writeCommit();
    }
    if (syncedBytes < commitOffset) {
      files.syncCommits(segmentId);
      syncedBytes = commitOffset;
    }
  }

  private void writeCommit() throws IOException {
    int usedBytes = commit.writerIndex();
    commit.writerIndex(FrameFormat.FRAME_HEADER_BYTES);
    commit.writeByte(FrameFormat.FORMAT_VERSION).writeLong(++commitCount).writeInt(usedBytes);
    sealFrame(0, FrameFormat.COMMIT_PAYLOAD_BYTES);
    int byteCount = Addresses.alignUp(usedBytes);
    commit.writerIndex(usedBytes).writeZero(byteCount - usedBytes);
    if (WRITE_BUFFERS.get().capacity() < byteCount) {
      WRITE_BUFFERS.set(SegmentFiles.allocateAligned(2 * Integer.highestOneBit(byteCount)));
    }
    ByteBuffer bytes = WRITE_BUFFERS.get().clear().put(commit.array(), 0, byteCount).flip();
    long address = Addresses.of(segmentId, commitOffset);
    files.writeUnsyncedCommit(
        new Commit(commitCount, address, byteCount, List.of(), List.of(bytes)));
    commitOffset += byteCount;
    commit.clear();
  }
}
