package dev.weir.core.request.quorum;

import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Calls groups of nodes in order until the replies suffice. The next group is called after a
 * failure, when no call is pending, or after the hedge delay, so one slow node costs at most that.
 *
 * <p>Invariant: {@link #acceptReply} gets no reply after the result of its run has completed. The
 * pending calls are cancelled then, or a stalled node would retain the other replies.
 *
 * <p>Thread ownership: the event loop.
 */
public abstract class QuorumCalls<R> {
  private static final int MAX_DESCRIBED_FAILURE_COUNT = 3;

  protected final EventLoop loop;
  private final Map<NodeId, String> failures = new LinkedHashMap<>();

  protected QuorumCalls(EventLoop loop) {
    this.loop = loop;
  }

  protected abstract CompletableFuture<R> callNode(NodeId node);

  protected abstract void acceptReply(NodeId node, R reply);

  protected abstract boolean isSufficient();

  protected abstract long getHedgeDelayNanos();

  /** Returns how much longer {@code pendingNodes} may answer, once the replies suffice. */
  protected long getGraceNanos(long elapsedNanos, Set<NodeId> pendingNodes) {
    return 0;
  }

  /**
   * If true, each hedge repeats the failed calls, and the caller must end the run by a deadline.
   */
  protected boolean repeatsFailedCalls() {
    return false;
  }

  /** Returns the latest failures of the first few nodes. */
  public final List<String> describeFailures() {
    return failures.values().stream().limit(MAX_DESCRIBED_FAILURE_COUNT).toList();
  }

  /**
   * Also completes if all calls end without sufficient replies. Cancelling the result ends them.
   */
  public final CompletableFuture<Void> callGroups(List<List<NodeId>> groups) {
    var run = new Run(groups);
    run.callNextGroup();
    run.checkProgress();
    return run.result;
  }

  private final class Run {
    final CompletableFuture<Void> result = new CompletableFuture<>();
    private final Queue<List<NodeId>> groups;
    private final Map<NodeId, CompletableFuture<R>> pendingCalls = new LinkedHashMap<>();
    private final List<NodeId> failedNodes = new ArrayList<>();
    private final long startNanos = loop.getNanos();
    private long graceEndElapsedNanos = Long.MAX_VALUE;
    private Cancellable timer = () -> {};

    /** A call can complete at once, while its group is still being called. */
    private boolean isCallingGroup;

    Run(List<List<NodeId>> groups) {
      this.groups = new ArrayDeque<>(groups);
      this.groups.removeIf(List::isEmpty);
      result.whenComplete(
          (unused, failure) -> {
            timer.cancel();
            pendingCalls.values().forEach(call -> call.cancel(false));
          });
    }

    void callNextGroup() {
      timer.cancel();
      timer = loop.schedule(getHedgeDelayNanos(), this::runHedge);
      isCallingGroup = true;
      Objects.requireNonNullElse(groups.poll(), List.<NodeId>of()).forEach(this::startCall);
      isCallingGroup = false;
    }

    private void runHedge() {
      if (repeatsFailedCalls()) {
        groups.add(List.copyOf(failedNodes));
        groups.removeIf(List::isEmpty);
        failedNodes.clear();
      }
      if (repeatsFailedCalls() || !groups.isEmpty()) {
        callNextGroup();
        checkProgress();
      }
    }

    private void startCall(NodeId node) {
      if (result.isDone()) {
        return;
      }
      CompletableFuture<R> call;
      try {
        call = callNode(node);
      } catch (RuntimeException e) {
        call = CompletableFuture.failedFuture(e);
      }
      pendingCalls.put(node, call);
      call.handle((reply, failure) -> handleOutcome(node, reply, failure))
          .exceptionally(result::completeExceptionally);
    }

    private boolean handleOutcome(NodeId node, R reply, @Nullable Throwable failure) {
      if (result.isDone()) {
        return false;
      }
      pendingCalls.remove(node);
      if (failure == null) {
        acceptReply(node, reply);
      } else {
        failedNodes.add(node);
        Throwable cause = loop.reportIfUnexpected("quorum call", failure);
        failures.put(node, String.valueOf(cause.getMessage()));
      }
      if (!isCallingGroup) {
        if (failure != null && !groups.isEmpty() && !isSufficient()) {
          callNextGroup();
        }
        checkProgress();
      }
      return true;
    }

    void checkProgress() {
      while (pendingCalls.isEmpty() && !groups.isEmpty() && !isSufficient()) {
        callNextGroup();
      }
      if (isSufficient()) {
        awaitGrace();
      } else if (pendingCalls.isEmpty() && !repeatsFailedCalls()) {
        result.complete(null);
      }
    }

    private void awaitGrace() {
      long elapsedNanos = loop.getNanos() - startNanos;
      long graceNanos =
          pendingCalls.isEmpty() ? 0 : getGraceNanos(elapsedNanos, pendingCalls.keySet());
      if (graceNanos <= 0) {
        result.complete(null);
      } else if (elapsedNanos + graceNanos < graceEndElapsedNanos) {
        graceEndElapsedNanos = elapsedNanos + graceNanos;
        timer.cancel();
        timer = loop.schedule(graceNanos, () -> result.complete(null));
      }
    }
  }
}
