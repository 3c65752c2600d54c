package dev.weir.core.cluster.membership;

import static dev.weir.core.cluster.membership.ClusterOperationException.Code.NOT_JOINED;
import static dev.weir.core.cluster.membership.ClusterOperationException.Code.NO_QUORUM;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.Rpc;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.runtime.Futures;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends commands to the metadata leader: to the last known one, or else to all voters at once. */
final class CommandClient {
  private static final long CALL_TIMEOUT_MS = 4_000;

  /** Long enough for an election after a call to a frozen leader has timed out. */
  private static final long RETRY_PERIOD_MS = 7_000;

  /** While most voters answer, only an election is missing, which slow disks can prolong. */
  private static final long ELECTION_RETRY_PERIOD_MS = 25_000;

  private static final long RETRY_DELAY_MS = 200;
  private static final long VIEW_POLL_INTERVAL_MS = 5;
  private static final int MAX_VIEW_POLL_COUNT = 100;

  private final NodeContext context;
  private final Membership membership;
  private @Nullable NodeId knownLeader;

  CommandClient(NodeContext context, Membership membership) {
    this.context = context;
    this.membership = membership;
  }

  /** Completes when the command is committed and, normally, visible in this node's view. */
  CompletableFuture<OperationResult> sendCommand(MetadataCommand command) {
    if (membership.listVoters().isEmpty()) {
      return ClusterOperationException.createFailedFuture(
          NOT_JOINED,
          "node " + context.selfId() + " knows no cluster; run cluster init, or give it --seeds");
    }
    var request = new Request(command);
    request.sendAttempt();
    return request.reply.thenCompose(
        body ->
            body.refusal() == null
                ? awaitEpoch(body.result().epoch()).thenApply(unused -> body.result())
                : ClusterOperationException.createFailedFuture(
                    body.refusal(), body.result().message()));
  }

  /** One command. A voter that does not answer delays no retry at the others. */
  private final class Request {
    final CompletableFuture<CommandServer.Reply> reply = new CompletableFuture<>();
    private final MetadataCommand command;
    private final long startNanos = context.loop().getNanos();
    private final Set<NodeId> awaitedVoters = new HashSet<>();

    /** The voters whose last call was answered, but not by a leader. */
    private final Set<NodeId> respondingVoters = new HashSet<>();

    Request(MetadataCommand command) {
      this.command = command;
    }

    void sendAttempt() {
      if (reply.isDone()) {
        return;
      }
      long elapsedMs = TimeUnit.NANOSECONDS.toMillis(context.loop().getNanos() - startNanos);
      boolean hasQuorum = respondingVoters.size() > membership.listVoters().size() / 2;
      if (elapsedMs < (hasQuorum ? ELECTION_RETRY_PERIOD_MS : RETRY_PERIOD_MS)) {
        for (NodeId voter : knownLeader == null ? membership.listVoters() : List.of(knownLeader)) {
          if (awaitedVoters.add(voter)) {
            callVoter(voter);
          }
        }
      } else if (awaitedVoters.isEmpty() || elapsedMs >= 2 * CALL_TIMEOUT_MS) {
        failCommand(reply, elapsedMs);
      }
      context.loop().scheduleMillis(RETRY_DELAY_MS, this::sendAttempt);
    }

    private void callVoter(NodeId voter) {
      Futures.handleOutcome(
          context.loop(),
          context.rpc().call(voter, CommandServer.RUN_COMMAND, command, CALL_TIMEOUT_MS),
          body -> {
            knownLeader = voter;
            membership.onEpochLearned(voter, body.result().epoch());
            reply.complete(body);
          },
          failure -> {
            awaitedVoters.remove(voter);
            if (failure instanceof Rpc.NoResponseException) {
              respondingVoters.remove(voter);
            } else {
              respondingVoters.add(voter);
            }
            if (voter.equals(knownLeader)) {
              knownLeader = null;
            }
          });
    }
  }

  private void failCommand(CompletableFuture<CommandServer.Reply> reply, long elapsedMs) {
    reply.completeExceptionally(
        new ClusterOperationException(
            NO_QUORUM,
            ("no leader among the metadata voters %s confirmed the command within %d ms; it may still"
                    + " take effect, and reads and writes do not depend on the voters. Start"
                    + " the voters that are down. For a destroyed one, start a node with its name and"
                    + " an empty directory, and if its address differs, run"
                    + " `weir node replace NAME --accept-data-loss`")
                .formatted(membership.listVoters(), elapsedMs)));
  }

  /** Waits up to 500 ms for this node's view, so that a query after a command sees its effect. */
  CompletableFuture<Void> awaitEpoch(long epoch) {
    return awaitEpoch(epoch, MAX_VIEW_POLL_COUNT);
  }

  private CompletableFuture<Void> awaitEpoch(long epoch, int remainingPollCount) {
    ClusterView view = membership.getView();
    if (remainingPollCount == 0 || (view != null && view.getEpoch() >= epoch)) {
      return CompletableFuture.completedFuture(null);
    }
    return context
        .loop()
        .delayMillis(VIEW_POLL_INTERVAL_MS)
        .thenCompose(unused -> awaitEpoch(epoch, remainingPollCount - 1));
  }
}
