package dev.weir.core.replication.hint;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.pull.KeyOffer;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Finds the hints of one partition that all owners already hold. One missing key stops the cursor
 * of an owner with a full disk, which may itself wait for this node to free space.
 */
public final class HeldHintScan {
  /** Reads an owner's metadata of at least the first of {@code keys}. */
  @FunctionalInterface
  public interface Lookup {
    CompletableFuture<List<KeyState>> lookUpKeys(NodeId owner, int partitionIndex, List<Key> keys);
  }

  private final NodeContext context;
  private final HintedPartition partition;
  private final Lookup lookup;

  HeldHintScan(NodeContext context, HintedPartition partition, Lookup lookup) {
    this.context = context;
    this.partition = partition;
    this.lookup = lookup;
  }

  /** Returns those {@code entries} that all owners hold durably. */
  CompletableFuture<List<KeyEntry>> selectHeldEntries(List<KeyEntry> entries) {
    List<KeyEntry> remaining = new ArrayList<>(entries);
    List<KeyEntry> held = new ArrayList<>();
    return Futures.repeatUntilDone(context.loop(), () -> comparePrefix(remaining, held))
        .thenCompose(
            compared ->
                held.isEmpty() ? CompletableFuture.completedFuture(held) : confirmEntries(held));
  }

  /** Consumes a prefix of {@code remaining}, and returns whether that was all of it. */
  private CompletableFuture<Boolean> comparePrefix(List<KeyEntry> remaining, List<KeyEntry> held) {
    List<Key> keys = remaining.stream().map(KeyEntry::key).toList();
    return Futures.collectResults(
            partition.owners.stream()
                .map(owner -> lookup.lookUpKeys(owner, partition.index, keys))
                .toList())
        .thenApply(
            copies -> {
              int count = copies.stream().mapToInt(List::size).min().orElseThrow();
              IntStream.range(0, count)
                  .filter(
                      i ->
                          copies.stream()
                              .map(states -> states.get(i))
                              .allMatch(
                                  state -> state.merge(remaining.get(i).state()).equals(state)))
                  .mapToObj(remaining::get)
                  .forEach(held::add);
              remaining.subList(0, count).clear();
              return remaining.isEmpty();
            });
  }

  /** Only an offer proves that the copies are durable. */
  private CompletableFuture<List<KeyEntry>> confirmEntries(List<KeyEntry> held) {
    return context
        .rpc()
        .callAll(
            partition.owners,
            KeyOffer.METHOD,
            new KeyOffer(partition.index, held),
            KeyOffer.TIMEOUT_MS)
        .thenApply(
            epochs -> {
              if (Collections.frequency(epochs.values(), partition.placement.epoch())
                  < partition.owners.size()) {
                throw new OperationException(
                    "an owner did not confirm the hints of partitionIndex=" + partition.index);
              }
              return held;
            });
  }
}
