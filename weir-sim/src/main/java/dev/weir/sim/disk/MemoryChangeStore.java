package dev.weir.sim.disk;

import dev.weir.core.store.ChangeBlock;
import dev.weir.core.store.ChangeBlockStore;
import dev.weir.core.store.ChangeLog;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/** The durable part of a change log: its sealed blocks, and what a replay would list again. */
final class MemoryChangeStore implements ChangeBlockStore {
  /** Just above the largest entry, so that short simulations have several blocks. */
  private static final int BLOCK_BYTES = 1_100;

  private record Change(int partitionIndex, Key key, KeyState state) {}

  private record Sealed(ChangeBlock block, byte[] content) {}

  private final NavigableMap<Long, Sealed> blocks = new TreeMap<>();
  private final List<Change> unsealedChanges = new ArrayList<>();

  void copyFrom(MemoryChangeStore other) {
    blocks.putAll(other.blocks);
    unsealedChanges.addAll(other.unsealedChanges);
  }

  ChangeLog recoverLog(long runId, LongSupplier nanoClock) {
    var recovered =
        new ChangeLog.Recovered(
            blocks.values().stream().map(Sealed::block).toList(), ChangeLog.NO_STAMP);
    var log = new ChangeLog(this, recovered, runId, BLOCK_BYTES, nanoClock);
    for (Change change : List.copyOf(unsealedChanges)) {
      log.addChange(change.partitionIndex, change.key, change.state);
    }
    log.sealBlock();
    return log;
  }

  void addDurableChange(int partitionIndex, Key key, KeyState state) {
    unsealedChanges.add(new Change(partitionIndex, key, state.toMetadata()));
  }

  @Override
  public void appendBlock(ChangeBlock block, byte[] content) {
    blocks.put(block.number(), new Sealed(block, content));
    unsealedChanges.clear();
  }

  @Override
  public CompletableFuture<byte[]> readBlock(ChangeBlock block) {
    return CompletableFuture.completedFuture(
        Objects.requireNonNull(blocks.get(block.number())).content);
  }

  @Override
  public void removeBlocksBefore(long blockNumber) {
    blocks.headMap(Math.min(blockNumber, blocks.lastKey())).clear();
  }
}
