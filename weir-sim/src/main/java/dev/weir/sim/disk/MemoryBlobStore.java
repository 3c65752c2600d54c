package dev.weir.sim.disk;

import dev.weir.core.runtime.EventLoop;
import dev.weir.core.store.BlobStore;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One process's blobs. Each has its own file, so puts to two names persist in either order. */
public final class MemoryBlobStore implements BlobStore {
  private final EventLoop loop;
  private final SimulatedDisk disk;
  private final Map<String, byte[]> blobs;
  private final Map<String, SimulatedDisk.Log> logs = new HashMap<>();

  public MemoryBlobStore(EventLoop loop, SimulatedDisk disk) {
    this.loop = loop;
    this.disk = disk;
    this.blobs = new HashMap<>(disk.getImage().blobs);
  }

  @Override
  public byte @Nullable [] get(String name) {
    return blobs.get(name);
  }

  @Override
  public CompletableFuture<Void> put(String name, byte[] content) {
    blobs.put(name, content);
    SimulatedDisk.Log log = logs.computeIfAbsent(name, unused -> disk.openLog(loop));
    log.append(() -> disk.getImage().blobs.put(name, content));
    return syncBlob(name, log);
  }

  private CompletableFuture<Void> syncBlob(String name, SimulatedDisk.Log log) {
    return disk.isBlobStalled(name)
        ? loop.delayMillis(10).thenCompose(unused -> syncBlob(name, log))
        : log.sync();
  }
}
