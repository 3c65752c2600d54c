package dev.weir.core.store;

import java.util.concurrent.CompletableFuture;

/** Holds the sealed blocks of a {@link ChangeLog}. No method blocks. */
public interface ChangeBlockStore {
  /** Takes ownership of {@code content}, which can be longer than the block. */
  void appendBlock(ChangeBlock block, byte[] content);

  /** May return a completed future. It fails with {@link StoreException}. */
  CompletableFuture<byte[]> readBlock(ChangeBlock block);

  void removeBlocksBefore(long blockNumber);
}
