package dev.weir.protocol.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.weir.protocol.WritePriority;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Priorities and fair shares, for whoever sends a request to its replicas: the Java client, the
 * proxy or a coordinator (journal/flow-admission.md).
 *
 * <p>Invariant: the excess of a flow waits in that flow's own queue, and is refused there before
 * any replica has seen it. Each flow has a {@link FlowWindow}, which shrinks while its requests
 * meet a queue. A light flow never fills the least window, so it never waits here. The requests of
 * the same flows start in the order of their submission.
 *
 * <p>It reads no clock, and is not thread-safe.
 */
public final class FlowAdmission {
  /** A flow that has just refused a request queues only this long. More would add only latency. */
  private static final long OVERLOAD_WAIT_NANOS = MILLISECONDS.toNanos(100);

  /** A flow keeps its overload, and while it is idle its window, for this long. */
  private static final long MEMORY_NANOS = MILLISECONDS.toNanos(1_000);

  private static final Comparator<FlowRequest> OLDEST_FIRST =
      Comparator.comparingLong(request -> request.sequence);

  private static final class Flow {
    final FlowId id;
    final FlowWindow window;
    long lastResultBytes;
    boolean isReady;

    /** Null until a request has had to wait. */
    @Nullable FlowQueue queue;

    Flow(FlowId id, FlowWindow window) {
      this.id = id;
      this.window = window;
    }

    @Nullable FlowRequest peekRequest() {
      return queue == null ? null : queue.requests.peek();
    }
  }

  private static final class FlowQueue {
    final PriorityQueue<FlowRequest> requests = new PriorityQueue<>(OLDEST_FIRST);
    long sizeBytes;
    long lastBusyNanos;
    long overloadEndNanos;

    FlowQueue(long nowNanos) {
      lastBusyNanos = nowNanos;
      overloadEndNanos = nowNanos;
    }
  }

  private final LongSupplier maxWaitingBytes;
  private final Map<FlowId, Flow> flows = new HashMap<>();
  private final List<Flow> queuedFlows = new ArrayList<>();

  /** Those that may have room for a waiting request. A start can finish and submit requests. */
  private final ArrayDeque<Flow> readyFlows = new ArrayDeque<>();

  private boolean isStarting;
  private long requestCount;
  private long waitingBytes;
  private long lowestLatencyNanos = FlowWindow.NO_SAMPLE;

  /** Beyond {@code maxWaitingBytes} in all queues, the longer ones refuse further requests. */
  public FlowAdmission(LongSupplier maxWaitingBytes) {
    this.maxWaitingBytes = maxWaitingBytes;
  }

  /** Returns the message of an {@code OVERLOADED} for a refusal by a flow of {@code priority}. */
  public static String describeRefusal(WritePriority priority) {
    return priority == WritePriority.LOW
        ? "the replicas have no spare capacity for a write of low priority; retry later"
        : "this key or hash tag gets more requests than its replicas can serve; retry later";
  }

  /** Starts, queues or refuses {@code request}. */
  public void submitRequest(FlowRequest request, long nowNanos) {
    request.sequence = requestCount++;
    request.submitNanos = nowNanos;
    Flow fullFlow = findFullFlow(request);
    if (fullFlow == null) {
      startRequest(request, nowNanos);
    } else if (isOverflowing(fullFlow, nowNanos)) {
      refuseRequest(request, fullFlow, nowNanos);
    } else {
      queueRequest(request, fullFlow, nowNanos);
    }
  }

  /**
   * As {@link #finishRequest}, after a success. The flow's next requests weigh {@code resultBytes}.
   */
  public void completeRequest(FlowRequest request, long resultBytes, long nowNanos) {
    if (request.state == FlowRequest.State.RUNNING) {
      long latencyNanos = Math.max(1, nowNanos - request.startNanos);
      lowestLatencyNanos = Math.min(lowestLatencyNanos, latencyNanos);
      for (FlowId id : request.flowIds) {
        Flow flow = Objects.requireNonNull(flows.get(id));
        flow.lastResultBytes = resultBytes;
        flow.window.recordRequestLatency(latencyNanos, nowNanos);
      }
    }
    finishRequest(request, nowNanos);
  }

  /**
   * Ends a waiting or running request without a result, whose latency says nothing about the
   * capacity. A second call does nothing. The caller must then run {@link #startReadyRequests}.
   */
  public void finishRequest(FlowRequest request, long nowNanos) {
    boolean wasRunning = request.state == FlowRequest.State.RUNNING;
    request.state = FlowRequest.State.FINISHED;
    if (!wasRunning) {
      return;
    }
    for (FlowId id : request.flowIds) {
      Flow flow = Objects.requireNonNull(flows.get(id));
      flow.window.addRunningBytes(-request.weightBytes);
      if (flow.queue != null) {
        flow.queue.lastBusyNanos = nowNanos;
        markReady(flow);
      } else if (flow.window.isEmpty()) {
        flows.remove(id);
      }
    }
  }

  private void markReady(Flow flow) {
    if (!flow.isReady && flow.peekRequest() != null) {
      flow.isReady = true;
      readyFlows.add(flow);
    }
  }

  /** Returns whether {@link #startReadyRequests} has anything to do. */
  public boolean hasReadyRequests() {
    return !readyFlows.isEmpty();
  }

  /**
   * Records how long the node that owns a flow has taken for its part of a request. The window then
   * follows that node, and not the quorum, which hides the slowest replica.
   */
  public void recordOwnerLatency(FlowId id, long latencyNanos) {
    Flow flow = flows.get(id);
    if (flow != null) {
      flow.window.recordOwnerLatency(Math.max(1, latencyNanos));
    }
  }

  /** Returns whether {@link #runTick} has anything to do. */
  public boolean needsTick() {
    return !queuedFlows.isEmpty();
  }

  /** Refuses the requests that have waited too long, and forgets idle flows. */
  public void runTick(long nowNanos) {
    if (!needsTick()) {
      return;
    }
    for (Flow flow : List.copyOf(queuedFlows)) {
      markReady(flow);
      if (flow.window.isEmpty()
          && flow.peekRequest() == null
          && nowNanos - Objects.requireNonNull(flow.queue).lastBusyNanos > MEMORY_NANOS) {
        queuedFlows.remove(flow);
        flows.remove(flow.id);
      }
    }
    startReadyRequests(nowNanos);
  }

  private @Nullable Flow findFullFlow(FlowRequest request) {
    for (FlowId id : request.flowIds) {
      Flow flow = flows.get(id);
      FlowRequest oldest = flow == null ? null : flow.peekRequest();
      if (flow != null
          && (!flow.window.hasRoom() || (oldest != null && oldest.sequence < request.sequence))) {
        return flow;
      }
    }
    return null;
  }

  private boolean isOverflowing(Flow flow, long nowNanos) {
    FlowRequest oldest = flow.peekRequest();
    if (oldest == null) {
      return false;
    }
    FlowQueue queue = Objects.requireNonNull(flow.queue);
    return (nowNanos - queue.overloadEndNanos < 0
            && nowNanos - oldest.submitNanos > OVERLOAD_WAIT_NANOS)
        || (queue.sizeBytes * queuedFlows.size() >= waitingBytes
            && waitingBytes >= maxWaitingBytes.getAsLong());
  }

  private void queueRequest(FlowRequest request, Flow flow, long nowNanos) {
    if (flow.queue == null) {
      flow.queue = new FlowQueue(nowNanos);
      queuedFlows.add(flow);
    }
    request.wasQueued = true;
    flow.queue.requests.add(request);
    flow.queue.sizeBytes += request.sizeBytes;
    waitingBytes += request.sizeBytes;
  }

  /** Starts the waiting requests that finished ones have made room for. */
  public void startReadyRequests(long nowNanos) {
    if (isStarting) {
      return;
    }
    isStarting = true;
    try {
      for (Flow flow; (flow = readyFlows.poll()) != null; ) {
        flow.isReady = false;
        while (tryDequeueRequest(flow, nowNanos)) {}
      }
    } finally {
      isStarting = false;
    }
  }

  /** A request that another of its flows has no room for moves to that flow's queue. */
  private boolean tryDequeueRequest(Flow flow, long nowNanos) {
    FlowQueue queue = Objects.requireNonNull(flow.queue);
    FlowRequest request = queue.requests.peek();
    if (request == null) {
      return false;
    }
    boolean isWaiting = request.state == FlowRequest.State.WAITING;
    boolean isExpired = nowNanos - request.refusalNanos >= 0;
    if (isWaiting && !isExpired && !flow.window.hasRoom()) {
      return false;
    }
    queue.requests.remove();
    queue.sizeBytes -= request.sizeBytes;
    waitingBytes -= request.sizeBytes;
    if (isWaiting && isExpired) {
      refuseRequest(request, flow, nowNanos);
    } else if (isWaiting) {
      Flow fullFlow = findFullFlow(request);
      if (fullFlow == null) {
        startRequest(request, nowNanos);
      } else {
        queueRequest(request, fullFlow, nowNanos);
      }
    }
    return true;
  }

  private void startRequest(FlowRequest request, long nowNanos) {
    Flow firstFlow = flows.get(request.flowIds[0]);
    request.setWeight(firstFlow == null ? 0 : firstFlow.lastResultBytes);
    for (FlowId id : request.flowIds) {
      Flow flow = flows.get(id);
      if (flow == null) {
        flow = new Flow(id, new FlowWindow(id.priority(), lowestLatencyNanos, nowNanos));
        flows.put(id, flow);
      }
      flow.window.addRunningBytes(request.weightBytes);
    }
    request.state = FlowRequest.State.RUNNING;
    request.startNanos = nowNanos;
    request.start(nowNanos);
  }

  private static void refuseRequest(FlowRequest request, Flow flow, long nowNanos) {
    Objects.requireNonNull(flow.queue).overloadEndNanos = nowNanos + MEMORY_NANOS;
    request.state = FlowRequest.State.FINISHED;
    request.refuse(flow.id);
  }
}
