package dev.weir.core.cluster.absence;

import dev.weir.core.cluster.transfer.PlacementGoal;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Absence;
import dev.weir.core.ring.Absence.Obstacle;
import dev.weir.core.ring.Absence.Phase;
import dev.weir.core.ring.AbsenceState;
import dev.weir.core.ring.AutomaticAction;
import dev.weir.core.ring.AutomaticAction.Kind;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Holders;
import dev.weir.core.ring.Member;
import dev.weir.core.ring.MemberList;
import dev.weir.core.ring.MemberState;
import dev.weir.core.ring.Transfer;
import dev.weir.core.ring.ViewEditor;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides, on the metadata leader, when an absent member's copies are restored on other nodes and
 * when it is readmitted. A new leader continues from the view. See journal/re-replication.md.
 *
 * <p>Invariant: it only moves members between {@code ACTIVE} and {@code ABSENT}. That starts
 * ordinary transfers and bans nobody, so a wrong decision loses no write.
 *
 * <p>Thread ownership: the event loop.
 */
public final class AbsenceSupervisor {

  private static final Logger LOGGER = LoggerFactory.getLogger(AbsenceSupervisor.class);

  /** Longer than the restart of a process, which therefore changes no view. */
  private static final long MAX_PRESENCE_PERIOD_MS = 10_000;

  private static final long POLL_DELAY_MS_PER_MEMBER = 4;

  private final NodeContext context;
  private final MemberPoll poll;
  private final Supplier<ClusterView> committedView;
  private final long timeoutMs;
  private final long presencePeriodMs;
  private final PresenceTracker presence;

  private @Nullable Long lastOutageMs;
  private @Nullable Long lastOverfillMs;

  public AbsenceSupervisor(
      NodeContext context, MemberPoll poll, Supplier<ClusterView> committedView) {

    this.context = context;
    this.poll = poll;

    this.committedView = committedView;
    this.timeoutMs = context.settings().get(Absence.TIMEOUT_MS).orElse(Long.MAX_VALUE);
    this.presencePeriodMs = Math.min(MAX_PRESENCE_PERIOD_MS, timeoutMs / 4);
    this.presence = new PresenceTracker(presencePeriodMs);
  }

  /** The caller commits or discards the result before it starts the next round. */
  public CompletableFuture<AbsenceChange> runRound() {
    int memberCount = committedView.get().getMembers().size();
    return context
        .loop()
        .delayMillis(presencePeriodMs / 10 + POLL_DELAY_MS_PER_MEMBER * memberCount)
        .thenCompose(elapsed -> poll.pollMembers(committedView.get()))
        .thenCompose(result -> new Round(committedView.get(), result).planChange());
  }

  /** The decisions that follow one poll. */
  private final class Round {
    private final long nowMs = context.stamps().getMillis();
    private final ClusterView view;

    private final Map<NodeId, MemberReport> reports;
    private final List<Absence> absences;
    private final Set<NodeId> absentNodes;
    private final @Nullable Obstacle outage;
    private final List<Transfer> overfillingTransfers;

    /** Why no further transfer restores a copy. */
    private final @Nullable Obstacle suspension;

    Round(ClusterView view, MemberPoll.Result result) {
      this.view = view;
      reports = result.reports();
      absences =
          presence.updateAbsences(view, result, nowMs).stream().map(this::updateDegraded).toList();
      absentNodes = absences.stream().map(Absence::node).collect(Collectors.toSet());
      outage = detectOutage();
      overfillingTransfers = SpaceCheck.listOverfillingTransfers(view, reports);
      if (!overfillingTransfers.isEmpty()) {
        lastOverfillMs = nowMs;
      }
      // An abort frees the target's space, so an immediate retry would fill it again.
      suspension =
          outage == null && lastOverfillMs != null && nowMs - lastOverfillMs < timeoutMs
              ? Obstacle.NO_SPACE
              : outage;
    }

    /** The first nodes of a returning zone must not receive the data of the rest. */
    private @Nullable Obstacle detectOutage() {
      Optional<Obstacle> current = findOutage(absences);
      if (current.isPresent() || (lastOutageMs == null && hasRecordedOutage())) {
        lastOutageMs = nowMs;
      }
      return current.orElse(
          lastOutageMs != null && nowMs - lastOutageMs < timeoutMs ? Obstacle.RECENT_OUTAGE : null);
    }

    private boolean hasRecordedOutage() {
      List<Absence> recorded = view.getControl().absence().absences();
      return recorded.stream().anyMatch(absence -> absence.obstacle() == Obstacle.RECENT_OUTAGE)
          || findOutage(recorded).isPresent();
    }

    /** A degraded member still serves its copies, so it counts only once they are due. */
    private Optional<Obstacle> findOutage(List<Absence> candidates) {
      return OutageRule.findOutage(
          view.getMemberList(),
          candidates.stream()
              .filter(it -> !it.degraded() || it.phase() != Phase.WAITING || isDue(it))
              .map(Absence::node)
              .collect(Collectors.toSet()));
    }

    /** The flag outlasts the impairment, until the absence ends or the member stops working. */
    private Absence updateDegraded(Absence absence) {
      MemberReport report = reports.get(absence.node());
      return absence.withDegraded(
          report != null && report.working() && (report.degraded() || absence.degraded()));
    }

    /** The view keeps a banned member's absence until the first round after the ban. */
    private boolean hasNewlyBannedPartner(Absence absence) {
      return absence.withdrawn()
          && view.getControl().absence().absences().stream()
              .map(Absence::node)
              .filter(
                  node ->
                      view.isBanned(node) && !view.getHolders().areOnOneHost(absence.node(), node))
              .anyMatch(node -> view.getHolders().findRelatedNodes(absence.node()).contains(node));
    }

    CompletableFuture<AbsenceChange> planChange() {
      MemberList current = view.getMemberList();
      MemberList readmitted =
          changeStates(MemberState.ABSENT, MemberState.ACTIVE, node -> !absentNodes.contains(node));
      if (!readmitted.equals(current)) {
        return solveGoal(readmitted).thenApply(goal -> createChange(readmitted, goal, null));
      }
      Set<NodeId> dueNodes =
          absences.stream().filter(this::isDue).map(Absence::node).collect(Collectors.toSet());
      MemberList reduced = changeStates(MemberState.ACTIVE, MemberState.ABSENT, dueNodes::contains);
      if (reduced.equals(current) || outage != null) {
        return CompletableFuture.completedFuture(createChange(current, null, outage));
      }
      if (!OutageRule.keepsEnoughHosts(current, reduced)) {
        return CompletableFuture.completedFuture(
            createChange(current, null, Obstacle.TOO_FEW_HOSTS));
      }
      return solveGoal(reduced)
          .thenApply(
              goal ->
                  SpaceCheck.hasSpace(view, goal, reports)
                      ? createChange(reduced, goal, null)
                      : createChange(current, null, Obstacle.NO_SPACE));
    }

    private boolean isDue(Absence absence) {
      return isUpgradeFinished()
          && nowMs - absence.sinceMs() >= timeoutMs
          && presence.hasFailed(absence.node());
    }

    /** Until then, a silent member may run the previous release, and accept writes. */
    private boolean isUpgradeFinished() {
      return view.getControl().protocol().isCurrent();
    }

    /** Returns the member list of the view itself if no member is selected. */
    private MemberList changeStates(
        MemberState from, MemberState to, Predicate<NodeId> isSelected) {
      MemberList memberList = view.getMemberList();
      for (Member member : memberList.getMembers(from)) {
        if (isSelected.test(member.id())) {
          memberList = memberList.withMember(new Member(member.descriptor(), to));
        }
      }
      return memberList;
    }

    private CompletableFuture<PlacementGoal> solveGoal(MemberList memberList) {
      var editor = new ViewEditor(view);
      AbsenceChange.setMembers(editor, memberList);
      return PlacementGoal.solve(context.loop(), memberList, editor.buildView());
    }

    /** {@code obstacle} is why the members that are due stay active in {@code memberList}. */
    private AbsenceChange createChange(
        MemberList memberList, @Nullable PlacementGoal goal, @Nullable Obstacle obstacle) {
      List<Absence> updated = new ArrayList<>();
      List<AutomaticAction> actions = new ArrayList<>(view.getControl().absence().actions());
      for (Member member : view.getMemberList().getMembers(MemberState.ABSENT)) {
        if (memberList.hasState(member.id(), MemberState.ACTIVE)) {
          actions.add(createAction(member.id(), Kind.NODE_READMITTED));
        }
      }
      for (Absence absence : absences) {
        Absence next = advanceWithdrawal(advanceAbsence(absence, memberList, obstacle));
        updated.add(next);
        if (next.phase() != absence.phase()) {
          actions.add(createAction(next.node(), getActionKind(next.phase())));
        }
      }
      boolean isPurgeHeld =
          !updated.isEmpty() && reports.values().stream().anyMatch(MemberReport::restoring);
      return new AbsenceChange(
          view,
          memberList,
          goal,
          new AbsenceState(
              updated,
              actions,
              isPurgeHeld,
              ReleaseProof.hasUnboundedHints(view, reports),
              ReleaseProof.hasSameHostCopies(view, reports)),
          ReleaseProof.listReleasablePlacements(view, reports),
          overfillingTransfers);
    }

    private Absence advanceWithdrawal(Absence absence) {
      boolean isWithdrawn = shouldWithdraw(absence);
      return (hasNewlyBannedPartner(absence) ? absence.withAcceptedLoss() : absence)
          .withWithdrawal(
              isWithdrawn,
              isWithdrawn && isReplicated(absence),
              absence.unconfirmed()
                  || hasNewlyBannedPartner(absence)
                  || reports.values().stream()
                      .anyMatch(it -> it.holders().unconfirmedNodes().contains(absence.node())));
    }

    /** The result outlasts the second release, which follows the restoration. */
    private boolean isReplicated(Absence absence) {
      NodeId node = absence.node();
      Holders holders = view.getHolders();
      return absence.withdrawn()
          && holders.findListingPlacements(node).stream()
              .allMatch(
                  placement ->
                      holders.isWithdrawn(placement, node)
                          && (absence.replicated()
                              || !placement.formerHolders().nodes().contains(node)));
    }

    /** The nodes of a large outage may be cut off together, so none of them could be released. */
    private boolean shouldWithdraw(Absence absence) {
      MemberReport report = reports.get(absence.node());
      return (report == null || !report.working())
          && (absence.withdrawn()
              || (view.getHolders().areBounded()
                  && isUpgradeFinished()
                  && (outage == null || outage == Obstacle.RECENT_OUTAGE)));
    }

    /** A leaving member gives up its partitions on the operator's command, whatever the outage. */
    private Absence advanceAbsence(
        Absence absence, MemberList memberList, @Nullable Obstacle obstacle) {
      NodeId node = absence.node();
      if (memberList.hasState(node, MemberState.ACTIVE)) {
        return obstacle != null && isDue(absence) ? absence.withObstacle(obstacle) : absence;
      }
      if (view.getFences().fencedNodes().contains(node)) {
        return absence;
      }
      if (absence.phase() == Phase.RESTORED
          && memberList.hasState(node, MemberState.ABSENT)
          && view.getHolders().findListingPlacements(node).isEmpty()) {
        return absence.withFence(
            reports.values().stream().mapToLong(MemberReport::watermarkMs).max().orElse(0));
      }
      if (absence.phase() == Phase.WAITING && !isDue(absence)) {
        return absence;
      }
      if (view.getOwnedPartitions(node).isEmpty()) {
        return absence.withPhase(Phase.RESTORED);
      }
      return suspension != null && memberList.hasState(node, MemberState.ABSENT)
          ? absence.withObstacle(suspension)
          : absence.withPhase(Phase.RESTORING);
    }
  }

  private static Kind getActionKind(Phase phase) {
    return switch (phase) {
      case SUSPENDED -> Kind.RESTORATION_SUSPENDED;
      case RESTORING -> Kind.RESTORATION_STARTED;
      case RESTORED -> Kind.RESTORATION_FINISHED;
      case FENCED -> Kind.NODE_FENCED;
      case WAITING -> throw new IllegalArgumentException("no action leads to phase=" + phase);
    };
  }

  private AutomaticAction createAction(NodeId node, Kind kind) {
    LOGGER.info("automatic action for absent node {}: {}", node, kind.getLabel());
    return new AutomaticAction(context.clock().getMillis(), node, kind);
  }
}
