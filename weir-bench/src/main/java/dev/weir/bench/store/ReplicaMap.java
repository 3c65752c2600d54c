package dev.weir.bench.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.protocol.Slots;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The sorted names of each partition's preferred replicas, at one point in time. */
public record ReplicaMap(List<List<String>> replicaNamesByPartition) {
  /** Bounds the burst of requests on a ring with thousands of partitions. */
  private static final int REQUEST_BATCH_SIZE = 256;

  private static final byte[][] KEYS_BY_SLOT = findKeysBySlot();

  /** Asks for the replicas of one key in each partition. */
  public static CompletableFuture<ReplicaMap> loadFromStore(
      DataOperations store, int partitionCount) {
    List<List<String>> names = new ArrayList<>(Collections.nCopies(partitionCount, List.of()));
    CompletableFuture<Void> loaded = CompletableFuture.completedFuture(null);
    for (int first = 0; first < partitionCount; first += REQUEST_BATCH_SIZE) {
      int firstPartition = first;
      loaded = loaded.thenCompose(unused -> loadBatch(store, names, firstPartition));
    }
    return loaded.thenApply(unused -> new ReplicaMap(names));
  }

  private static CompletableFuture<Void> loadBatch(
      DataOperations store, List<List<String>> names, int firstPartition) {
    var requests =
        new CompletableFuture<?>[Math.min(REQUEST_BATCH_SIZE, names.size() - firstPartition)];
    for (int index = 0; index < requests.length; index++) {
      int partition = firstPartition + index;
      requests[index] =
          loadReplicaNames(store, partition, names.size())
              .thenAccept(replicas -> names.set(partition, replicas));
    }
    return CompletableFuture.allOf(requests);
  }

  public static CompletableFuture<List<String>> loadReplicaNames(
      DataOperations store, int partition, int partitionCount) {
    return store
        .getReplicaNames(KEYS_BY_SLOT[partition * (Slots.SLOT_COUNT / partitionCount)])
        .thenApply(replicas -> replicas.stream().sorted().toList());
  }

  private static byte[][] findKeysBySlot() {
    byte[][] keys = new byte[Slots.SLOT_COUNT][];
    for (int candidate = 0, foundCount = 0; foundCount < keys.length; candidate++) {
      byte[] key = Integer.toString(candidate).getBytes(US_ASCII);
      int slot = Slots.getSlot(key);
      if (keys[slot] == null) {
        keys[slot] = key;
        foundCount++;
      }
    }
    return keys;
  }

  public int getPartitionCount() {
    return replicaNamesByPartition.size();
  }

  public int getPartition(int slot) {
    return slot / (Slots.SLOT_COUNT / getPartitionCount());
  }

  public List<String> getReplicaNames(int partition) {
    return replicaNamesByPartition.get(partition);
  }
}
