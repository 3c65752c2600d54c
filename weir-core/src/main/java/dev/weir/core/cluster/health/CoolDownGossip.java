package dev.weir.core.cluster.health;

import dev.weir.core.cluster.membership.Overlay;
import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.MessageType;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.ring.ClusterView;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Spreads cool-downs along the {@link Overlay}, to the members that are no replication peers of the
 * cooled node. They use them only to steer clients. A healthy cluster sends nothing, and a node
 * forwards each report once.
 *
 * <p>Thread ownership: the event loop.
 */
final class CoolDownGossip {
  static final long ROUND_MS = 500;

  /** Twice the diameter of the overlay of 1,000 nodes. */
  private static final int MAX_AGE_ROUNDS = 20;

  /** An unchanged report is renewed at this age, so that it arrives before the last one expires. */
  private static final int RENEWAL_AGE_ROUNDS = 8;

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
  private final Set<NodeId> unsentReporters = new LinkedHashSet<>();
  private final Map<NodeId, Integer> reportCounts = new HashMap<>();

  CoolDownGossip(NodeContext context) {
    this.context = context;
  }

  void start() {
    context.messenger().register(REPORTS, (sender, received) -> received.forEach(this::addReport));
  }

  private void addReport(Report report) {
    Report old = reports.get(report.reporter);
    if (old == null || report.ageRounds < old.ageRounds) {
      reports.put(report.reporter, report);
      unsentReporters.add(report.reporter);
    }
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
    if (!cooledNodes.equals(previous == null ? List.of() : previous.cooledNodes)
        || (previous != null
            && !cooledNodes.isEmpty()
            && previous.ageRounds >= RENEWAL_AGE_ROUNDS)) {
      addReport(new Report(selfId, 0, cooledNodes));
    }
    reports.values().removeIf(report -> report.ageRounds >= MAX_AGE_ROUNDS);
    reports.replaceAll((id, report) -> new Report(id, report.ageRounds + 1, report.cooledNodes));
    reportCounts.clear();
    reports
        .values()
        .forEach(
            report ->
                report.cooledNodes.forEach(node -> reportCounts.merge(node, 1, Integer::sum)));
    List<Report> message =
        unsentReporters.stream().map(reports::get).filter(Objects::nonNull).toList();
    unsentReporters.clear();
    if (message.isEmpty()) {
      return;
    }
    for (NodeId neighbour : Overlay.listNeighbours(view.getMemberList(), selfId)) {
      context.messenger().send(neighbour, REPORTS, message);
    }
  }

  boolean isCooled(NodeId node) {
    return reportCounts.getOrDefault(node, 0) >= MIN_REPORT_COUNT;
  }
}
