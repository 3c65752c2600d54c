package dev.weir.storage.log;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Off-heap pages of the most recently appended segment bytes. The write buffers double as the read
 * cache, so caching a value costs no copy. A page is pinned until it is full and written; after
 * that pages are reused in FIFO order. Event loop only.
 */
public final class PageCache {
  /** A page-aligned range of one segment. */
  static final class Page {
    final ByteBuffer buffer;
    long address;
    int pinCount;

    Page(ByteBuffer buffer) {
      this.buffer = buffer;
    }
  }

  private final int pageBytes;
  private final long maxPageCount;
  private final Long2ObjectOpenHashMap<Page> pagesByAddress = new Long2ObjectOpenHashMap<>();
  private final ArrayDeque<Page> unpinnedPages = new ArrayDeque<>();
  private final ArrayDeque<Page> borrowedPages = new ArrayDeque<>();

  /**
   * Creates an empty cache.
   *
   * @param pageBytes a power of two, at least one block
   */
  public PageCache(int pageBytes, long capacityBytes) {
    this.pageBytes = pageBytes;
    this.maxPageCount = capacityBytes / pageBytes;
  }

  public int getPageBytes() {
    return pageBytes;
  }

  /** Returns a page for {@code address}, pinned once. Exceeds the capacity if all are pinned. */
  Page allocatePage(long address) {
    Page page = pagesByAddress.size() >= maxPageCount ? unpinnedPages.poll() : null;
    if (page == null) {
      page = new Page(SegmentFiles.allocateAligned(pageBytes));
    } else {
      pagesByAddress.remove(page.address);
    }
    page.address = address;
    page.pinCount = 1;
    pagesByAddress.put(address, page);
    return page;
  }

  /**
   * Pins the cached pages among {@code addresses}, up to 7/8 of the capacity, until {@link
   * #returnPages}. Another thread may read the bytes that they hold now.
   */
  public Long2ObjectMap<ByteBuffer> borrowPages(LongSet addresses) {
    var buffers = new Long2ObjectOpenHashMap<ByteBuffer>();
    for (long address : addresses) {
      Page page = pagesByAddress.get(address);
      if (page != null && borrowedPages.size() < maxPageCount * 7 / 8) {
        page.pinCount++;
        borrowedPages.add(page);
        buffers.put(address, page.buffer.duplicate());
      }
    }
    unpinnedPages.removeIf(page -> page.pinCount > 0);
    return buffers;
  }

  /** Makes the borrowed pages the first to be reused, in the order of their borrowing. */
  public void returnPages() {
    for (Page page; (page = borrowedPages.pollLast()) != null; ) {
      if (--page.pinCount == 0) {
        unpinnedPages.addFirst(page);
      }
    }
  }

  public boolean hasPage(long address) {
    return pagesByAddress.containsKey(address & -pageBytes);
  }

  void unpinPage(Page page) {
    if (--page.pinCount == 0) {
      unpinnedPages.add(page);
    }
  }

  /**
   * Copies the cached parts of {@code [address, address + target.length)} into {@code target}.
   *
   * @return the length of the prefix that includes every missing byte; that prefix is on disk
   */
  public int copyCachedBytes(long address, byte[] target) {
    int missingPrefixBytes = 0;
    for (int copied = 0; copied < target.length; ) {
      long next = address + copied;
      int pageOffset = (int) (next & (pageBytes - 1));
      int length = Math.min(target.length - copied, pageBytes - pageOffset);
      @Nullable Page page = pagesByAddress.get(next - pageOffset);
      if (page == null) {
        missingPrefixBytes = copied + length;
      } else {
        page.buffer.get(pageOffset, target, copied, length);
      }
      copied += length;
    }
    return missingPrefixBytes;
  }
}
