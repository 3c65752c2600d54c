package dev.weir.core.cluster.membership;

import dev.weir.core.cluster.metadata.ViewStore;
import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.MessageType;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.ViewCodec;
import dev.weir.core.runtime.Futures;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Spreads views. A node announces each new epoch to its overlay neighbours, and a node that is
 * behind pulls the deltas from one announcer, so that each node downloads a change once.
 *
 * <p>The neighbours are those of the {@link Overlay}. One announcement a second repairs what the
 * others lose.
 */
final class ViewGossip {
  private static final Logger LOGGER = LoggerFactory.getLogger(ViewGossip.class);
  private static final long ANNOUNCE_INTERVAL_MS = 1_000;
  private static final long PULL_TIMEOUT_MS = 2_000;

  /** After this long a pull no longer holds back one from another node. */
  private static final long PULL_HEDGE_MS = 200;

  private static final long MISMATCH_INTERVAL_MS = 100;

  private static final Codec<Long> EPOCH_CODEC =
      Codec.of((epoch, output) -> Wire.writeVarLong(output, epoch), Wire::readVarLong);
  private static final MessageType<Long> ANNOUNCE =
      new MessageType<>(20, TrafficClass.CONTROL, MessageSafety.DISPLACED_CONTROL, EPOCH_CODEC);
  private static final RpcMethod<Long, List<byte[]>> PULL =
      new RpcMethod<>(
          21,
          "pull ring",
          TrafficClass.CONTROL,
          MessageSafety.DISPLACED_CONTROL,
          MessageSafety.DISPLACED_CONTROL,
          EPOCH_CODEC,
          ViewStore.UPDATES_CODEC);

  private final NodeContext context;
  private final ViewStore views;
  private final AddressGuard addressGuard;

  /** The epochs of nodes that are ahead and have not been pulled from yet. */
  private final Map<NodeId, Long> announcedEpochs = new LinkedHashMap<>();

  private final Set<NodeId> recentMismatchPeers = new HashSet<>();
  private long pullCount;
  private boolean newestPullIsExclusive;
  private long lastAnnouncedEpoch;
  private int announceRound;
  private boolean heardFromCluster;
  private long firstNewerEpoch;

  ViewGossip(NodeContext context, ViewStore views, AddressGuard addressGuard) {
    this.addressGuard = addressGuard;
    this.context = context;
    this.views = views;
    context.messenger().register(ANNOUNCE, this::onEpochAnnounced);
    context
        .rpc()
        .register(
            PULL,
            (sender, epoch) -> CompletableFuture.completedFuture(views.getUpdatesSince(epoch)));
    context.messenger().addPeerIdentifiedListener(peer -> announceIfKnown(peer.id()));
  }

  void start() {
    views.addListener(this::announceNewEpoch);
    announceNewEpoch();
    context.loop().scheduleRepeating(ANNOUNCE_INTERVAL_MS, this::announceToNextNode);
  }

  /** Returns whether any member of this node's cluster has announced an epoch to this process. */
  boolean hasHeardFromCluster() {
    return heardFromCluster;
  }

  boolean isReplayingViews() {
    return !heardFromCluster || views.getEpoch() < firstNewerEpoch;
  }

  /** Whichever of the two nodes is behind pulls: a node that is ahead answers an announcement. */
  void onEpochMismatch(NodeId peer) {
    if (recentMismatchPeers.add(peer)) {
      announceEpoch(peer);
      context.loop().scheduleMillis(MISMATCH_INTERVAL_MS, () -> recentMismatchPeers.remove(peer));
    }
  }

  void onEpochAnnounced(NodeId sender, long epoch) {
    heardFromCluster |= epoch > 0 && !sender.equals(context.selfId());
    if (epoch > views.getEpoch()) {
      firstNewerEpoch = firstNewerEpoch == 0 ? epoch : firstNewerEpoch;
      announcedEpochs.put(sender, epoch);
      pullIfBehind();
    } else if (epoch < views.getEpoch()) {
      announceIfKnown(sender);
    }
  }

  private void announceIfKnown(NodeId node) {
    ClusterView view = views.getView();
    if (view != null
        && (view.getMember(node) != null
            || view.isBanned(node)
            || view.getControl().displacedProcesses().contains(node))) {
      announceEpoch(node);
    }
  }

  private void announceEpoch(NodeId node) {
    context.messenger().send(node, ANNOUNCE, views.getEpoch());
  }

  private void announceNewEpoch() {
    ClusterView view = views.getView();
    if (view != null && view.getEpoch() > lastAnnouncedEpoch) {
      lastAnnouncedEpoch = view.getEpoch();
      listNeighbours(view).forEach(this::announceEpoch);
    }
  }

  private void announceToNextNode() {
    ClusterView view = views.getView();
    if (view != null) {
      Set<NodeId> nodes = listNeighbours(view);
      nodes.addAll(view.getPeers(context.selfId()));
      nodes.stream()
          .skip(Math.floorMod(announceRound++, nodes.size()))
          .findFirst()
          .ifPresent(this::announceEpoch);
    }
  }

  private Set<NodeId> listNeighbours(ClusterView view) {
    return Overlay.listNeighbours(view.getMemberList(), context.selfId());
  }

  private void pullIfBehind() {
    announcedEpochs.values().removeIf(epoch -> epoch <= views.getEpoch());
    if (newestPullIsExclusive || announcedEpochs.isEmpty()) {
      return;
    }
    NodeId source =
        Collections.max(announcedEpochs.entrySet(), Map.Entry.comparingByValue()).getKey();
    announcedEpochs.remove(source);
    var pull = context.rpc().call(source, PULL, views.getEpoch(), PULL_TIMEOUT_MS);
    long pullNumber = ++pullCount;
    newestPullIsExclusive = true;
    Runnable release =
        () -> {
          if (pullNumber == pullCount) {
            newestPullIsExclusive = false;
            pullIfBehind();
          }
        };
    context.loop().scheduleMillis(PULL_HEDGE_MS, release);
    Futures.handleOutcome(
        context.loop(),
        pull,
        updates -> {
          applyUpdates(source, updates);
          release.run();
        },
        failure -> release.run());
  }

  private void applyUpdates(NodeId source, List<byte[]> updates) {
    if (views.getView() == null && !updates.isEmpty()) {
      ClusterView first = ViewCodec.applyUpdate(null, updates.get(0));
      if (first == null || !JoinStatus.of(first, context.self()).allowsJoining(views.isAppointed)) {
        return;
      }
      LOGGER.info("joined the cluster of node {} at epoch={}", source, first.getEpoch());
    }
    if (!addressGuard.isUnrecorded(source) || !displacesThisProcess(updates)) {
      views.applyUpdates(updates);
    }
  }

  /** Such a view from an unrecorded process may be that of a cluster on copied directories. */
  private boolean displacesThisProcess(List<byte[]> updates) {
    ClusterView view = views.getView();
    if (view == null || JoinStatus.of(view, context.self()) != JoinStatus.MEMBER) {
      return false;
    }
    for (byte[] update : updates) {
      view = Objects.requireNonNullElse(ViewCodec.applyUpdate(view, update), view);
    }
    return JoinStatus.of(view, context.self()) != JoinStatus.MEMBER;
  }
}
