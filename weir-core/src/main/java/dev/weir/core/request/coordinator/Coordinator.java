package dev.weir.core.request.coordinator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.weir.core.cluster.health.Peer;
import dev.weir.core.cluster.health.PeerHealth;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.Setting;
import dev.weir.core.version.ContextToken;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Limits;
import dev.weir.protocol.WriteOutcome;
import dev.weir.protocol.WritePriority;
import dev.weir.protocol.admission.FlowId;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * The entry point for client reads and writes, on any key. It admits a request and starts its
 * operation. It never waits for this node's disk, the metadata log or background work.
 *
 * <p>{@code receivedNanos} is the loop's time when the request arrived. Its latency counts from
 * there, and so does its deadline unless {@code deadlineStartNanos} is given.
 *
 * <p>Thread ownership: the event loop.
 */
public final class Coordinator {
  public static final Setting<Long> TIMEOUT_MS =
      Setting.ofLong("request.timeout_ms", 1_500, 100, 1_900);
  public static final Setting<Integer> MAX_REQUEST_COUNT =
      Setting.ofInt("admission.max_requests", 8_192, 1, 1_000_000);
  public static final Setting<Long> MAX_WRITE_BYTES =
      Setting.ofLong("admission.max_write_bytes", 32L << 20, 1 << 20, Long.MAX_VALUE);

  /**
   * Gives a fallback the copy of a skipped replica, so that a write made during an outage survives
   * the loss of both other replicas. Without it, a degraded node among 120 machines did not
   * converge within 60 s (journal/hints.md).
   */
  public static final Setting<Boolean> SPARE_COPY = Setting.ofBoolean("hint.spare_copy", true);

  public static final List<Setting<?>> SETTINGS =
      List.of(TIMEOUT_MS, MAX_REQUEST_COUNT, MAX_WRITE_BYTES, SPARE_COPY);

  public record Status(
      RequestMetrics.Status writes,
      RequestMetrics.Status reads,
      long hedgeCount,
      long readRepairCount) {}

  private static final FlowId LOW_PRIORITY_FLOW = new FlowId(WritePriority.LOW, "all clients");

  private static final long ADMISSION_INTERVAL_MS = 100;
  private static final long NORMAL_LATENCY_NANOS = MILLISECONDS.toNanos(10);
  private static final int READ_BACKLOG_COUNT = 1_024;
  private static final int MAX_STALLED_READ_COUNT = 4_096;

  /** A process that has no view after this long is waiting for an operator, not for its peers. */
  private static final long MAX_JOIN_NANOS = MILLISECONDS.toNanos(10_000);

  private final NodeContext context;
  private final Topology topology;
  final Dispatcher dispatcher;
  final DeltaFactory deltaFactory;
  final ReadBudget readBudget;
  private final ReadRepair readRepair;
  private final LocalSequenceReader sequenceReader;
  private final SequenceChecker sequenceChecker;
  private final Admission writeAdmission;
  private final Admission readAdmission;
  private final ReadResources readResources;
  private final CoordinatorFlows<WriteOutcome> writeFlows;
  private final CoordinatorFlows<ReadResult> readFlows;
  private final StartupQueue waitingWrites;
  private final StartupQueue waitingReads;
  final RequestMetrics writeMetrics;
  final RequestMetrics readMetrics;
  private final DotTokenService dotTokens;
  private final long startNanos;
  private final long timeoutNanos;
  final boolean sendsSpareCopy;

  public Coordinator(NodeContext context, Topology topology, PeerHealth health) {
    this.context = context;
    this.topology = topology;
    dispatcher = new Dispatcher(context, topology, health);
    dotTokens = new DotTokenService(context);
    deltaFactory = new DeltaFactory(context, topology);
    readBudget = new ReadBudget(context.loop(), context.store().getValueBudget());
    readRepair = new ReadRepair(context, health);
    sequenceReader = new LocalSequenceReader(context);
    sequenceChecker = new SequenceChecker(dispatcher);
    int maxRequestCount = context.settings().get(MAX_REQUEST_COUNT);
    writeAdmission =
        new Admission("writes", maxRequestCount, context.settings().get(MAX_WRITE_BYTES));
    readAdmission = new Admission("reads", maxRequestCount, Long.MAX_VALUE);
    var stalledReads = new Admission("stalled reads", MAX_STALLED_READ_COUNT, Long.MAX_VALUE);
    readResources =
        new ReadResources(
            readAdmission, stalledReads, new ReadConcurrencyLimit(), readBudget, readRepair);
    waitingWrites = new StartupQueue(dispatcher, writeAdmission, this::isAwaitingViewOrClock);
    waitingReads = new StartupQueue(dispatcher, readAdmission, this::isAwaitingView);
    writeMetrics = new RequestMetrics(context.loop());
    readMetrics = new RequestMetrics(context.loop());
    startNanos = context.loop().getNanos();
    timeoutNanos = MILLISECONDS.toNanos(context.settings().get(TIMEOUT_MS));
    long maxWaitingBytes = context.settings().get(MAX_WRITE_BYTES);
    writeFlows =
        new CoordinatorFlows<>(context.loop(), timeoutNanos, maxWaitingBytes, outcome -> 0);
    readFlows =
        new CoordinatorFlows<>(
            context.loop(), timeoutNanos, maxWaitingBytes, ReadResult::estimateHeapBytes);
    sendsSpareCopy = context.settings().get(SPARE_COPY);
  }

  public void start() {
    dispatcher.start();
    dotTokens.start();
    context.loop().scheduleRepeating(ADMISSION_INTERVAL_MS, this::adaptAdmission);
    context
        .loop()
        .scheduleRepeating(
            1_000,
            () -> {
              writeMetrics.closeInterval();
              readMetrics.closeInterval();
            });
  }

  public ContextIssuer getContextIssuer() {
    return dispatcher.contextIssuer;
  }

  public void write(
      WriteRequest request, long receivedNanos, ResultCallback<WriteOutcome> callback) {
    write(request, receivedNanos, receivedNanos, callback);
  }

  public void write(
      WriteRequest request,
      long receivedNanos,
      long deadlineStartNanos,
      ResultCallback<WriteOutcome> callback) {
    writeFlows.submitRequest(
        request.priority() == WritePriority.LOW
            ? LOW_PRIORITY_FLOW
            : new FlowId(WritePriority.NORMAL, request.key().getOrderHash()),
        request.getValueLength(),
        deadlineStartNanos,
        admitted -> startWrite(request, receivedNanos, deadlineStartNanos, admitted),
        callback,
        message ->
            writeMetrics
                .wrapCallback(callback, receivedNanos, outcome -> outcome)
                .onFailure(ErrorCode.OVERLOADED, message));
  }

  private void startWrite(
      WriteRequest request,
      long receivedNanos,
      long deadlineStartNanos,
      ResultCallback<WriteOutcome> callback) {
    long deadlineNanos = deadlineStartNanos + timeoutNanos;
    if (waitingWrites.mustWait(deadlineNanos)) {
      int sizeBytes = request.value() == null ? 0 : request.value().length;
      waitingWrites.addRequest(
          deadlineNanos,
          sizeBytes,
          () -> startWrite(request, receivedNanos, deadlineStartNanos, callback));
      return;
    }
    ResultCallback<WriteOutcome> metered =
        writeMetrics.wrapCallback(callback, receivedNanos, outcome -> outcome);
    WriteOperation operation;
    try {
      ClusterView view = getServingView(request.key());
      checkClock();
      Operation.Start<WriteOutcome> start =
          admitRequest(request.key(), view, writeAdmission, deadlineStartNanos, metered);
      ContextToken.Decoded token = deltaFactory.decodeRequest(view.getClusterId(), request);
      operation =
          new WriteOperation(
              dispatcher, start, writeAdmission, deltaFactory, request, token, sendsSpareCopy);
    } catch (RefusedException e) {
      metered.onFailure(e.code, e.reason);
      return;
    } catch (RuntimeException e) {
      context.loop().reportRequestFailure("write decoding", e);
      metered.onFailure(ErrorCode.UNAVAILABLE, ResultCallback.INTERNAL_ERROR_MESSAGE);
      return;
    }
    dispatcher.registerOperation(operation);
    sequenceChecker.startWrite(operation);
  }

  /** A caller with many keys keeps about a thousand reads in flight, to stay within admission. */
  public void read(
      Key key, boolean allowsStale, long receivedNanos, ResultCallback<ReadResult> callback) {
    read(key, allowsStale, receivedNanos, receivedNanos, callback);
  }

  public void read(
      Key key,
      boolean allowsStale,
      long receivedNanos,
      long deadlineStartNanos,
      ResultCallback<ReadResult> callback) {
    readFlows.submitRequest(
        new FlowId(WritePriority.NORMAL, key.getHash()),
        0,
        deadlineStartNanos,
        admitted ->
            readWithState(
                key, allowsStale, receivedNanos, deadlineStartNanos, state -> {}, admitted),
        callback,
        message ->
            readMetrics
                .wrapCallback(callback, receivedNanos, ReadResult::source)
                .onFailure(ErrorCode.OVERLOADED, message));
  }

  /** The last state that {@code stateListener} gets before a result is that of the result. */
  public void readWithState(
      Key key,
      boolean allowsStale,
      long receivedNanos,
      long deadlineStartNanos,
      Consumer<KeyState> stateListener,
      ResultCallback<ReadResult> callback) {
    long deadlineNanos = deadlineStartNanos + timeoutNanos;
    if (waitingReads.mustWait(deadlineNanos)) {
      waitingReads.addRequest(
          deadlineNanos,
          0,
          () ->
              readWithState(
                  key, allowsStale, receivedNanos, deadlineStartNanos, stateListener, callback));
      return;
    }
    ResultCallback<ReadResult> metered =
        readMetrics.wrapCallback(callback, receivedNanos, ReadResult::source);
    ReadOperation operation;
    try {
      Operation.Start<ReadResult> start =
          admitRequest(key, getServingView(key), readAdmission, deadlineStartNanos, metered);
      operation = new ReadOperation(dispatcher, start, readResources, allowsStale, stateListener);
    } catch (RefusedException e) {
      metered.onFailure(e.code, e.reason);
      return;
    }
    dispatcher.registerOperation(operation);
    operation.start();
  }

  /** Reads this node's own copy, with no coordination and no read repair. */
  public void readLocal(Key key, ResultCallback<ReadResult> callback) {
    ClusterView view;
    try {
      view = getServingView(key);
    } catch (RefusedException e) {
      callback.onFailure(e.code, e.reason);
      return;
    }
    new LocalRead(context, readBudget, dispatcher.contextIssuer, key, callback)
        .start(view.getPartitionIndex(key.getSlot()), timeoutNanos);
  }

  /**
   * Gives, for each of one or more {@code keys}, the highest sequence among the live siblings that
   * have a writer in this node's own copy, or -1.
   */
  public void readLocalSequences(List<Key> keys, ResultCallback<long[]> callback) {
    ClusterView view;
    try {
      keys.forEach(key -> DeltaFactory.checkLength("key", key.getBytes(), Limits.MAX_KEY_BYTES));
      view = getServingView(keys.get(0));
    } catch (RefusedException e) {
      callback.onFailure(e.code, e.reason);
      return;
    }
    sequenceReader.readSequences(view, keys, timeoutNanos, callback);
  }

  /** Returns whether a request would be refused because it has waited too long. */
  public boolean isExpired(long deadlineStartNanos, long nowNanos) {
    return dispatcher.margin.isExpired(deadlineStartNanos + timeoutNanos, nowNanos);
  }

  /** Returns how many writes, or reads, can be in flight now without one being refused. */
  public int getAdmissionLimit() {
    return Math.min(writeAdmission.getCountLimit(), readAdmission.getCountLimit());
  }

  /**
   * Returns whether more reads would only wait or be refused. The limit falls as reads or writes
   * get slower, so that reads are held back long before congestion lowers the admission limit of
   * writes.
   */
  public boolean hasReadBacklog() {
    long latencyNanos = Math.max(NORMAL_LATENCY_NANOS, dispatcher.health.getMedianLatencyNanos());
    long maxCount = READ_BACKLOG_COUNT * NORMAL_LATENCY_NANOS / latencyNanos;
    return readResources.isSaturated()
        || readAdmission.getActiveCount() >= Math.min(maxCount, readAdmission.getCountLimit() / 2);
  }

  /** Returns the number of unfinished writes and quorum reads. */
  public int getInFlightCount() {
    return writeAdmission.getActiveCount() + readResources.getInFlightCount();
  }

  /** Returns what this node's requests have observed of {@code node}. */
  public Peer getPeer(NodeId node) {
    return dispatcher.health.getPeer(node);
  }

  /** Returns the latencies by operation name. */
  public Map<String, RequestMetrics.Durations> getDurations() {
    return Map.of("write", writeMetrics.getDurations(), "read", readMetrics.getDurations());
  }

  public Status getStatus() {
    return new Status(
        writeMetrics.getStatus(writeAdmission.getActiveCount()),
        readMetrics.getStatus(readResources.getInFlightCount()),
        dispatcher.getHedgeCount(),
        readRepair.getRepairCount());
  }

  /** The median ignores a degraded minority, which must not reduce what this node admits. */
  private void adaptAdmission() {
    boolean isCongested = dispatcher.health.getMedianLatencyNanos() > timeoutNanos / 5;
    writeAdmission.adaptLimit(isCongested);
    readAdmission.adaptLimit(isCongested);
    readResources.concurrency().closeInterval();
  }

  /** A member that starts with an empty directory fetches its view from a peer. */
  private boolean isAwaitingView() {
    return topology.getView() == null && context.loop().getNanos() - startNanos < MAX_JOIN_NANOS;
  }

  /** A node without a stamp clock needs one round trip to a peer to get it. */
  private boolean isAwaitingViewOrClock() {
    return topology.getView() == null ? isAwaitingView() : !context.stamps().isStarted();
  }

  private void checkClock() {
    if (!context.stamps().isStarted()) {
      throw new RefusedException(
          ErrorCode.UNAVAILABLE,
          "node " + context.selfId() + " has reached no peer from which to start its stamp clock");
    }
  }

  private <T> Operation.Start<T> admitRequest(
      Key key,
      ClusterView view,
      Admission admission,
      long deadlineStartNanos,
      ResultCallback<T> callback) {
    admission.checkCapacity();
    long nowNanos = context.loop().getNanos();
    if (isExpired(deadlineStartNanos, nowNanos)) {
      throw new RefusedException(
          ErrorCode.OVERLOADED,
          "the request waited "
              + NANOSECONDS.toMillis(nowNanos - deadlineStartNanos)
              + " ms to start");
    }
    return new Operation.Start<>(
        key, view, nowNanos, deadlineStartNanos + timeoutNanos, /* needsMargin= */ true, callback);
  }

  ClusterView getServingView(Key key) {
    DeltaFactory.checkLength("key", key.getBytes(), Limits.MAX_KEY_BYTES);
    return getServingView();
  }

  ClusterView getServingView() {
    ClusterView view = topology.getView();
    if (view == null) {
      throw new RefusedException(
          ErrorCode.UNAVAILABLE,
          "node "
              + context.selfId()
              + " has not joined a cluster; run weir cluster init or weir node add");
    }
    if (view.isBanned(context.selfId())) {
      throw new RefusedException(
          ErrorCode.UNAVAILABLE, "node " + context.selfId() + " was removed from the cluster");
    }
    return view;
  }
}
