package dev.weir.protocol.direct;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The nodes that the client sends one write to, each as its {@link ClockSample#nodeHash}.
 *
 * @param fallbackHash the node that stores the write as a hint, or {@link #NO_FALLBACK}
 * @param replicaHashes empty in the copy of a secondary
 */
public record Recipients(long fallbackHash, long[] replicaHashes) {
  public static final long NO_FALLBACK = 0;

  private static final long[] NO_HASHES = {};

  public static Recipients fromClocks(List<NodeClock> replicas, @Nullable NodeClock fallback) {
    long[] hashes = new long[replicas.size()];
    Arrays.setAll(hashes, index -> replicas.get(index).getNodeHash());
    return new Recipients(fallback == null ? NO_FALLBACK : fallback.getNodeHash(), hashes);
  }

  /** Returns what the copy for {@code role} carries. */
  public Recipients selectForRole(DirectRole role) {
    return role == DirectRole.SECONDARY ? new Recipients(fallbackHash, NO_HASHES) : this;
  }
}
