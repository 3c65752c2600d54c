package dev.weir.core.metadata;

import dev.weir.core.codec.Codec;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.ring.Voter;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a voter may take part in Raft. A starting voter cannot tell an intact disk from an
 * old or empty one, so it first asks the other voters for their term and log position, and copies
 * the highest log.
 *
 * <p>An entry that this voter helped to commit is on another voter of every set of {@code n/2 + 1}
 * others, so that many must answer. Voters without state count only if all others answer, which is
 * also how the voters of a new cluster start. A voter that does not answer is fenced by those that
 * do; see {@link RecoveryFences}.
 */
final class VoterRecovery {
  private static final long CALL_TIMEOUT_MS = 1_000;

  /** {@code term} is -1 without state. {@code state} is set if it is ahead of the requester's. */
  record Report(int term, @Nullable RaftState state) {}

  /** {@code absentVoters} did not answer the previous round, and get {@code fenceId}. */
  record Request(RaftState.Position position, List<NodeId> absentVoters, long fenceId) {}

  private static final RpcMethod<Request, Report> GET_REPORT =
      new RpcMethod<>(
          26,
          "get metadata log",
          TrafficClass.CONTROL,
          Codec.json(Request.class),
          RaftJson.createCodec(Report.class));

  private final NodeContext context;
  private final RaftStorage storage;
  private List<NodeId> absentVoters = List.of();

  VoterRecovery(NodeContext context, RaftStorage storage, RecoveryFences fences) {
    this.context = context;
    this.storage = storage;
    context
        .rpc()
        .register(
            GET_REPORT,
            (sender, request) ->
                fences
                    .fenceNodes(request.absentVoters(), request.fenceId())
                    .thenApply(unused -> buildReport(request.position())));
  }

  private Report buildReport(RaftState.Position requesterPosition) {
    RaftState state = storage.getState();
    return new Report(
        state == null ? -1 : state.term(),
        getPosition(state).compareTo(requesterPosition) > 0 ? state : null);
  }

  private static RaftState.Position getPosition(@Nullable RaftState state) {
    return state == null ? RaftState.Position.NO_STATE : state.computePosition();
  }

  /**
   * Runs one round, while MicroRaft is stopped.
   *
   * @param voters the voters according to the newest view
   * @return whether {@code self} may start from the state that the storage then holds
   */
  CompletableFuture<Boolean> tryRecover(Voter self, List<Voter> voters) {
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
    var request = new Request(getPosition(local), absentVoters, fenceId);
    return context
        .rpc()
        .callAll(others, GET_REPORT, request, CALL_TIMEOUT_MS)
        .thenApply(reports -> adoptHighestLog(new RaftMember(self), voters, reports));
  }

  private boolean adoptHighestLog(
      RaftMember self, List<Voter> voters, Map<NodeId, Report> reports) {
    RaftState local = storage.getState();
    RaftState best = local;
    int term = local == null ? 0 : local.term();
    for (Report report : reports.values()) {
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
    boolean recovered = hasQuorum && absentVoters.containsAll(absent);
    // A round that cannot succeed fences no one, so it deposes no leader.
    absentVoters = hasQuorum && !recovered ? absent : List.of();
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
