package dev.weir.core.admin;

import dev.weir.core.context.NodeContext;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Topology;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/**
 * Bounds the age of this node's oldest undelivered hint by how long its partition has had hints. An
 * overwrite renews a hint's timestamp, so timestamps cannot tell.
 */
final class HintAge {
  private static final long SAMPLE_INTERVAL_MS = 200;

  private final NodeContext context;
  private final Topology topology;

  /**
   * For each partition with hints, the last sample without any; empty if it has had some since the
   * start.
   */
  private final Map<Integer, OptionalLong> lastEmptyNanos = new HashMap<>();

  private OptionalLong lastSampleNanos = OptionalLong.empty();

  HintAge(NodeContext context, Topology topology) {
    this.context = context;
    this.topology = topology;
  }

  void start() {
    takeSample();
    context.loop().scheduleRepeating(SAMPLE_INTERVAL_MS, this::takeSample);
  }

  /** Returns 0 without hints, and {@link Long#MAX_VALUE} for those of an earlier process. */
  long getAgeMs() {
    takeSample();
    long nowNanos = context.loop().getNanos();
    return lastEmptyNanos.values().stream()
        .mapToLong(
            nanos ->
                nanos.isEmpty()
                    ? Long.MAX_VALUE
                    : TimeUnit.NANOSECONDS.toMillis(nowNanos - nanos.getAsLong()))
        .max()
        .orElse(0);
  }

  private void takeSample() {
    ClusterView view = topology.getView();
    Set<Integer> hinted =
        context.store().getPartitionsWithData().stream()
            .filter(index -> view == null || !view.getPlacement(index).isOwner(context.selfId()))
            .collect(Collectors.toSet());
    lastEmptyNanos.keySet().retainAll(hinted);
    hinted.forEach(index -> lastEmptyNanos.putIfAbsent(index, lastSampleNanos));
    lastSampleNanos = OptionalLong.of(context.loop().getNanos());
  }
}
