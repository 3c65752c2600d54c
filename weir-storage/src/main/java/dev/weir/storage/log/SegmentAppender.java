package dev.weir.storage.log;

import dev.weir.storage.log.PageCache.Page;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/** Builds the commits of one segment in pages of the cache. Event loop only. */
final class SegmentAppender {
  private static final byte[] ZEROS = new byte[Addresses.BLOCK_BYTES];

  private final int segmentId;
  private final FrameFormat format;
  private final PageCache cache;
  private final int pageBytes;
  private final CRC32C crc = new CRC32C();
  private final ByteBuffer frameHeader = ByteBuffer.allocate(FrameFormat.FRAME_HEADER_BYTES);

  /** Pages of the open commit, each pinned for it. */
  private List<Page> commitPages = new ArrayList<>();

  /** The page that receives bytes, pinned until it is replaced. */
  private Page tailPage;

  private int commitOffset;
  private int offset;

  SegmentAppender(int segmentId, FrameFormat format, PageCache cache) {
    this.segmentId = segmentId;
    this.format = format;
    this.cache = cache;
    this.pageBytes = cache.getPageBytes();
    this.tailPage = cache.allocatePage(Addresses.of(segmentId, 0));
  }

  int getSegmentId() {
    return segmentId;
  }

  int getSegmentBytes() {
    return offset;
  }

  /** Returns the address of the open commit, or of the next one. */
  long getCommitAddress() {
    return Addresses.of(segmentId, commitOffset);
  }

  int getCommitBytes() {
    return offset - commitOffset;
  }

  /** Appends a frame with payload {@code head[0, headBytes) + tail} and returns its address. */
  long appendFrame(byte[] head, int headBytes, byte[] tail) {
    if (offset == commitOffset) {
      copyBytes(ZEROS, FrameFormat.COMMIT_HEADER_BYTES);
    }
    long address = Addresses.of(segmentId, offset);
    crc.reset();
    crc.update(head, 0, headBytes);
    crc.update(tail);
    frameHeader.putLong(
        0, format.encodeHeader(address, headBytes + tail.length, (int) crc.getValue()));
    copyBytes(frameHeader.array(), FrameFormat.FRAME_HEADER_BYTES);
    copyBytes(head, headBytes);
    copyBytes(tail, tail.length);
    return address;
  }

  private void copyBytes(byte[] source, int length) {
    for (int copied = 0; copied < length; ) {
      int pageOffset = offset & (pageBytes - 1);
      if (pageOffset == 0 && offset > 0) {
        cache.unpinPage(tailPage);
        tailPage = cache.allocatePage(Addresses.of(segmentId, offset));
      }
      if (pageOffset == 0 || offset == commitOffset) {
        tailPage.pinCount++;
        commitPages.add(tailPage);
      }
      int count = Math.min(length - copied, pageBytes - pageOffset);
      tailPage.buffer.put(pageOffset, source, copied, count);
      copied += count;
      offset += count;
    }
  }

  /** Pads the open commit, which must not be empty, so that no later write touches its blocks. */
  Commit sealCommit(long sequence) {
    long address = getCommitAddress();
    int start = commitOffset & (pageBytes - 1);
    ByteBuffer header = commitPages.get(0).buffer.slice(start, FrameFormat.COMMIT_HEADER_BYTES);
    header.position(FrameFormat.FRAME_HEADER_BYTES);
    header.put(FrameFormat.FORMAT_VERSION).putLong(sequence).putInt(getCommitBytes());
    crc.reset();
    crc.update(header.position(FrameFormat.FRAME_HEADER_BYTES));
    header.putLong(
        0, format.encodeHeader(address, FrameFormat.COMMIT_PAYLOAD_BYTES, (int) crc.getValue()));
    copyBytes(ZEROS, Addresses.alignUp(offset) - offset);

    var slices = new ArrayList<ByteBuffer>(commitPages.size());
    int remaining = getCommitBytes();
    for (Page page : commitPages) {
      int length = Math.min(remaining, pageBytes - start);
      slices.add(page.buffer.slice(start, length));
      remaining -= length;
      start = 0;
    }
    var commit = new Commit(sequence, address, getCommitBytes(), commitPages, slices);
    commitPages = new ArrayList<>();
    commitOffset = offset;
    return commit;
  }

  /** Releases the tail page. The last commit must be sealed. */
  void close() {
    cache.unpinPage(tailPage);
  }
}
