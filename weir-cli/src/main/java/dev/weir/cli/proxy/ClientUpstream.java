package dev.weir.cli.proxy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.weir.client.Sibling;
import dev.weir.client.WeirClient;
import dev.weir.client.WriteOptions;
import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.RequestMetrics;
import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.runtime.EventLoop;
import dev.weir.core.store.ValueBudget;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Reply;
import dev.weir.protocol.WriteOutcome;
import dev.weir.server.auth.UserDirectory;
import dev.weir.server.auth.UserPoller;
import dev.weir.server.data.RequestException;
import dev.weir.server.health.ClusterStatus;
import dev.weir.server.health.Readiness;
import dev.weir.server.resp.Upstream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs a proxy's commands on the Java client. Thread ownership: as for {@link Upstream}. */
final class ClientUpstream implements Upstream {
  /** Lets each connection use the full depth of a pipeline. The client paces each node. */
  private static final int ADMISSION_LIMIT = 8_192;

  /** Past this many running reads, each connection's further reads wait in the port. */
  private static final int READ_BACKLOG_COUNT = 256;

  /** An upper estimate of a sibling's objects and its writer. */
  private static final int SIBLING_OVERHEAD_BYTES = 320;

  private static final String NO_COPY_MESSAGE =
      "a proxy stores no copy; send this command to a node";

  /** A reply does not show the generated actor of a write without a writer. */
  private static final Actor NO_WRITER = new Actor(false, new byte[0]);

  private final EventLoop loop;
  private final WeirClient client;
  private final ClusterMonitor monitor;
  private final PendingRequests writes;
  private final PendingRequests reads;
  private final RequestMetrics writeMetrics;
  private final RequestMetrics readMetrics;
  private boolean isDraining;

  private ClientUpstream(EventLoop loop, ValueBudget budget, WeirClient client, Duration timeout) {
    this.loop = loop;
    this.client = client;
    monitor = new ClusterMonitor(client);
    writeMetrics = new RequestMetrics(loop);
    readMetrics = new RequestMetrics(loop);
    writes = new PendingRequests(loop, budget, timeout.toNanos());
    reads = new PendingRequests(loop, budget, timeout.toNanos());
  }

  /** Takes ownership of {@code client}. Blocks until the first health probes have a result. */
  static ClientUpstream start(
      EventLoop loop, ValueBudget budget, WeirClient client, Duration timeout) {
    var upstream = new ClientUpstream(loop, budget, client, timeout);
    upstream.monitor.startProbing(loop);
    return upstream;
  }

  @Override
  public void admitRequest(long receivedNanos) {
    if (isDraining) {
      throw new RequestException(ErrorCode.OVERLOADED, "this proxy is shutting down");
    }
  }

  @Override
  public void write(
      WriteRequest request,
      long receivedNanos,
      long deadlineStartNanos,
      ResultCallback<WriteOutcome> callback) {
    if (request.checkLimits(callback)) {
      long startNanos = loop.getNanos(); // Precedes the check of the deadline.
      writes.startRequest(
          () -> sendWrite(request, receivedNanos, startNanos),
          outcome -> 0,
          deadlineStartNanos,
          writeMetrics.wrapCallback(callback, receivedNanos, outcome -> outcome));
    }
  }

  private CompletableFuture<WriteOutcome> sendWrite(
      WriteRequest request, long receivedNanos, long startNanos) {
    byte[] writer = request.writer();
    byte[] context = request.context();
    byte[] value = request.value();
    WriteOptions options =
        writer == null
            ? WriteOptions.NONE
            : WriteOptions.ofWriter(writer, request.sequence()).withEpoch(request.epoch());
    options =
        options
            .withStartNanos(startNanos)
            .withReceivedNanos(receivedNanos)
            .withPriority(request.priority());
    if (context != null) {
      options = options.withContext(new String(context, ISO_8859_1));
    }
    if (request.ttlSeconds() != 0) {
      options = options.withTtl(Duration.ofSeconds(request.ttlSeconds()));
    }
    if (request.latestKey() != null) {
      options = options.withLatestKey(request.latestKey().getBytes());
    }
    byte[] key = request.key().getBytes();
    return value == null ? client.delete(key, options) : client.put(key, value, options);
  }

  @Override
  public void read(
      Key key,
      boolean allowsStale,
      long receivedNanos,
      long deadlineStartNanos,
      ResultCallback<ReadResult> callback) {
    reads.startRequest(
        () ->
            (allowsStale ? client.getStale(key.getBytes()) : client.get(key.getBytes()))
                .thenApply(
                    result ->
                        new ReadResult(
                            result.context().getBytes(ISO_8859_1),
                            result.siblings().stream().map(ClientUpstream::convertSibling).toList(),
                            result.source(),
                            ReadTime.INITIAL)),
        ClientUpstream::estimateResultBytes,
        deadlineStartNanos,
        readMetrics.wrapCallback(callback, receivedNanos, ReadResult::source));
  }

  private static long estimateResultBytes(ReadResult result) {
    long resultBytes = result.context().length;
    for (Version sibling : result.siblings()) {
      resultBytes += SIBLING_OVERHEAD_BYTES + sibling.valueLength();
    }
    return resultBytes;
  }

  private static Version convertSibling(Sibling sibling) {
    byte[] writer = sibling.writer();
    var dot = new Dot(writer == null ? NO_WRITER : new Actor(true, writer), sibling.sequence(), 0);
    return Version.ofValue(dot, sibling.timestampMs(), Version.NEVER_EXPIRES, sibling.value());
  }

  @Override
  public void forwardQuery(
      @Nullable String userName,
      List<byte[]> arguments,
      long deadlineStartNanos,
      ResultCallback<Reply> callback) {
    reads.startRequest(
        () -> client.forwardQuery(userName, arguments),
        Reply::estimateSizeBytes,
        deadlineStartNanos,
        callback);
  }

  @Override
  public AutoCloseable startUserPolling(UserDirectory users) {
    return client.getUser() == null
        ? new UserPoller(client::forwardQuery, users).start()
        : () -> {};
  }

  @Override
  public void readLocal(Key key, ResultCallback<ReadResult> callback) {
    callback.onFailure(ErrorCode.ERR, NO_COPY_MESSAGE);
  }

  @Override
  public void readLocalSequences(List<Key> keys, ResultCallback<long[]> callback) {
    callback.onFailure(ErrorCode.ERR, NO_COPY_MESSAGE);
  }

  @Override
  public boolean isExpired(long deadlineStartNanos, long nowNanos) {
    return reads.isExpired(deadlineStartNanos, nowNanos);
  }

  @Override
  public boolean hasReadBacklog() {
    return reads.getActiveCount() >= READ_BACKLOG_COUNT;
  }

  @Override
  public int getAdmissionLimit() {
    return ADMISSION_LIMIT;
  }

  @Override
  public Map<String, RequestMetrics> getRequestMetrics() {
    return Map.of("write", writeMetrics, "read", readMetrics);
  }

  @Override
  public Readiness getReadiness() {
    return isDraining ? Readiness.DRAINING : monitor.getReadiness();
  }

  @Override
  public ClusterStatus getStatus() {
    return monitor.getStatus();
  }

  @Override
  public void startDrain() {
    isDraining = true;
  }

  @Override
  public void close() {
    client.close();
  }
}
