package dev.weir.client;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Slots;
import dev.weir.protocol.WritePriority;
import dev.weir.protocol.admission.FlowAdmission;
import dev.weir.protocol.admission.FlowId;
import dev.weir.protocol.admission.FlowRequest;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Passes one dispatcher's writes and single reads through a {@link FlowAdmission}. A write belongs
 * to the flow of its hash tag, and a read to that of its key. A write of low priority belongs to
 * one flow for each of its replicas, so the slowest of them sets its pace.
 *
 * <p>Event loop only, except for {@link #findEarlyRefusal}.
 */
final class ClientFlows {
  /** The part of one operation. It outlives the operation in a queue, and then has no payload. */
  final class Request extends FlowRequest {
    private final ClientOperation<?> operation;
    private final boolean isLowPriority;

    private Request(ClientOperation<?> operation, FlowId... flowIds) {
      // What is sent has half of its timeout left, so that the nodes' work is not wasted.
      super(
          operation.weightBytes,
          operation.startNanos + dispatcher.config.timeoutNanos() / 2,
          flowIds);
      this.operation = operation;
      isLowPriority = flowIds[0].priority() == WritePriority.LOW;
    }

    @Override
    protected void start(long nowNanos) {
      starter.accept(operation, nowNanos);
    }

    @Override
    protected void refuse(FlowId fullFlow) {
      if (fullFlow.priority() == WritePriority.NORMAL) {
        refusingFlows.add(fullFlow);
      }
      dispatcher.failOperation(operation, countRefusal(fullFlow.priority()));
    }

    boolean isPartOfFlood() {
      return wasQueued() && !isLowPriority;
    }

    /** Records how long {@code replica} has taken for its copy, or is expected to take. */
    void recordCopyLatency(ServerNode replica, long latencyNanos) {
      if (isLowPriority) {
        admission.recordOwnerLatency(new FlowId(WritePriority.LOW, replica), latencyNanos);
      }
    }

    /** {@code result} is null if the operation has failed. */
    void finish(@Nullable Object result) {
      if (result == null) {
        admission.finishRequest(this, System.nanoTime());
      } else {
        admission.completeRequest(this, countResultBytes(result), System.nanoTime());
      }
      // In a separate task, because an operation can fail while its queue is being iterated.
      if (!isStartQueued && admission.hasReadyRequests()) {
        isStartQueued = true;
        dispatcher.eventLoop.execute(ClientFlows.this::startReadyOperations);
      }
    }
  }

  private final OperationDispatcher dispatcher;
  private final FlowAdmission admission;
  private final ObjLongConsumer<ClientOperation<?>> starter;

  // Shared, because a flood is refused hundreds of thousands of times per second.
  private final RefusedException floodRefusal = createRefusal(WritePriority.NORMAL);
  private final RefusedException lowPriorityRefusal = createRefusal(WritePriority.LOW);

  /** Those of normal priority that have refused an operation since the last tick. */
  private final Set<FlowId> refusingFlows = ConcurrentHashMap.newKeySet();

  private boolean isStartQueued;

  /** The queues may hold as much as {@code clientAdmission} has left for other operations. */
  ClientFlows(
      OperationDispatcher dispatcher,
      ClientAdmission clientAdmission,
      ObjLongConsumer<ClientOperation<?>> starter) {
    this.dispatcher = dispatcher;
    this.starter = starter;
    admission = new FlowAdmission(() -> clientAdmission.estimateFreeBytes());
  }

  private static RefusedException createRefusal(WritePriority priority) {
    return new RefusedException(ErrorCode.OVERLOADED, FlowAdmission.describeRefusal(priority));
  }

  private RefusedException countRefusal(WritePriority priority) {
    dispatcher.counters.shedOperations.increment();
    return priority == WritePriority.LOW ? lowPriorityRefusal : floodRefusal;
  }

  /**
   * Refuses the excess of a flood on its caller's thread, since it would saturate the event loop
   * that the other flows need. Returns null for any other command. Thread-safe.
   */
  @Nullable RefusedException findEarlyRefusal(ClientCommand<?> command) {
    FlowId flow = refusingFlows.isEmpty() ? null : findNormalFlow(command);
    return flow != null && refusingFlows.contains(flow) ? countRefusal(WritePriority.NORMAL) : null;
  }

  void submitOperation(ClientOperation<?> operation, long nowNanos) {
    FlowId[] flowIds = listFlows(operation);
    if (flowIds.length == 0) {
      starter.accept(operation, nowNanos);
    } else {
      operation.flowRequest = new Request(operation, flowIds);
      admission.submitRequest(operation.flowRequest, nowNanos);
    }
  }

  private void startReadyOperations() {
    isStartQueued = false;
    long nowNanos = System.nanoTime();
    dispatcher.detectPause(nowNanos);
    admission.startReadyRequests(nowNanos);
  }

  private static @Nullable FlowId findNormalFlow(ClientCommand<?> command) {
    if (command instanceof GetCommand read) {
      return new FlowId(WritePriority.NORMAL, Hashing.xxh3_64().hashBytesToLong(read.key()));
    }
    return command instanceof WriteCommand write && write.options().priority == WritePriority.NORMAL
        ? new FlowId(WritePriority.NORMAL, Slots.hashTag(write.key()))
        : null;
  }

  private FlowId[] listFlows(ClientOperation<?> operation) {
    FlowId normalFlow = findNormalFlow(operation.command);
    if (normalFlow != null) {
      return new FlowId[] {normalFlow};
    }
    if (!(operation.command instanceof WriteCommand)) {
      return new FlowId[0];
    }
    return Arrays.stream(dispatcher.router.getGroup(operation.slot).replicas)
        .map(replica -> new FlowId(WritePriority.LOW, replica))
        .toArray(FlowId[]::new);
  }

  private static long countResultBytes(Object result) {
    long byteCount = 0;
    if (result instanceof ReadResult read) {
      for (Sibling sibling : read.siblings()) {
        byteCount += sibling.value().length + OutboundRequest.OVERHEAD_BYTES;
      }
    }
    return byteCount;
  }

  void runTick(long nowNanos) {
    if (!refusingFlows.isEmpty()) {
      refusingFlows.clear();
    }
    admission.runTick(nowNanos);
  }
}
