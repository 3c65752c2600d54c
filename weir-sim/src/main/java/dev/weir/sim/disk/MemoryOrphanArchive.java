package dev.weir.sim.disk;

import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.OrphanArchive;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One process's access to {@link DiskImage#getArchivedEntries}. */
public record MemoryOrphanArchive(EventLoop loop, SimulatedDisk disk) implements OrphanArchive {
  @Override
  public CompletableFuture<Void> savePages(
      long clusterId,
      int partitionCount,
      int partitionIndex,
      long expectedBytes,
      Supplier<CompletableFuture<KeyPage>> pages) {
    SimulatedDisk.Log log = disk.openLog(loop);
    return Futures.repeatUntilDone(
            loop,
            () ->
                pages
                    .get()
                    .thenApply(
                        page -> {
                          log.append(() -> disk.getImage().archivedEntries.addAll(page.entries()));
                          return page.lastKey() == null;
                        }))
        .thenCompose(loaded -> log.sync());
  }
}
