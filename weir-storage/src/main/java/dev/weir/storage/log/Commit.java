package dev.weir.storage.log;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * Sealed, block-aligned bytes that are written and synced together.
 *
 * @param pages pinned once for this commit
 * @param slices the commit's bytes within {@code pages}
 */
record Commit(
    long sequence,
    long address,
    int byteCount,
    List<PageCache.Page> pages,
    List<ByteBuffer> slices) {}
