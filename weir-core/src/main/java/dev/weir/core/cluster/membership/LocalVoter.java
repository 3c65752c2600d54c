package dev.weir.core.cluster.membership;

import dev.weir.core.cluster.metadata.LeaderTracker;
import dev.weir.core.cluster.metadata.MetadataLog;
import dev.weir.core.cluster.metadata.RaftStorage;
import dev.weir.core.cluster.metadata.RecoveryFences;
import dev.weir.core.cluster.metadata.RecoveryNumbers;
import dev.weir.core.cluster.metadata.ViewStore;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Voter;
import dev.weir.core.runtime.Futures;
import io.microraft.RaftRole;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the metadata log on this node for as long as the view lists it as a voter. */
final class LocalVoter {
  private static final Logger LOGGER = LoggerFactory.getLogger(LocalVoter.class);
  private static final long RECOVERY_RETRY_MS = 200;

  /**
   * @param role null while the node does not take part in the log
   * @param hasRecentLeader see {@link LeaderTracker#hasRecentLeader}
   * @param appointed see {@link SuccessorAdmission}
   */
  record Status(
      @Nullable RaftRole role, long durableEpoch, boolean hasRecentLeader, boolean appointed) {}

  static final RpcMethod<Boolean, Status> GET_STATUS =
      RpcMethod.ofJson(
          27,
          "get voter status",
          TrafficClass.CONTROL,
          MessageSafety.CONTROL,
          MessageSafety.CONTROL,
          Boolean.class,
          Status.class);

  private final NodeContext context;
  private final ViewStore views;
  private final RaftStorage storage;
  private final RecoveryFences fences;
  private final RecoveryNumbers numbers;
  private final VoterRecovery recovery;
  private LeaderTracker leaders;
  private @Nullable MetadataLog log;
  private boolean recovering;

  LocalVoter(NodeContext context, ViewStore views) {
    this.context = context;
    this.views = views;
    this.storage = new RaftStorage(context);
    this.leaders = new LeaderTracker(context.loop());
    this.fences = new RecoveryFences(context.blobs());
    this.numbers = new RecoveryNumbers(context);
    this.recovery = new VoterRecovery(context, storage, fences, numbers, views);
    context.stamps().addSuspensionListener(this::restartRecovery);
    context
        .messenger()
        .register(
            MetadataLog.RAFT_MESSAGE,
            (sender, envelope) -> {
              if (log != null) {
                log.receive(sender, envelope);
              }
            });
    context
        .rpc()
        .register(
            GET_STATUS,
            (sender, unused) ->
                CompletableFuture.completedFuture(
                    new Status(
                        log == null ? null : log.getRole(),
                        views.getDurableEpoch(),
                        log != null && leaders.hasRecentLeader(),
                        views.isAppointed)));
  }

  /** Returns null unless this node takes part in the log. */
  @Nullable MetadataLog getLog() {
    return log;
  }

  /** Starts or stops the log to match the view. Called on every view change and periodically. */
  void followView() {
    leaders.recordLeader(log == null ? null : log.getLeader());
    Voter self = findSelf();
    if (log != null && (!log.getSelf().equals(self) || log.isTerminated())) {
      LOGGER.info("left the metadata log");
      log.stop();
      log = null;
    }
    // The durable view comes first, so that a log on disk always has its cluster id beside it.
    ClusterView view = views.getView();
    if (log != null || recovering || self == null || view == null || views.getDurableEpoch() == 0) {
      return;
    }
    recovering = true;
    Futures.handleOutcome(
        context.loop(),
        recovery.tryRecover(self, view.getControl().voters()),
        recovered -> finishRecovery(self, recovered),
        context.loop()::fail);
  }

  /** A memory snapshot lacks the votes and entries that followed it, as an old disk does. */
  private void restartRecovery() {
    if (log != null) {
      LOGGER.warn("left the metadata log after a suspension; recovering from the other voters");
      log.stop();
      log = null;
      Futures.detachFuture(context.loop(), numbers.forgetRecovery());
    }
  }

  private void finishRecovery(Voter self, boolean recovered) {
    if (recovered && self.equals(findSelf())) {
      LOGGER.info("joined the metadata log");
      leaders = new LeaderTracker(context.loop());
      log = new MetadataLog(context, views, storage, fences, numbers, self);
      recovering = false;
    } else {
      context
          .loop()
          .scheduleMillis(
              RECOVERY_RETRY_MS,
              () -> {
                recovering = false;
                followView();
              });
    }
  }

  private @Nullable Voter findSelf() {
    ClusterView view = views.getView();
    return view == null
        ? null
        : view.getControl().voters().stream()
            .filter(voter -> voter.node().equals(context.selfId()))
            .findAny()
            .orElse(null);
  }
}
