package dev.weir.core.replication;

import dev.weir.core.net.NodeId;
import dev.weir.core.net.Rpc;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.replication.DeliveryRecords.Knowledge;
import dev.weir.core.replication.DeliveryRecords.Period;
import dev.weir.core.replication.pull.RepairContext;
import dev.weir.core.replication.pull.SourceClassifier;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.request.replica.ReplicaProtocol.SequenceReply;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.LateMarkers;
import dev.weir.core.version.LateMarkers.Source;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Asks a partition's holders whether the markers with which the source of one batch would remove
 * some versions of this copy were never acknowledged.
 *
 * <p>Invariant: {@link Source#ONLY_HOLDER} needs a caught-up quorum without the source, no answer
 * with such a marker, and evidence about each other holder at the marker's stamp. That is its
 * answer from a disk that has lost nothing since, or one of its {@link DeliveryRecords}. Neither
 * counts if the holder lacked a log position that it had reported to the source or to another
 * holder.
 *
 * <p>A holder that does not answer is not asked again, so it delays the batch by one timeout. The
 * batch fails if the source does not answer.
 *
 * <p>Thread ownership: the event loop.
 */
final class HolderCheck implements SourceClassifier {
  private static final long TIMEOUT_MS = 1_000;

  private final Rpc rpc;
  private final Placement placement;

  /** With this node, and without the source. */
  private final List<NodeId> holders;

  private final List<NodeId> responsiveHolders;

  /**
   * With the source's. It precedes every read of a state, which then reflects the writes that it
   * covers.
   */
  private final CompletableFuture<Map<NodeId, Knowledge>> knowledge;

  /** Includes the source's round trip, since a slow link of this node delays every answer. */
  private long holderTimeoutMs = TIMEOUT_MS;

  HolderCheck(RepairContext context, int partitionIndex, NodeId sourceId) {
    rpc = context.node().rpc();
    NodeId selfId = context.node().selfId();
    placement = context.getPlacement(partitionIndex);
    ClusterView view = Objects.requireNonNull(context.topology().getView());

    holders =
        view.getHolders().getListedNodes(placement).stream()
            .filter(it -> !it.equals(sourceId))
            .toList();
    responsiveHolders = new ArrayList<>(holders);
    responsiveHolders.removeIf(
        it -> view.isBanned(it) || !(it.equals(selfId) || context.isPeerUsable().test(it)));
    knowledge = fetchKnowledge(context.loop(), partitionIndex, sourceId);
  }

  private CompletableFuture<Map<NodeId, Knowledge>> fetchKnowledge(
      EventLoop loop, int partitionIndex, NodeId sourceId) {
    long startNanos = loop.getNanos();
    return rpc.call(sourceId, DeliveryRecords.GET_KNOWLEDGE, partitionIndex, SOURCE_TIMEOUT_MS)
        .thenCompose(
            ofSource -> {
              holderTimeoutMs += TimeUnit.NANOSECONDS.toMillis(loop.getNanos() - startNanos);
              return callHolders(responsiveHolders, DeliveryRecords.GET_KNOWLEDGE, partitionIndex)
                  .thenApply(
                      ofHolders -> {
                        Map<NodeId, Knowledge> all = new TreeMap<>(ofHolders);
                        all.put(sourceId, ofSource);
                        return all;
                      });
            });
  }

  @Override
  public CompletableFuture<Evidence> classifySource(
      Key key, KeyState copy, KeyState remote, List<Version> versions) {
    // Only the epoch of a reply is used, which shows that the replica is caught up.
    var probe = new KeyEntry(key, KeyState.ofWrite(versions.get(0), VersionVector.EMPTY));
    return knowledge.thenCompose(
        known ->
            callHolders(placement.listQuorumMembers(), ReplicaProtocol.CHECK_SEQUENCE, probe)
                .thenCompose(
                    replies ->
                        callHolders(holders, ReplicaProtocol.READ_METADATA, key)
                            .thenApply(
                                states ->
                                    new Answers(known, replies, states)
                                        .computeEvidence(copy, remote, versions))));
  }

  private <Q, R> CompletableFuture<Map<NodeId, R>> callHolders(
      List<NodeId> nodes, RpcMethod<Q, R> method, Q request) {
    List<NodeId> called = nodes.stream().filter(responsiveHolders::contains).toList();
    return rpc.callAll(called, method, request, holderTimeoutMs)
        .thenApply(
            replies -> {
              responsiveHolders.removeIf(it -> called.contains(it) && !replies.containsKey(it));
              return replies;
            });
  }

  /** The answers about one key. Each node in {@code states} is also in {@code known}. */
  private final class Answers {
    private final Map<NodeId, Knowledge> known;
    private final Map<NodeId, SequenceReply> replies;
    private final Map<NodeId, KeyState> states;

    Answers(
        Map<NodeId, Knowledge> known,
        Map<NodeId, SequenceReply> replies,
        Map<NodeId, KeyState> states) {
      this.known = known;
      this.replies = replies;
      this.states = states;
    }

    Evidence computeEvidence(KeyState copy, KeyState remote, List<Version> versions) {
      // One preserved copy reaches all replicas, so a removal would only hide the version a while.
      if (states.values().stream()
          .anyMatch(
              state ->
                  versions.stream()
                      .allMatch(it -> LateMarkers.hasPreservedCopy(state, it, it.timestampMs())))) {
        return new Evidence(Long.MAX_VALUE, Source.ONLY_HOLDER);
      }
      List<NodeId> witnesses =
          states.keySet().stream()
              .filter(
                  node ->
                      versions.stream()
                          .noneMatch(it -> LateMarkers.removesVersion(copy, it, getState(node))))
              .toList();
      boolean isOnlyHolder =
          witnesses.size() == states.size()
              && hasCaughtUpQuorum()
              && versions.stream()
                  .flatMapToLong(it -> LateMarkers.streamCoveringStampsMs(remote, it))
                  .allMatch(stampMs -> holders.stream().allMatch(it -> hasEvidence(it, stampMs)));
      // A moved marker without its version shows that a context has replaced the version.
      long completeMs =
          witnesses.stream()
              .filter(
                  node ->
                      versions.stream()
                          .noneMatch(it -> LateMarkers.hasMovedMarker(getState(node), it)))
              .mapToLong(it -> getKnowledge(it).completeMs())
              .max()
              .orElse(0);
      return new Evidence(completeMs, isOnlyHolder ? Source.ONLY_HOLDER : Source.ANY_HOLDER);
    }

    private boolean hasCaughtUpQuorum() {
      return placement.isQuorum(
          replies.entrySet().stream()
              .filter(it -> states.containsKey(it.getKey()))
              .filter(it -> it.getValue().epoch() == placement.epoch())
              .filter(it -> !it.getValue().needsAllReplicas())
              .mapToInt(it -> placement.getOwnerBit(it.getKey()))
              .sum());
    }

    /** Returns whether the states reflect what {@code holder} acknowledged at {@code stampMs}. */
    private boolean hasEvidence(NodeId holder, long stampMs) {
      return states.keySet().stream()
          .map(this::getKnowledge)
          .flatMap(it -> Stream.concat(Stream.of(it.intactPeriod()), it.periods().stream()))
          .anyMatch(
              it ->
                  it.holder().equals(holder) && it.containsStamp(stampMs) && !followsRollback(it));
    }

    private boolean followsRollback(Period period) {
      return known.values().stream()
          .flatMap(it -> it.positions().stream())
          .anyMatch(period::skipsPosition);
    }

    private KeyState getState(NodeId node) {
      return Objects.requireNonNull(states.get(node));
    }

    private Knowledge getKnowledge(NodeId node) {
      return Objects.requireNonNull(known.get(node));
    }
  }
}
