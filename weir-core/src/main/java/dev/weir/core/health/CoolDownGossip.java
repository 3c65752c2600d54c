package dev.weir.core.health;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.context.NodeContext;
import dev.weir.core.membership.Overlay;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.MessageType;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.ring.ClusterView;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Spreads cool-downs along the {@link Overlay}, to the members that are no replication peers of the
 * cooled node. They use them only to steer clients. A healthy cluster sends nothing.
 *
 * <p>Thread ownership: the event loop.
 */
final class CoolDownGossip {
  static final long ROUND_MS = 500;

  /** Twice the diameter of the overlay of 1,000 nodes. */
  private static final int MAX_AGE_ROUNDS = 20;

  /** A node that is cut off from its peers cools them all, so one report proves nothing. */
  private static final int MIN_REPORT_COUNT = 2;

  /** Of two reports of one {@code reporter}, the younger replaces the other. */
  private record Report(NodeId reporter, int ageRounds, List<NodeId> cooledNodes) {}

  private static final Codec<Report> REPORT_CODEC =
      Codec.of(
          (report, output) -> {
            NodeId.CODEC.encode(report.reporter, output);
            Wire.writeVarLong(output, report.ageRounds);
            NodeId.LIST_CODEC.encode(report.cooledNodes, output);
          },
          input ->
              new Report(
                  NodeId.CODEC.decode(input),
                  Wire.readVarInt(input),
                  NodeId.LIST_CODEC.decode(input)));
  private static final MessageType<List<Report>> REPORTS =
      new MessageType<>(
          17, TrafficClass.CONTROL, MessageSafety.CONTROL, Codec.listOf(REPORT_CODEC));

  private final NodeContext context;
  private final Map<NodeId, Report> reports = new LinkedHashMap<>();
  private final Map<NodeId, Integer> reportCounts = new HashMap<>();

  CoolDownGossip(NodeContext context) {
    this.context = context;
  }

  void start() {
    context.messenger().register(REPORTS, (sender, received) -> received.forEach(this::addReport));
  }

  private void addReport(Report report) {
    reports.merge(
        report.reporter, report, (old, added) -> added.ageRounds < old.ageRounds ? added : old);
  }

  /** Call every {@link #ROUND_MS}. */
  void runRound(ClusterView view, Predicate<NodeId> isUsable) {
    NodeId selfId = context.selfId();
    List<NodeId> cooledNodes =
        view.getPeers(selfId).stream()
            .filter(
                node ->
                    !isUsable.test(node)
                        && view.getPeers(node).size() < view.getMembers().size() - 1)
            .toList();
    Report previous = reports.get(selfId);
    if (!cooledNodes.isEmpty() || (previous != null && !previous.cooledNodes.isEmpty())) {
      reports.put(selfId, new Report(selfId, 0, cooledNodes));
    }
    reports.values().removeIf(report -> report.ageRounds >= MAX_AGE_ROUNDS);
    reports.replaceAll((id, report) -> new Report(id, report.ageRounds + 1, report.cooledNodes));
    reportCounts.clear();
    reports
        .values()
        .forEach(
            report ->
                report.cooledNodes.forEach(node -> reportCounts.merge(node, 1, Integer::sum)));
    if (reports.isEmpty()) {
      return;
    }
    List<Report> message = List.copyOf(reports.values());
    for (NodeId neighbour : Overlay.listNeighbours(view.getMemberList(), selfId)) {
      context.messenger().send(neighbour, REPORTS, message);
    }
  }

  boolean isCooled(NodeId node) {
    return reportCounts.getOrDefault(node, 0) >= MIN_REPORT_COUNT;
  }
}
