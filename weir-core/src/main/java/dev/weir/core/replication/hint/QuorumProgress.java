package dev.weir.core.replication.hint;

import dev.weir.core.net.NodeId;
import dev.weir.core.version.Key;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the hints that no quorum of owners has confirmed, so that a check of their delivery needs
 * no scan. Nothing here is durable, and nothing here deletes a hint.
 *
 * <p>Invariant: each hint of a listed partition is on a quorum, has a listed key, is a spare copy
 * with a listed holder, or was stored by {@link Partition#untrackedNanos}.
 *
 * <p>Thread ownership: the event loop.
 */
final class QuorumProgress {
  private static final long MAX_BYTES = 16 << 20;
  private static final long BYTES_PER_KEY = 160;

  /** When the unconfirmed hints of one key were stored. */
  private record Period(long firstNanos, long lastNanos) {}

  private static final class Partition {
    final Map<Key, Period> periods = new LinkedHashMap<>();

    /** By replica: the arrival of the last spare copy of a write that it had stored. */
    final Map<NodeId, Long> spareTimesNanos = new HashMap<>();

    @Nullable Long untrackedNanos;
  }

  private final Map<Integer, Partition> partitions = new HashMap<>();

  /** Those that had data at the last update; null before the first. */
  private @Nullable BitSet nonEmptyIndexes;

  private long byteCount;

  /** Lists the foreign partitions that have data, and forgets the others. */
  void updatePartitions(List<Integer> indexesWithData, IntPredicate isForeign, long nowNanos) {
    nonEmptyIndexes = new BitSet();
    indexesWithData.forEach(nonEmptyIndexes::set);
    for (int index : List.copyOf(partitions.keySet())) {
      if (!nonEmptyIndexes.get(index) || !isForeign.test(index)) {
        dropKeys(Objects.requireNonNull(partitions.remove(index)), nowNanos);
      }
    }
    for (int index : indexesWithData) {
      if (!partitions.containsKey(index) && isForeign.test(index)) {
        partitions.computeIfAbsent(index, unused -> new Partition()).untrackedNanos = nowNanos;
      }
    }
  }

  /** A partition that was empty is tracked from its first write on. */
  void recordWrite(int index, Key key, boolean isSpare, long nowNanos) {
    Partition partition =
        nonEmptyIndexes == null || nonEmptyIndexes.get(index)
            ? partitions.get(index)
            : partitions.computeIfAbsent(index, unused -> new Partition());
    if (partition == null || isSpare) {
      return;
    }
    Period period = partition.periods.get(key);
    partition.periods.put(key, new Period(period == null ? nowNanos : period.firstNanos, nowNanos));
    byteCount += period == null ? getByteCount(key) : 0;
    if (byteCount > MAX_BYTES) {
      dropKeys(partition, nowNanos);
    }
  }

  void recordSpareHolder(int index, NodeId holder, long nowNanos) {
    Partition partition = partitions.get(index);
    if (partition != null) {
      partition.spareTimesNanos.put(holder, nowNanos);
    }
  }

  private void dropKeys(Partition partition, long nowNanos) {
    partition.periods.keySet().forEach(key -> byteCount -= getByteCount(key));
    partition.periods.clear();
    partition.untrackedNanos = nowNanos;
  }

  private static long getByteCount(Key key) {
    return BYTES_PER_KEY + key.getBytes().length;
  }

  /** Lists up to {@code limit} unconfirmed keys, the oldest first. */
  List<Key> listKeys(int index, int limit) {
    Partition partition = partitions.get(index);
    return partition == null
        ? List.of()
        : partition.periods.keySet().stream().limit(limit).toList();
  }

  /** A quorum has confirmed the states that {@code keys} had at {@code nanos}. */
  void confirmKeys(int index, List<Key> keys, long nanos) {
    Partition partition = partitions.get(index);
    if (partition == null) {
      return;
    }
    for (Key key : keys) {
      Period period = partition.periods.get(key);
      if (period != null && period.firstNanos - nanos < 0) {
        partition.periods.remove(key);
        if (period.lastNanos - nanos < 0) {
          byteCount -= getByteCount(key);
        } else {
          partition.periods.put(key, new Period(nanos, period.lastNanos));
        }
      }
    }
  }

  /** A quorum has confirmed every hint that the partition had at {@code nanos}. */
  void confirmPartition(int index, long nanos) {
    Partition partition = partitions.get(index);
    if (partition != null) {
      confirmKeys(index, List.copyOf(partition.periods.keySet()), nanos);
      partition.spareTimesNanos.values().removeIf(it -> it - nanos < 0);
      if (partition.untrackedNanos != null && partition.untrackedNanos - nanos < 0) {
        partition.untrackedNanos = null;
      }
    }
  }

  boolean isTracked(int index) {
    Partition partition = partitions.get(index);
    return partition != null && partition.untrackedNanos == null;
  }

  /**
   * Returns the holders of the unconfirmed spare copies, or null if another hint that the partition
   * had at {@code nanos} may be unconfirmed.
   */
  @Nullable List<NodeId> listSpareHolders(int index, long nanos) {
    Partition partition = partitions.get(index);
    return partition == null
            || partition.untrackedNanos != null
            || partition.periods.values().stream().anyMatch(it -> it.firstNanos - nanos <= 0)
        ? null
        : partition.spareTimesNanos.keySet().stream().sorted().toList();
  }
}
