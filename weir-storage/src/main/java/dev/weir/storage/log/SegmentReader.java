package dev.weir.storage.log;

import static dev.weir.storage.log.FrameFormat.COMMIT_HEADER_BYTES;
import static dev.weir.storage.log.FrameFormat.FRAME_HEADER_BYTES;

import dev.weir.protocol.Limits;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Iterates over the valid commits and frames of a segment. After an invalid frame it continues at
 * the next block that holds a commit header, or with {@link #skipToIntactFrame}. Blocking; one
 * thread at a time.
 */
public final class SegmentReader {
  private static final int WINDOW_BYTES = 1 << 20;

  /** Exceeds every value frame, and bounds the read that a corrupt length can cause. */
  private static final int MAX_SEEK_RANGE_BYTES = 2 * Limits.MAX_VALUE_BYTES;

  /** Bounds one search, since a damaged value may consist of what looks like frame headers. */
  private static final long MAX_SEARCH_CHECKSUM_BYTES = 1 << 30;

  private static final int PAYLOAD_PREFIX_BYTES = 16;

  private final SegmentFiles files;
  private final FrameFormat format;
  private ByteBuffer window = SegmentFiles.allocateAligned(WINDOW_BYTES);
  private int windowOffset;
  private int segmentId;
  private int fileBytes;
  private int offset;
  private int commitEnd;
  private int readAheadEnd;
  private long commitSequence;
  private long frameAddress;
  private boolean hasSkippedDamage;

  public SegmentReader(SegmentFiles files, FrameFormat format) {
    this.files = files;
    this.format = format;
  }

  /** Positions the reader before the commit at {@code address}. */
  public void seek(long address) throws IOException {
    segmentId = Addresses.getSegmentId(address);
    fileBytes = (int) Math.min(files.getFileBytes(segmentId), Integer.MAX_VALUE / 2);
    offset = Addresses.getOffset(address);
    commitEnd = offset;
    readAheadEnd = fileBytes;
    hasSkippedDamage = false;
    window.limit(0);
  }

  /**
   * Positions the reader before a frame of its segment. {@link #nextFrame} then continues to the
   * padding of that commit, and reads ahead only to {@code readAheadOffset}.
   */
  public void seekFrame(int frameOffset, int readAheadOffset) {
    offset = frameOffset;
    commitEnd = Math.min(fileBytes, frameOffset + MAX_SEEK_RANGE_BYTES);
    readAheadEnd = readAheadOffset;
  }

  /** Advances to the next commit with a valid header; returns false at the end of the segment. */
  public boolean nextCommit() throws IOException {
    hasSkippedDamage = false;
    for (offset = Addresses.alignUp(commitEnd);
        offset + COMMIT_HEADER_BYTES <= fileBytes;
        offset += Addresses.BLOCK_BYTES) {
      if (isAtCommitHeader()) {
        ByteBuffer header = loadBytes(COMMIT_HEADER_BYTES);
        byte version = header.position(FRAME_HEADER_BYTES).get();
        if (version != FrameFormat.FORMAT_VERSION) {
          throw new IOException(
              "unsupported segment format: segmentId=%d, formatVersion=%d, supportedVersion=%d"
                  .formatted(segmentId, version, FrameFormat.FORMAT_VERSION));
        }
        commitSequence = header.getLong();
        commitEnd = offset + header.getInt();
        offset += COMMIT_HEADER_BYTES;
        return true;
      }
    }
    commitEnd = offset;
    return false;
  }

  private boolean isAtCommitHeader() throws IOException {
    if (offset % Addresses.BLOCK_BYTES != 0 || offset + COMMIT_HEADER_BYTES > fileBytes) {
      return false;
    }
    ByteBuffer header = loadBytes(COMMIT_HEADER_BYTES);
    return header.getInt(Integer.BYTES) == FrameFormat.COMMIT_PAYLOAD_BYTES
        && format.isValid(Addresses.of(segmentId, offset), header);
  }

  /**
   * Positions the reader before the next valid frame that precedes the next valid commit header,
   * after {@link #nextFrame} has returned null. That frame follows damage in the current commit, or
   * belongs to a commit with a damaged header.
   *
   * @param isPayloadPrefix rejects most false frames by their first bytes, without a checksum
   * @return false, with the position unchanged, if there is none
   */
  public boolean skipToIntactFrame(Predicate<ByteBuffer> isPayloadPrefix) throws IOException {
    int previousOffset = offset;
    offset = isCommitComplete() ? Addresses.alignUp(offset) : offset;
    int searchEnd =
        Math.min(
            fileBytes - FRAME_HEADER_BYTES, Math.max(offset, commitEnd) + MAX_SEEK_RANGE_BYTES);
    for (long checksumBytes = 0;
        offset < searchEnd && checksumBytes < MAX_SEARCH_CHECKSUM_BYTES && !isAtCommitHeader();
        offset++) {
      int payloadBytes = loadBytes(FRAME_HEADER_BYTES).getInt(Integer.BYTES);
      if (payloadBytes <= 0
          || payloadBytes > Math.min(MAX_SEEK_RANGE_BYTES, fileBytes - offset - FRAME_HEADER_BYTES)
          || !isPayloadPrefix.test(
              loadBytes(FRAME_HEADER_BYTES + Math.min(payloadBytes, PAYLOAD_PREFIX_BYTES))
                  .position(FRAME_HEADER_BYTES))) {
        continue;
      }
      checksumBytes += payloadBytes;
      int frameBytes = FRAME_HEADER_BYTES + payloadBytes;
      if (format.isValid(Addresses.of(segmentId, offset), loadBytes(frameBytes))) {
        commitEnd = Math.max(commitEnd, offset + frameBytes);
        hasSkippedDamage = true;
        return true;
      }
    }
    offset = previousOffset;
    return false;
  }

  /**
   * Returns the payload of the commit's next frame, valid until the next call, or null at the end
   * of the commit or at an invalid frame.
   */
  public @Nullable ByteBuffer nextFrame() throws IOException {
    int maxPayloadBytes = Math.min(commitEnd, fileBytes) - offset - FRAME_HEADER_BYTES;
    if (maxPayloadBytes <= 0) {
      return null;
    }
    int payloadBytes = loadBytes(FRAME_HEADER_BYTES).getInt(Integer.BYTES);
    if (payloadBytes <= 0 || payloadBytes > maxPayloadBytes) {
      return null;
    }
    ByteBuffer frame = loadBytes(FRAME_HEADER_BYTES + payloadBytes);
    frameAddress = Addresses.of(segmentId, offset);
    if (!format.isValid(frameAddress, frame)) {
      return null;
    }
    offset += frame.remaining();
    return frame.slice(FRAME_HEADER_BYTES, payloadBytes);
  }

  /** Returns whether every frame of the current commit has been read and was valid. */
  public boolean isCommitComplete() {
    return offset == commitEnd && !hasSkippedDamage;
  }

  public long getCommitSequence() {
    return commitSequence;
  }

  public long getFrameAddress() {
    return frameAddress;
  }

  /** Returns the offset after the last frame that was read. */
  public int getOffset() {
    return offset;
  }

  private ByteBuffer loadBytes(int length) throws IOException {
    if (offset < windowOffset || offset + length > windowOffset + window.limit()) {
      windowOffset = Addresses.alignDown(offset);
      int requiredBytes = Addresses.alignUp(offset + length) - windowOffset;
      if (requiredBytes > window.capacity()) {
        window = SegmentFiles.allocateAligned(Math.max(requiredBytes, 2 * window.capacity()));
      }
      int readBytes = Math.max(requiredBytes, Addresses.alignUp(readAheadEnd) - windowOffset);
      window.clear().limit(Math.min(readBytes, window.capacity()));
      files.readBlocks(
          Addresses.of(segmentId, windowOffset), window, offset + length - windowOffset);
    }
    return window.slice(offset - windowOffset, length);
  }
}
