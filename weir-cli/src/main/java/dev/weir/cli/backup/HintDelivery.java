package dev.weir.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.server.backup.SlotRange;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Follows the writes that got {@code HINTED} before this object was created, until every quorum
 * read finds them.
 */
final class HintDelivery {
  static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  private final PageClient cluster;
  private final NavigableSet<Integer> pendingPartitions;
  private final long checkId = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);

  private int pollIndex;

  HintDelivery(PageClient cluster, SlotRange slots) {
    this.cluster = cluster;
    pendingPartitions = new TreeSet<>(slots.listPartitions(cluster.getPartitionCount()));
  }

  /** Asks the cluster once, and returns why such a write may be missing, or null if none is. */
  @Nullable String findGap() {
    List<String> nodes = listUndeliveredNodes();
    return nodes.isEmpty()
        ? null
        : "writes that got HINTED may be only on %s, which are down or have not delivered them"
            .formatted(String.join(", ", nodes));
  }

  /** A node reports each member that it cannot reach, so another node may find no gap. */
  private List<String> listUndeliveredNodes() {
    List<String> nodes =
        retainGaps(
            cluster.checkDelivery(checkId, pendingPartitions.first(), pendingPartitions.last()));
    return nodes.isEmpty()
        ? nodes
        : cluster
            .checkDeliveryOnOtherNode(
                checkId, pendingPartitions.first(), pendingPartitions.last(), pollIndex++)
            .map(this::retainGaps)
            .orElse(nodes);
  }

  /** Keeps only the pending partitions that are in {@code gaps}, and returns their nodes. */
  private List<String> retainGaps(JsonNode gaps) {
    Set<String> nodes = new TreeSet<>();
    Set<Integer> gapPartitions = new HashSet<>();
    for (JsonNode gap : gaps) {
      int partitionIndex = gap.required("partition_index").asInt();
      if (pendingPartitions.contains(partitionIndex)) {
        gapPartitions.add(partitionIndex);
        gap.required("nodes").forEach(node -> nodes.add(node.asText()));
      }
    }
    pendingPartitions.retainAll(gapPartitions);
    return List.copyOf(nodes);
  }
}
