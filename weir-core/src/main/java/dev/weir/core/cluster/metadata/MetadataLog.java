package dev.weir.core.cluster.metadata;

import dev.weir.core.cluster.metadata.RaftJson.ViewUpdate;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.AddressRule;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.MessageType;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.StampRule;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.ViewCodec;
import dev.weir.core.ring.Voter;
import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.OperationException;
import io.microraft.MembershipChangeMode;
import io.microraft.Ordered;
import io.microraft.RaftConfig;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.RaftRole;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.report.RaftGroupMembers;
import io.microraft.transport.Transport;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One run of MicroRaft on the event loop. Its state machine is the committed view, and a log entry
 * is a view update that applies only to the epoch it was computed from.
 */
public final class MetadataLog {
  /** {@code recipient} keeps a message for an earlier generation from reaching a later one. */
  public record Envelope(
      Voter recipient, long fenceId, Map<String, Long> recoveryNumbers, RaftMessage message) {}

  public static final MessageType<Envelope> RAFT_MESSAGE =
      new MessageType<>(
          25,
          TrafficClass.CONTROL,
          new MessageSafety(AddressRule.ANNOUNCED_SENDER, StampRule.CONTROL_QUORUM),
          RaftJson.createCodec(Envelope.class));

  private static final String GROUP_ID = "metadata";

  /** The log is rewritten on every append, so snapshots are frequent. */
  private static final RaftConfig CONFIG =
      RaftConfig.newBuilder()
          .setLeaderElectionTimeoutMillis(ElectionBackoff.MIN_TIMEOUT_MS)
          .setLeaderHeartbeatPeriodSecs(1)
          .setLeaderHeartbeatTimeoutSecs(3)
          .setCommitCountToTakeSnapshot(50)
          .setMaxPendingLogEntryCount(200)
          .setTransferSnapshotsFromFollowersEnabled(false)
          .build();

  private final NodeContext context;
  private final ViewStore views;
  private final RaftStorage storage;
  private final RecoveryFences fences;
  private final RecoveryNumbers numbers;
  private final Voter self;
  private final RaftNode raft;
  private final ViewStateMachine stateMachine =
      new ViewStateMachine(this::publishView, this::failNode);
  private final ElectionBackoff backoff;
  private final List<CompletableFuture<?>> pendingOutcomes = new ArrayList<>();
  private @Nullable Cancellable electionTimer;
  private RaftRole role = RaftRole.FOLLOWER;
  private boolean stopped;

  public MetadataLog(
      NodeContext context,
      ViewStore views,
      RaftStorage storage,
      RecoveryFences fences,
      RecoveryNumbers numbers,
      Voter self) {
    this.fences = fences;
    this.numbers = numbers;
    this.context = context;
    this.views = views;
    this.storage = storage;
    this.self = self;
    RaftState state = Objects.requireNonNull(storage.getState());
    this.backoff = new ElectionBackoff(context.loop(), state.term());
    this.raft =
        RaftNode.newBuilder()
            .setGroupId(GROUP_ID)
            .setRestoredState(state.toRestoredState(new RaftMember(self)))
            .setConfig(CONFIG)
            .setExecutor(new LoopExecutor())
            .setTransport(new DurableTransport())
            .setStateMachine(stateMachine)
            .setStore(storage)
            .setRandom(new Random(context.loop().getRandom().nextLong()))
            .setClock(new MonotonicClock(context.loop()))
            .setRaftNodeReportListener(report -> role = report.getRole())
            .build();
    raft.start();
  }

  /**
   * Runs no further MicroRaft task, so the storage is free for another run at once. MicroRaft
   * completes its futures in such tasks, so this fails them.
   */
  public void stop() {
    stopped = true;
    context.loop().execute(this::failPendingOutcomes);
  }

  private void failPendingOutcomes() {
    List.copyOf(pendingOutcomes)
        .forEach(
            outcome ->
                outcome.completeExceptionally(
                    new OperationException(
                        "this voter has left the metadata log before the commit")));
  }

  /** Returns whether this voter's removal has committed, or another process has superseded it. */
  public boolean isTerminated() {
    return RaftNodeStatus.isTerminal(raft.getStatus()) || !numbers.isRecovered(self);
  }

  public Voter getSelf() {
    return self;
  }

  public RaftRole getRole() {
    return role;
  }

  public int getTerm() {
    return raft.getTerm().getTerm();
  }

  public @Nullable NodeId getLeader() {
    RaftEndpoint leader = raft.getTerm().getLeaderEndpoint();
    return leader == null ? null : RaftMember.toVoter(leader).node();
  }

  /** Returns null until the first leader has proposed epoch 1. */
  public @Nullable ClusterView getCommittedView() {
    return stateMachine.getCommittedView();
  }

  public RaftGroupMembers getCommittedMembers() {
    return raft.getCommittedMembers();
  }

  public void receive(NodeId sender, Envelope envelope) {
    numbers.mergeNumbers(envelope.recoveryNumbers());
    if (envelope.recipient().equals(self)
        && !numbers.isSuperseded(sender, envelope.recoveryNumbers())) {
      if (fences.recordReceivedFence(envelope.fenceId())) {
        stepDown();
      }
      if (envelope.message() instanceof PreVoteResponse response
          && response.getTerm() > getTerm() + 1) {
        adoptTerm(response);
      }
      if (!(envelope.message() instanceof PreVoteRequest) || backoff.getRemainingNanos() == 0) {
        raft.handle(envelope.message());
      }
    }
  }

  /**
   * MicroRaft ignores the term of a refused pre-vote, so voters with a higher term and voters with
   * a longer log would refuse each other for good. A vote request raises the term in any role, and
   * one with an empty log gets no vote that the sender's real log would not.
   */
  private void adoptTerm(PreVoteResponse response) {
    raft.handle(
        new DefaultRaftModelFactory()
            .createVoteRequestBuilder()
            .setGroupId(GROUP_ID)
            .setSender(response.getSender())
            .setTerm(response.getTerm())
            .setSticky(false)
            .build());
  }

  /**
   * MicroRaft has no call for this, but a candidate and a leader each yield to a refusal from a
   * later term. Both are queued, because a queued vote may still turn the one into the other.
   */
  private void stepDown() {
    var factory = new DefaultRaftModelFactory();
    var sender = new RaftMember(self);
    int nextTerm = getTerm() + 1;
    raft.handle(
        factory
            .createVoteResponseBuilder()
            .setGroupId(GROUP_ID)
            .setSender(sender)
            .setTerm(nextTerm)
            .setGranted(false)
            .build());
    raft.handle(
        factory
            .createAppendEntriesFailureResponseBuilder()
            .setGroupId(GROUP_ID)
            .setSender(sender)
            .setTerm(nextTerm)
            .build());
  }

  /** Commits a {@link ViewCodec} update. Completes with whether it applied. */
  public CompletableFuture<Boolean> proposeUpdate(byte[] update) {
    return translateOutcome(raft.<Boolean>replicate(new ViewUpdate(update)));
  }

  /** Commits an empty entry: on success this node was the leader and has applied all before it. */
  public CompletableFuture<Boolean> confirmLeadership() {
    return proposeUpdate(ViewStateMachine.NO_UPDATE);
  }

  public CompletableFuture<RaftGroupMembers> changeMembers(Voter voter, MembershipChangeMode mode) {
    return translateOutcome(
        raft.changeMembership(new RaftMember(voter), mode, getCommittedMembers().getLogIndex()));
  }

  /** Continues in a later task: MicroRaft completes futures mid-step and swallows exceptions. */
  private <T> CompletableFuture<T> translateOutcome(CompletableFuture<Ordered<T>> outcome) {
    var translated = new CompletableFuture<T>();
    pendingOutcomes.removeIf(CompletableFuture::isDone);
    pendingOutcomes.add(translated);
    if (stopped) {
      context.loop().execute(this::failPendingOutcomes);
    }
    outcome.whenComplete(
        (ordered, failure) ->
            context
                .loop()
                .execute(
                    () -> {
                      if (failure == null) {
                        translated.complete(ordered.getResult());
                      } else {
                        translated.completeExceptionally(
                            new OperationException("the metadata log did not commit: " + failure));
                      }
                    }));
    return translated;
  }

  private void publishView(ClusterView view, byte[] update) {
    context
        .loop()
        .execute(
            () -> {
              views.applyUpdates(List.of(update));
              if (views.getEpoch() < view.getEpoch()) {
                views.applyUpdates(List.of(ViewCodec.encodeSnapshot(view)));
              }
            });
  }

  private void failNode(Throwable cause) {
    stop();
    context.loop().fail(new IllegalStateException("cannot apply the metadata log", cause));
  }

  private final class DurableTransport implements Transport {
    @Override
    public void send(RaftEndpoint target, RaftMessage message) {
      Voter recipient = RaftMember.toVoter(target);
      storage.runWhenDurable(() -> runUnlessStopped(() -> sendEnvelope(recipient, message)));
    }

    private void sendEnvelope(Voter recipient, RaftMessage message) {
      long fenceId = fences.getFenceId(recipient.node());
      var envelope = new Envelope(recipient, fenceId, numbers.copyNumbers(), message);
      context.messenger().send(recipient.node(), RAFT_MESSAGE, envelope);
    }

    /** Used only to choose followers as snapshot sources, which is disabled. */
    @Override
    public boolean isReachable(RaftEndpoint endpoint) {
      return true;
    }
  }

  private final class LoopExecutor implements RaftNodeExecutor {
    @Override
    public void execute(Runnable task) {
      context.loop().execute(() -> runUnlessStopped(task));
    }

    @Override
    public void submit(Runnable task) {
      execute(task);
    }

    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
      if (task instanceof LeaderElectionTimeoutTask) {
        scheduleElectionTimeout(task);
      } else {
        context.loop().schedule(unit.toNanos(delay), () -> runUnlessStopped(task));
      }
    }
  }

  /** Replaces the timer of an earlier term, which MicroRaft would apply to this one. */
  private void scheduleElectionTimeout(Runnable task) {
    if (electionTimer != null) {
      electionTimer.cancel();
    }
    recordTerm();
    electionTimer =
        context.loop().schedule(backoff.getRemainingNanos(), () -> runUnlessStopped(task));
  }

  private void recordTerm() {
    backoff.recordTerm(getTerm(), raft.getTerm().getLeaderEndpoint() != null);
  }

  /** A superseded run stops at once, because its messages would carry its successor's number. */
  private void runUnlessStopped(Runnable task) {
    if (!stopped && numbers.isRecovered(self)) {
      task.run();
      recordTerm();
    }
  }

  /** MicroRaft measures timeouts with its clock, and takes time 0 to mean "never". */
  private static final class MonotonicClock extends Clock {
    private final EventLoop loop;
    private final long originNanos;

    MonotonicClock(EventLoop loop) {
      this.loop = loop;
      this.originNanos = loop.getNanos() - TimeUnit.DAYS.toNanos(1);
    }

    @Override
    public Instant instant() {
      return Instant.EPOCH.plusNanos(loop.getNanos() - originNanos);
    }

    @Override
    public ZoneId getZone() {
      return ZoneOffset.UTC;
    }

    @Override
    public Clock withZone(ZoneId zone) {
      return this;
    }
  }
}
