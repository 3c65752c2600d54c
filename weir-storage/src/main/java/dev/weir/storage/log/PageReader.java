package dev.weir.storage.log;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;

/**
 * Reads frames in any order from whole pages: those borrowed from the {@link PageCache}, and others
 * that it loads up to a memory limit. Blocking; one thread.
 */
public final class PageReader {
  private static final ByteBuffer UNAVAILABLE = ByteBuffer.allocate(0);

  private final SegmentFiles files;
  private final FrameFormat format;
  private final int pageBytes;
  private final Long2ObjectMap<ByteBuffer> pages;
  private long remainingLoadBytes;

  public PageReader(
      SegmentFiles files,
      FrameFormat format,
      int pageBytes,
      Long2ObjectMap<ByteBuffer> borrowedPages,
      long maxLoadBytes) {
    this.files = files;
    this.format = format;
    this.pageBytes = pageBytes;
    this.pages = borrowedPages;
    this.remainingLoadBytes = maxLoadBytes;
  }

  /**
   * Copies a frame to the start of {@code target}; returns false if it is unavailable or invalid.
   */
  public boolean tryReadFrame(long address, int frameBytes, byte[] target) throws IOException {
    for (int copied = 0; copied < frameBytes; ) {
      int pageOffset = (int) ((address + copied) & (pageBytes - 1));
      int length = Math.min(frameBytes - copied, pageBytes - pageOffset);
      ByteBuffer page = getPage(address + copied - pageOffset);
      if (page.limit() < pageOffset + length) {
        return false;
      }
      page.get(pageOffset, target, copied, length);
      copied += length;
    }
    return format.isValid(address, ByteBuffer.wrap(target, 0, frameBytes));
  }

  private ByteBuffer getPage(long address) throws IOException {
    ByteBuffer page = pages.get(address);
    if (page == null) {
      page = remainingLoadBytes < pageBytes ? UNAVAILABLE : loadPage(address);
      pages.put(address, page);
    }
    return page;
  }

  private ByteBuffer loadPage(long address) throws IOException {
    try {
      long storedBytes =
          files.getFileBytes(Addresses.getSegmentId(address)) - Addresses.getOffset(address);
      byte[] bytes = new byte[(int) Math.max(0, Math.min(pageBytes, storedBytes))];
      remainingLoadBytes -= bytes.length;
      files.readBytes(address, bytes, bytes.length);
      return ByteBuffer.wrap(bytes);
    } catch (NoSuchFileException | ClosedChannelException | EOFException e) {
      return UNAVAILABLE;
    }
  }
}
