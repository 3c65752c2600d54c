package dev.weir.core.replication.hint;

import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.ScanPage;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the hints of one partition that all owners already hold. An owner with a full disk refuses
 * an offer for one missing key, and may itself wait for this node to free space.
 */
public final class HeldHintScan {
  /** Reads an owner's metadata of at least the first of {@code keys}. */
  @FunctionalInterface
  public interface Lookup {
    CompletableFuture<List<KeyState>> lookUpKeys(NodeId owner, int partitionIndex, List<Key> keys);
  }

  private final HintedPartition partition;
  private final Lookup lookup;

  /** The position of the next page; null before the first and after the last. */
  byte @Nullable [] cursor;

  HeldHintScan(HintedPartition partition, Lookup lookup) {
    this.partition = partition;
    this.lookup = lookup;
  }

  /** Returns the held entries of a prefix of {@code page}, and advances past that prefix. */
  CompletableFuture<List<KeyEntry>> selectHeldEntries(ScanPage page) {
    List<KeyEntry> entries = page.entries();
    List<Key> keys = entries.stream().map(KeyEntry::key).toList();
    return Futures.collectResults(
            partition.owners.stream()
                .map(owner -> lookup.lookUpKeys(owner, partition.index, keys))
                .toList())
        .thenApply(
            copies -> {
              int count = copies.stream().mapToInt(List::size).min().orElseThrow();
              cursor = count == keys.size() ? page.nextCursor() : keys.get(count - 1).getBytes();
              return IntStream.range(0, count)
                  .filter(
                      i ->
                          copies.stream()
                              .map(states -> states.get(i))
                              .allMatch(state -> state.merge(entries.get(i).state()).equals(state)))
                  .mapToObj(entries::get)
                  .toList();
            });
  }
}
