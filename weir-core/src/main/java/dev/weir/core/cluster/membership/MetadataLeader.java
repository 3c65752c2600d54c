package dev.weir.core.cluster.membership;

import dev.weir.core.cluster.absence.AbsenceSupervisor;
import dev.weir.core.cluster.absence.ExclusionPlanner;
import dev.weir.core.cluster.absence.MemberPoll;
import dev.weir.core.cluster.metadata.MetadataLog;
import dev.weir.core.cluster.metadata.ViewStore;
import dev.weir.core.cluster.transfer.DepartureTracker;
import dev.weir.core.cluster.transfer.PlacementGoal;
import dev.weir.core.cluster.transfer.TransferMonitor;
import dev.weir.core.cluster.transfer.TransferPlanner;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.MemberList;
import dev.weir.core.ring.ViewCodec;
import dev.weir.core.ring.ViewEditor;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import io.microraft.RaftRole;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the view during one term of Raft leadership. Edits queue up while an update is being
 * committed; they are then applied to the committed view, with the planner's, as the next update.
 * Any failure to commit ends this object, and its successor starts from the log.
 */
final class MetadataLeader {
  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataLeader.class);
  private static final long SUPERVISION_INTERVAL_MS = 500;

  /** Every node persists every epoch, so a large cluster gets fewer and larger ones. */
  private static final int MIN_UPDATE_INTERVAL_MS = 10;

  private static final int MAX_UPDATE_INTERVAL_MS = 250;

  private record QueuedEdit(
      Function<ViewEditor, OperationResult> edit, CompletableFuture<OperationResult> result) {}

  private final NodeContext context;
  private final ViewStore views;
  private final MetadataLog log;
  private final int term;
  private final TransferMonitor monitor;
  private final TransferPlanner planner;
  private final DepartureTracker departures;
  private final VoterSelector voterSelector;
  private final UpgradeTracker upgrade;
  private final ExclusionPlanner exclusions;
  private final AbsenceSupervisor absences;
  private final List<QueuedEdit> queuedEdits = new ArrayList<>();
  private boolean ready;
  private boolean stopped;
  private boolean updating;
  private boolean solving;

  MetadataLeader(
      NodeContext context,
      ViewStore views,
      MetadataLog log,
      TransferMonitor monitor,
      MemberPoll poll) {
    this.context = context;
    this.views = views;
    this.log = log;
    this.term = log.getTerm();
    this.monitor = monitor;
    this.planner = new TransferPlanner(context, monitor);
    this.departures = new DepartureTracker(context.loop());

    this.upgrade = new UpgradeTracker(context);
    this.exclusions = new ExclusionPlanner(context.loop(), poll);
    this.voterSelector = new VoterSelector(context, log, exclusions::isFailing);
    this.absences = new AbsenceSupervisor(context, exclusions, this::getView);
  }

  void start() {
    continueAfter(
        log.confirmLeadership().thenCompose(unused -> proposeNewerView()),
        () -> {
          LOGGER.info(
              "leading the metadata log in term={} at epoch={}", term, getView().getEpoch());
          ready = true;
          commitNextUpdate();
          repeatRound(this::superviseTransfers);
          repeatRound(this::superviseAbsences);
          repeatRound(() -> voterSelector.runRound(getView()));
          if (!getView().getControl().protocol().isCurrent()) {
            repeatRound(() -> upgrade.collectReports(getView()));
          }
        });
  }

  /** The log of a new cluster is empty, and epoch 1 reaches it from the leader's own view. */
  private CompletableFuture<Boolean> proposeNewerView() {
    ClusterView committed = log.getCommittedView();
    ClusterView known = Objects.requireNonNull(views.getView());
    return committed != null && committed.getEpoch() >= known.getEpoch()
        ? CompletableFuture.completedFuture(true)
        : log.proposeUpdate(ViewCodec.encodeSnapshot(known));
  }

  void stop() {
    stopped = true;
    List<QueuedEdit> abandoned = List.copyOf(queuedEdits);
    queuedEdits.clear();
    abandoned.forEach(edit -> edit.result().completeExceptionally(createDeposedException()));
  }

  private static OperationException createDeposedException() {
    return new OperationException("this node no longer leads the metadata log");
  }

  boolean isLeading(@Nullable MetadataLog currentLog) {
    return !stopped
        && log.equals(currentLog)
        && log.getRole() == RaftRole.LEADER
        && log.getTerm() == term;
  }

  boolean isReady() {
    return ready && !stopped;
  }

  /** Returns the committed view. Valid once {@link #isReady}. */
  ClusterView getView() {
    return Objects.requireNonNull(log.getCommittedView());
  }

  TransferPlanner getPlanner() {
    return planner;
  }

  /**
   * Runs {@code edit} as part of the next update, and completes once that is committed. An edit
   * that throws {@link ClusterOperationException} must not have changed the editor.
   */
  CompletableFuture<OperationResult> submitEdit(Function<ViewEditor, OperationResult> edit) {
    if (stopped) {
      return CompletableFuture.failedFuture(createDeposedException());
    }
    var result = new CompletableFuture<OperationResult>();
    queuedEdits.add(new QueuedEdit(edit, result));
    context.loop().execute(this::commitNextUpdate);
    return result;
  }

  CompletableFuture<OperationResult> changeInSyncReplicas(
      MetadataCommand.ChangeInSyncReplicas command) {
    return submitEdit(
        editor -> {
          exclusions.applyChanges(
              editor, command.replica(), command.changes(), voterSelector.hasSpareVoter());
          return OperationResult.of(true, "updated the in-sync replicas");
        });
  }

  private void commitNextUpdate() {
    if (updating || stopped) {
      return;
    }
    var editor = new ViewEditor(getView());
    Map<CompletableFuture<OperationResult>, OperationResult> outcomes = runQueuedEdits(editor);
    editor.setVoters(voterSelector.getVoters());
    planner.planTransfers(editor);
    exclusions.planExclusions(editor);
    departures.advanceDepartures(editor);
    upgrade.advanceUpgrade(editor);
    solveIfNeeded(editor.getMemberList());
    ClusterView next = editor.buildView();
    boolean changed = next.getEpoch() > editor.getBase().getEpoch();
    if (!changed && outcomes.isEmpty()) {
      return;
    }
    updating = true;
    // Even an answer that changes nothing is given only by a confirmed leader.
    CompletableFuture<Boolean> commit =
        changed
            ? log.proposeUpdate(ViewCodec.encodeDelta(editor.getBase(), next))
            : log.confirmLeadership();
    Futures.handleOutcome(
        context.loop(),
        commit,
        applied -> finishUpdate(applied, next, outcomes),
        failure -> finishUpdate(false, next, outcomes));
  }

  private Map<CompletableFuture<OperationResult>, OperationResult> runQueuedEdits(
      ViewEditor editor) {
    Map<CompletableFuture<OperationResult>, OperationResult> outcomes = new LinkedHashMap<>();
    List<QueuedEdit> edits = List.copyOf(queuedEdits);
    queuedEdits.clear();
    for (QueuedEdit queued : edits) {
      try {
        outcomes.put(queued.result(), queued.edit().apply(editor));
      } catch (OperationException e) {
        queued.result().completeExceptionally(e);
      }
    }
    return outcomes;
  }

  private void finishUpdate(
      boolean applied,
      ClusterView next,
      Map<CompletableFuture<OperationResult>, OperationResult> outcomes) {
    if (!applied) {
      stop();
      outcomes.keySet().forEach(result -> result.completeExceptionally(createDeposedException()));
      return;
    }
    outcomes.forEach((result, outcome) -> result.complete(outcome.withEpoch(next.getEpoch())));
    int intervalMs =
        Math.max(
            MIN_UPDATE_INTERVAL_MS, Math.min(MAX_UPDATE_INTERVAL_MS, next.getMembers().size() / 2));
    context
        .loop()
        .scheduleMillis(
            intervalMs,
            () -> {
              updating = false;
              commitNextUpdate();
            });
  }

  /**
   * A membership command brings its own goal, so this runs once a term and after an address change.
   */
  private void solveIfNeeded(MemberList memberList) {
    if (solving || planner.hasGoalFor(memberList)) {
      return;
    }
    solving = true;
    continueAfter(
        PlacementGoal.solve(context.loop(), memberList, getView())
            .thenCompose(goal -> submitEdit(editor -> adoptGoal(goal, editor))),
        () -> solving = false);
  }

  private OperationResult adoptGoal(PlacementGoal goal, ViewEditor editor) {
    if (goal.isValidFor(editor.getMemberList()) && !planner.hasGoalFor(editor.getMemberList())) {
      planner.setGoal(goal, editor);
    }
    return OperationResult.of(false, "computed the placement goal");
  }

  private CompletableFuture<?> superviseTransfers() {
    Set<NodeId> nodes = planner.listWatchedNodes(getView());
    nodes.addAll(departures.listWatchedNodes(getView()));
    return monitor
        .collectReports(nodes)
        .thenAccept(
            reports -> {
              planner.recordReports(nodes, reports);
              departures.recordReports(getView(), reports);
            });
  }

  private CompletableFuture<?> superviseAbsences() {
    return absences
        .runRound()
        .thenCompose(
            change ->
                change.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : submitEdit(
                        editor -> {
                          change.applyTo(editor, planner);
                          return OperationResult.of(true, "recorded the absent members");
                        }));
  }

  private void repeatRound(Supplier<CompletableFuture<?>> round) {
    if (!stopped) {
      continueAfter(
          round.get(),
          () -> {
            commitNextUpdate();
            context.loop().scheduleMillis(SUPERVISION_INTERVAL_MS, () -> repeatRound(round));
          });
    }
  }

  private void continueAfter(CompletableFuture<?> step, Runnable continuation) {
    Futures.handleOutcome(
        context.loop(),
        step,
        unused -> continuation.run(),
        failure -> {
          LOGGER.info("stopped leading in term={}: {}", term, failure.getMessage());
          stop();
        });
  }
}
