package dev.weir.core.admin;

import dev.weir.core.admin.ClusterStatus.NodeRow;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The members of one host. The sums cover those that reported.
 *
 * @param states the number of nodes by the label of their state
 */
public record HostStatus(
    String id,
    List<String> zones,
    List<String> nodes,
    Map<String, Integer> states,
    int replicaCount,
    long diskBytes) {
  static List<HostStatus> listHosts(List<NodeRow> rows) {
    return rows.stream()
        .collect(Collectors.groupingBy(NodeRow::hostId, TreeMap::new, Collectors.toList()))
        .entrySet()
        .stream()
        .map(host -> summarizeRows(host.getKey(), host.getValue()))
        .toList();
  }

  private static HostStatus summarizeRows(String id, List<NodeRow> rows) {
    Map<String, Integer> states = new TreeMap<>();
    rows.forEach(row -> states.merge(row.state().getLabel(), 1, Integer::sum));
    return new HostStatus(
        id,
        rows.stream().map(NodeRow::zone).filter(zone -> !zone.isEmpty()).distinct().toList(),
        rows.stream().map(NodeRow::name).sorted().toList(),
        states,
        rows.stream().mapToInt(NodeRow::partitionCount).sum(),
        rows.stream()
            .map(NodeRow::report)
            .filter(Objects::nonNull)
            .mapToLong(report -> report.store().diskBytes())
            .sum());
  }
}
