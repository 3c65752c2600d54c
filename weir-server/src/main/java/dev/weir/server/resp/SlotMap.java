package dev.weir.server.resp;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.protocol.RespVersion;
import dev.weir.protocol.RespWriter;
import dev.weir.protocol.SlotTable;
import dev.weir.protocol.Slots;
import dev.weir.server.config.HostPort;
import dev.weir.server.resp.ReplyWriter.Field;
import java.net.InetSocketAddress;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * One ring view in the terms of Redis Cluster. Each slot range lists its usable replicas first, and
 * stock clients send to the first, which they take for the primary.
 */
final class SlotMap {
  private static final int HEX_ID_BYTES = 20;

  private record SlotRange(
      int firstSlot, int lastSlot, List<Endpoint> replicas, List<NodeId> fallbacks) {}

  private record Endpoint(
      NodeDescriptor node, String hexId, boolean isUsable, List<Integer> primaryRangeIndexes) {}

  private final NodeId selfId;
  private final long epoch;
  private final Set<NodeId> unusableIds;
  private final Set<NodeId> failedIds;
  private final Map<NodeId, Endpoint> endpoints = new LinkedHashMap<>();
  private final List<SlotRange> ranges = new ArrayList<>();
  private @Nullable ReplyWriter slotsReply;
  private @Nullable ReplyWriter tableReply;
  private @Nullable ReplyWriter nodesReply;

  /** {@code failedIds} are those of {@code unusableIds} that are not merely slow. */
  SlotMap(NodeId selfId, ClusterView view, Set<NodeId> unusableIds, Set<NodeId> failedIds) {
    this.failedIds = failedIds;
    this.selfId = selfId;
    this.unusableIds = unusableIds;
    epoch = view.getEpoch();
    for (Member member : view.getMembers()) {
      NodeId id = member.id();
      boolean isUsable = !unusableIds.contains(id);
      endpoints.put(
          id, new Endpoint(member.descriptor(), computeHexId(id), isUsable, new ArrayList<>()));
    }
    List<Integer> displacedIndexes = new ArrayList<>();
    for (int index = 0; index < view.getPartitionCount(); index++) {
      List<Endpoint> replicas = new ArrayList<>();
      for (NodeId id : view.getPlacement(index).replicas()) {
        replicas.add(Objects.requireNonNull(endpoints.get(id)));
      }
      if (replicas.get(0).isUsable()) {
        replicas.get(0).primaryRangeIndexes().add(index);
      } else {
        displacedIndexes.add(index);
      }
      ranges.add(
          new SlotRange(
              view.getFirstSlot(index),
              view.getFirstSlot(index + 1) - 1,
              replicas,
              view.getPlacement(index).fallbacks()));
    }
    displacedIndexes.forEach(this::assignLeastLoadedPrimary);
    for (SlotRange range : ranges) {
      range.replicas().sort(Comparator.comparing(replica -> !replica.isUsable()));
    }
    endpoints.values().forEach(endpoint -> Collections.sort(endpoint.primaryRangeIndexes()));
  }

  /** Creates the map of a proxy, which serves every slot. */
  SlotMap(NodeDescriptor self) {
    selfId = self.id();
    epoch = 0;
    unusableIds = Set.of();
    failedIds = Set.of();
    var endpoint = new Endpoint(self, computeHexId(selfId), true, List.of(0));
    endpoints.put(selfId, endpoint);
    ranges.add(new SlotRange(0, Slots.SLOT_COUNT - 1, List.of(endpoint), List.of()));
  }

  /** A node's partitions have few distinct second replicas, which would inherit all its clients. */
  private void assignLeastLoadedPrimary(int rangeIndex) {
    List<Endpoint> replicas = ranges.get(rangeIndex).replicas();
    replicas.sort(
        Comparator.comparing(this::isFailed)
            .thenComparingInt(
                replica ->
                    replica.isUsable() ? replica.primaryRangeIndexes().size() : Integer.MAX_VALUE));
    replicas.get(0).primaryRangeIndexes().add(rangeIndex);
  }

  /** Returns the 40 hexadecimal digits that stock clients expect as a node id. */
  static String computeHexId(NodeId id) {
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(id.name().getBytes(UTF_8));
      return HexFormat.of().formatHex(digest, 0, HEX_ID_BYTES);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK provides SHA-256", e);
    }
  }

  boolean matchesView(
      ClusterView view, Set<NodeId> currentUnusableIds, Set<NodeId> currentFailedIds) {
    return epoch == view.getEpoch()
        && unusableIds.equals(currentUnusableIds)
        && failedIds.equals(currentFailedIds);
  }

  private boolean isFailed(Endpoint endpoint) {
    return failedIds.contains(endpoint.node().id());
  }

  /** Clients drop their connections to such a node, so a slow one is online while it has ranges. */
  private boolean isReportedAsFailed(Endpoint endpoint) {
    return isFailed(endpoint) || (!endpoint.isUsable() && endpoint.primaryRangeIndexes().isEmpty());
  }

  /** Returns the number of slots of which at most one replica has failed. */
  int countSlotsWithQuorum() {
    return ranges.stream()
        .filter(range -> range.replicas().stream().filter(this::isFailed).count() <= 1)
        .mapToInt(range -> range.lastSlot() - range.firstSlot() + 1)
        .sum();
  }

  /** Returns the first replica of the partition other than this node. */
  NodeDescriptor getRedirectTarget(int partitionIndex) {
    return ranges.get(partitionIndex).replicas().stream()
        .map(Endpoint::node)
        .filter(node -> !node.id().equals(selfId))
        .findFirst()
        .orElseThrow();
  }

  ReplyWriter getSlotsReply() {
    if (slotsReply == null) {
      ReplyWriter reply = ReplyWriter.ofArray(ranges.stream().map(SlotMap::describeRange).toList());
      slotsReply = ReplyWriter.ofEncoded(output -> reply.writeTo(output, RespVersion.RESP2));
    }
    return slotsReply;
  }

  ReplyWriter getTableReply() {
    if (tableReply == null) {
      var table = new SlotTable(ranges.stream().map(this::createTableRange).toList());
      tableReply = ReplyWriter.ofBytes(table.encode());
    }
    return tableReply;
  }

  private SlotTable.Range createTableRange(SlotRange range) {
    return new SlotTable.Range(
        range.firstSlot(),
        range.lastSlot(),
        range.replicas().stream().map(SlotMap::toAddress).toList(),
        range.fallbacks().stream()
            .map(id -> toAddress(Objects.requireNonNull(endpoints.get(id))))
            .toList());
  }

  private static InetSocketAddress toAddress(Endpoint endpoint) {
    return InetSocketAddress.createUnresolved(endpoint.node().host(), endpoint.node().clientPort());
  }

  private static ReplyWriter describeRange(SlotRange range) {
    List<ReplyWriter> elements = describeBounds(range);
    for (Endpoint replica : range.replicas()) {
      elements.add(
          ReplyWriter.ofArray(
              ReplyWriter.ofText(replica.node().host()),
              ReplyWriter.ofInteger(replica.node().clientPort()),
              ReplyWriter.ofText(replica.hexId())));
    }
    return ReplyWriter.ofArray(elements);
  }

  private static List<ReplyWriter> describeBounds(SlotRange range) {
    return new ArrayList<>(
        List.of(ReplyWriter.ofInteger(range.firstSlot()), ReplyWriter.ofInteger(range.lastSlot())));
  }

  /** A Redis node has one role, so this form and {@code NODES} show every node as a primary. */
  ReplyWriter createShardsReply(boolean usesTls) {
    return (output, version) -> {
      RespWriter.writeArrayHeader(output, endpoints.size());
      endpoints
          .values()
          .forEach(endpoint -> describeShard(endpoint, usesTls).writeTo(output, version));
    };
  }

  private ReplyWriter describeShard(Endpoint endpoint, boolean usesTls) {
    List<ReplyWriter> bounds = new ArrayList<>();
    endpoint
        .primaryRangeIndexes()
        .forEach(index -> bounds.addAll(describeBounds(ranges.get(index))));
    ReplyWriter node =
        ReplyWriter.ofMap(
            new Field("id", endpoint.hexId()),
            new Field(usesTls ? "tls-port" : "port", endpoint.node().clientPort()),
            new Field("ip", endpoint.node().host()),
            new Field("endpoint", endpoint.node().host()),
            new Field("role", "master"),
            new Field("replication-offset", 0),
            new Field("health", isReportedAsFailed(endpoint) ? "failed" : "online"));
    return ReplyWriter.ofMap(
        new Field("slots", ReplyWriter.ofArray(bounds)),
        new Field("nodes", ReplyWriter.ofArray(node)));
  }

  ReplyWriter getNodesReply() {
    if (nodesReply == null) {
      var text = new StringBuilder();
      endpoints.values().forEach(endpoint -> text.append(formatNode(endpoint)));
      nodesReply = ReplyWriter.ofBytes(text.toString().getBytes(UTF_8));
    }
    return nodesReply;
  }

  private String formatNode(Endpoint endpoint) {
    NodeDescriptor node = endpoint.node();
    boolean isFailed = isReportedAsFailed(endpoint);
    boolean isSelf = node.id().equals(selfId);
    var line = new StringJoiner(" ", "", "\n");
    line.add(endpoint.hexId())
        .add(node.host() + ":" + node.clientPort() + "@" + HostPort.of(node).getPeerPort())
        .add(isSelf ? "myself,master" : isFailed ? "master,fail" : "master")
        .add("- 0 0 " + epoch + (isFailed(endpoint) && !isSelf ? " disconnected" : " connected"));
    for (int index : endpoint.primaryRangeIndexes()) {
      line.add(ranges.get(index).firstSlot() + "-" + ranges.get(index).lastSlot());
    }
    return line.toString();
  }
}
