package dev.weir.storage.log;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import org.jspecify.annotations.Nullable;

/**
 * Reads frames in any order from whole pages: those borrowed from the {@link PageCache}, and others
 * that it loads. To bound the memory, the pages are divided into <em>passes</em>, which the caller
 * reads one after another. The borrowed pages are in the first. Blocking; one thread.
 */
public final class PageReader {
  private static final ByteBuffer UNAVAILABLE = ByteBuffer.allocate(0);
  private static final int CACHE_LINE_BYTES = 64;

  /** About the frame of a compressed report. */
  private static final int TOUCHED_BYTES = 6 * CACHE_LINE_BYTES;

  private final SegmentFiles files;
  private final FrameFormat format;
  private final int pageBytes;
  private final Long2ObjectMap<ByteBuffer> pages;
  private final Long2IntMap loadOrder = new Long2IntOpenHashMap();
  private final LongSet borrowedAddresses;
  private final long pagesPerPass;

  public PageReader(
      SegmentFiles files,
      FrameFormat format,
      int pageBytes,
      LongSet pageAddresses,
      Long2ObjectMap<ByteBuffer> borrowedPages,
      long loadBytesPerPass) {
    this.files = files;
    this.format = format;
    this.pageBytes = pageBytes;
    this.pages = borrowedPages;
    borrowedAddresses = new LongOpenHashSet(borrowedPages.keySet());
    pagesPerPass = Math.max(1, loadBytesPerPass / pageBytes);
    pageAddresses.forEach(this::assignPass);
  }

  /** Returns the index of the pass for the frame at {@code address}. Only during the first pass. */
  public int assignPass(long address) {
    long pageAddress = address & -pageBytes;
    if (borrowedAddresses.contains(pageAddress)) {
      return 0;
    }
    loadOrder.putIfAbsent(pageAddress, loadOrder.size());
    return (int) (loadOrder.get(pageAddress) / pagesPerPass);
  }

  /** Releases all pages, also the borrowed ones. */
  public void finishPass() {
    pages.clear();
  }

  /**
   * Returns the payload of a frame of at most {@code maxFrameBytes}, within {@code target}, or null
   * if it is unavailable or invalid.
   */
  public @Nullable ByteBuffer readPayload(long address, int maxFrameBytes, byte[] target)
      throws IOException {
    if (!tryCopyBytes(address, 0, FrameFormat.FRAME_HEADER_BYTES, target)) {
      return null;
    }
    int frameBytes = FrameFormat.getFrameBytes(target, 0, maxFrameBytes);
    ByteBuffer frame = ByteBuffer.wrap(target, 0, frameBytes);
    return tryCopyBytes(address, FrameFormat.FRAME_HEADER_BYTES, frameBytes, target)
            && format.isValid(address, frame)
        ? frame.position(FrameFormat.FRAME_HEADER_BYTES)
        : null;
  }

  /**
   * Reads the first cache lines of a frame whose page is loaded, so that the cache misses of
   * several frames overlap. The result has no meaning.
   */
  public int touchFrame(long address) {
    ByteBuffer page = pages.getOrDefault(address & -pageBytes, UNAVAILABLE);
    int startIndex = (int) (address & (pageBytes - 1));
    int endIndex = Math.min(page.limit(), startIndex + TOUCHED_BYTES);
    int sum = 0;
    for (int index = startIndex; index < endIndex; index += CACHE_LINE_BYTES) {
      sum += page.get(index);
    }
    return sum;
  }

  private boolean tryCopyBytes(long address, int startIndex, int endIndex, byte[] target)
      throws IOException {
    for (int copied = startIndex; copied < endIndex; ) {
      int pageOffset = (int) ((address + copied) & (pageBytes - 1));
      int length = Math.min(endIndex - copied, pageBytes - pageOffset);
      ByteBuffer page = getPage(address + copied - pageOffset);
      if (page.limit() < pageOffset + length) {
        return false;
      }
      page.get(pageOffset, target, copied, length);
      copied += length;
    }
    return true;
  }

  private ByteBuffer getPage(long address) throws IOException {
    ByteBuffer page = pages.get(address);
    if (page == null) {
      page = loadPage(address);
      pages.put(address, page);
    }
    return page;
  }

  private ByteBuffer loadPage(long address) throws IOException {
    try {
      long storedBytes =
          files.getFileBytes(Addresses.getSegmentId(address)) - Addresses.getOffset(address);
      byte[] bytes = new byte[(int) Math.max(0, Math.min(pageBytes, storedBytes))];
      files.readBytes(address, bytes, bytes.length);
      return ByteBuffer.wrap(bytes);
    } catch (NoSuchFileException | ClosedChannelException | EOFException e) {
      return UNAVAILABLE;
    }
  }
}
