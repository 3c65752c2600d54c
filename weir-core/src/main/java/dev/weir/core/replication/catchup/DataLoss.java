package dev.weir.core.replication.catchup;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.weir.core.net.NodeId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Two or more copies of a partition were lost before either was restored, so an acknowledged write
 * may have no copy left. With only one node, it is unknown whether a second copy was lost.
 *
 * @param nodes the holders that lost their copies, sorted
 */
public record DataLoss(int partitionIndex, List<NodeId> nodes, long detectedAtMillis) {
  /** Returns whether this is the warning for a rollback or clone that was revealed late. */
  @JsonIgnore
  public boolean isOnlyPossible() {
    return nodes.size() == 1;
  }

  /** Returns one loss for each partition, ordered by its index. */
  public static List<DataLoss> mergeByPartition(Stream<DataLoss> losses) {
    Map<Integer, DataLoss> merged = new TreeMap<>();
    losses.forEach(loss -> merged.merge(loss.partitionIndex(), loss, DataLoss::mergePair));
    return List.copyOf(merged.values());
  }

  public static List<NodeId> listNodes(List<DataLoss> losses) {
    return losses.stream().flatMap(loss -> loss.nodes().stream()).distinct().sorted().toList();
  }

  private static DataLoss mergePair(DataLoss left, DataLoss right) {
    return new DataLoss(
        left.partitionIndex(),
        listNodes(List.of(left, right)),
        Math.min(left.detectedAtMillis(), right.detectedAtMillis()));
  }
}
