package dev.weir.core.cluster.membership;

import dev.weir.core.cluster.metadata.RaftJson;
import dev.weir.core.cluster.metadata.RaftMember;
import dev.weir.core.cluster.metadata.RaftState;
import dev.weir.core.cluster.metadata.RaftStorage;
import dev.weir.core.cluster.metadata.RecoveryFences;
import dev.weir.core.cluster.metadata.RecoveryNumbers;
import dev.weir.core.cluster.metadata.ViewStore;
import dev.weir.core.codec.Codec;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.AddressRule;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.StampRule;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Voter;
import dev.weir.core.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a voter may take part in Raft. It does at once if an earlier process of its disk
 * lineage did. Otherwise its disk may be old or empty, so it first asks the other voters for their
 * term and log position, and copies the highest log.
 *
 * <p>An entry that this voter helped to commit is on another voter of every set of {@code n/2 + 1}
 * others, so that many must answer. Voters without state count only if all others answer, which is
 * also how the voters of a new cluster start. A voter that does not answer is fenced by those that
 * do; see {@link RecoveryFences}. A second round stores those fences and this recovery's entry in
 * {@link RecoveryNumbers}.
 */
final class VoterRecovery {
  private static final long CALL_TIMEOUT_MS = 1_000;

  /**
   * {@code term} is -1 without state. {@code state} is set if it is ahead of the requester's.
   * {@code unprovenSender} is set unless the sender has recovered or an operator has appointed it.
   */
  record Report(
      int term,
      @Nullable RaftState state,
      Map<String, Long> recoveryNumbers,
      @Nullable NodeDescriptor unprovenSender) {}

  /** {@code absentVoters} did not answer the previous round, and get {@code fenceId}. */
  record Request(
      RaftState.Position position, List<NodeId> absentVoters, long fenceId, long recoveryNumber) {}

  static final RpcMethod<Request, Report> GET_REPORT =
      new RpcMethod<>(
          26,
          "get metadata log",
          TrafficClass.CONTROL,
          new MessageSafety(AddressRule.ANNOUNCED_SENDER, StampRule.EXEMPT),
          new MessageSafety(AddressRule.ANNOUNCED_SENDER, StampRule.EXEMPT),
          Codec.json(Request.class),
          RaftJson.createCodec(Report.class));

  private final NodeContext context;
  private final RaftStorage storage;
  private final RecoveryFences fences;
  private final RecoveryNumbers numbers;
  private final ViewStore views;
  private boolean isProven;
  private List<NodeId> absentVoters = List.of();

  /** Set for the round after one in which enough voters answered. */
  private long recoveryNumber = RecoveryNumbers.NO_NUMBER;

  VoterRecovery(
      NodeContext context,
      RaftStorage storage,
      RecoveryFences fences,
      RecoveryNumbers numbers,
      ViewStore views) {
    this.context = context;
    this.storage = storage;
    this.fences = fences;
    this.numbers = numbers;
    this.views = views;

    context.rpc().register(GET_REPORT, this::handleRequest);
  }

  private CompletableFuture<Report> handleRequest(NodeId sender, Request request) {
    if (request.recoveryNumber() == RecoveryNumbers.NO_NUMBER) {
      return CompletableFuture.completedFuture(buildReport(request.position()));
    }
    numbers.mergeNumbers(Map.of(sender.name(), request.recoveryNumber()));
    return CompletableFuture.allOf(
            numbers.saveNumbers(), fences.fenceNodes(request.absentVoters(), request.fenceId()))
        .thenApply(unused -> buildReport(request.position()));
  }

  private Report buildReport(RaftState.Position requesterPosition) {
    RaftState state = storage.getState();
    return new Report(
        state == null ? -1 : state.term(),
        getPosition(state).compareTo(requesterPosition) > 0 ? state : null,
        numbers.copyNumbers(),
        isProven || views.isAppointed ? null : context.self());
  }

  private static RaftState.Position getPosition(@Nullable RaftState state) {
    return state == null ? RaftState.Position.NO_STATE : state.computePosition();
  }

  /**
   * Makes one attempt, while MicroRaft is stopped.
   *
   * @param voters the voters according to the newest view
   * @return whether {@code self} may start from the state that the storage then holds
   */
  CompletableFuture<Boolean> tryRecover(Voter self, List<Voter> voters) {
    if (numbers.isRecovered(self) && isConfigured(self)) {
      isProven = true;
      return CompletableFuture.completedFuture(true);
    }
    Set<NodeId> others = new TreeSet<>();
    voters.forEach(voter -> others.add(voter.node()));
    RaftState local = storage.getState();
    if (local != null) {
      local
          .computeConfiguration()
          .voting()
          .forEach(it -> others.add(RaftMember.toVoter(it).node()));
    }
    others.remove(self.node());
    long fenceId =
        absentVoters.isEmpty()
            ? RecoveryFences.NO_FENCE
            : context.loop().getRandom().nextLong() | 1;
    var request = new Request(getPosition(local), absentVoters, fenceId, recoveryNumber);
    return context
        .rpc()
        .callAll(others, GET_REPORT, request, CALL_TIMEOUT_MS)
        .thenCompose(
            reports -> {
              reports.values().removeIf(this::isFromPossibleCopy);
              if (adoptHighestLog(new RaftMember(self), voters, reports)) {
                isProven = true;
                return recordRecovery(self, request.recoveryNumber());
              }
              boolean needsSecondRound =
                  request.recoveryNumber() == RecoveryNumbers.NO_NUMBER
                      && recoveryNumber != RecoveryNumbers.NO_NUMBER;
              return needsSecondRound
                  ? tryRecover(self, voters)
                  : CompletableFuture.completedFuture(false);
            });
  }

  /**
   * A process at an unrecorded address may lack entries that the member holds. Copies of several
   * voters must not recover from each other either, or they would form a second log.
   */
  private boolean isFromPossibleCopy(Report report) {
    ClusterView view = Objects.requireNonNull(views.getView());
    NodeDescriptor sender = report.unprovenSender();
    return sender != null && view.hasAddressConflict(sender);
  }

  private boolean isConfigured(Voter self) {
    RaftState state = storage.getState();
    return state != null && state.computeConfiguration().members().contains(new RaftMember(self));
  }

  private CompletableFuture<Boolean> recordRecovery(Voter self, long number) {
    var saved = storage.awaitDurable().thenCompose(unused -> numbers.recordRecovery(self, number));
    // If the record is not saved, only the next process has to recover again.
    return Futures.toOptional(context.loop(), saved.thenApply(unused -> true))
        .thenApply(unused -> numbers.isRecovered(self));
  }

  private boolean adoptHighestLog(
      RaftMember self, List<Voter> voters, Map<NodeId, Report> reports) {
    RaftState local = storage.getState();
    RaftState best = local;
    int term = local == null ? 0 : local.term();
    for (Report report : reports.values()) {
      numbers.mergeNumbers(report.recoveryNumbers());
      term = Math.max(term, report.term());
      if (getPosition(report.state()).compareTo(getPosition(best)) > 0) {
        best = report.state();
      }
    }
    if (best == null) {
      best = new RaftState(0, null, voters.stream().map(RaftMember::new).toList(), null, List.of());
    }
    RaftState.Configuration configuration = best.computeConfiguration();
    List<NodeId> absent =
        listOtherVoters(configuration).stream().filter(node -> !reports.containsKey(node)).toList();
    boolean hasQuorum =
        configuration.members().contains(self)
            && (absent.isEmpty() || hasEnoughReports(configuration, reports));
    boolean recovered =
        hasQuorum
            && recoveryNumber != RecoveryNumbers.NO_NUMBER
            && absentVoters.containsAll(absent);
    // A round that cannot succeed fences no one, so it deposes no leader.
    absentVoters = hasQuorum && !recovered ? absent : List.of();
    recoveryNumber =
        hasQuorum && !recovered ? numbers.createNextNumber() : RecoveryNumbers.NO_NUMBER;
    // A forgotten vote is replaced by one for itself, so that no term gets a second one.
    RaftState adopted = best.withVote(term, term == 0 ? null : self);
    // A stored log counts in other voters' recovery, so an empty disk stays empty until then.
    if (recovered || (local != null && !adopted.equals(local))) {
      storage.setState(adopted);
    }
    return recovered;
  }

  private List<NodeId> listOtherVoters(RaftState.Configuration configuration) {
    return configuration.voting().stream()
        .map(endpoint -> RaftMember.toVoter(endpoint).node())
        .filter(node -> !node.equals(context.selfId()))
        .toList();
  }

  private boolean hasEnoughReports(
      RaftState.Configuration configuration, Map<NodeId, Report> reports) {
    long statefulCount =
        listOtherVoters(configuration).stream()
            .map(reports::get)
            .filter(report -> report != null && report.term() >= 0)
            .count();
    return statefulCount > configuration.voting().size() / 2;
  }
}
