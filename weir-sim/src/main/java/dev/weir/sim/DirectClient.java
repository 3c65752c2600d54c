package dev.weir.sim;

import dev.weir.core.request.coordinator.DirectService;
import dev.weir.core.request.coordinator.DirectWriteBatch;
import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.WriteOutcome;
import dev.weir.protocol.direct.ClockSample;
import dev.weir.protocol.direct.DirectQuorum;
import dev.weir.protocol.direct.DirectRefusal;
import dev.weir.protocol.direct.DirectReply;
import dev.weir.protocol.direct.DirectRole;
import dev.weir.protocol.direct.DirectTime;
import dev.weir.protocol.direct.NodeClock;
import dev.weir.protocol.direct.Recipients;
import dev.weir.protocol.direct.ReplicaAck;
import dev.weir.sim.runtime.SimulatedLoop;
import dev.weir.sim.runtime.Simulator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the Java client's {@link DirectQuorum} and {@link NodeClock} against simulated nodes. Where
 * that client would fall back to a coordinator, a request fails with {@link #NO_RESULT}.
 */
public final class DirectClient {
  public static final String NO_RESULT = "the direct request has no result";

  /** A connection to one process. */
  private record Link(SimulatedLoop loop, DirectService service, NodeClock clock) {}

  /** One record of a batch, and the receiver of its result. */
  public record Write(
      WriteRequest request,
      DirectTime time,
      Recipients recipients,
      ResultCallback<Long> callback) {}

  private interface Call<R> {
    void run(Link link, DirectRole role, ResultCallback<R> callback);
  }

  private final Simulator simulator;
  private final LongSupplier messageDelayNanos;
  private final Map<SimulatedHost, Link> links = new HashMap<>();
  private final Map<Link, List<Write>> openBatches = new HashMap<>();
  private long batchWindowNanos;

  public DirectClient(Simulator simulator, LongSupplier messageDelayNanos) {
    this.simulator = simulator;
    this.messageDelayNanos = messageDelayNanos;
  }

  /** The writes that reach a node within {@code windowNanos} of the first then form one batch. */
  public void setBatchWindowNanos(long windowNanos) {
    batchWindowNanos = windowNanos;
  }

  private void addToBatch(Link link, Write write) {
    List<Write> writes = openBatches.computeIfAbsent(link, unused -> new ArrayList<>());
    writes.add(write);
    Runnable submit =
        () ->
            writeBatch(
                link.service,
                Objects.requireNonNull(openBatches.remove(link)),
                link.loop.getNanos());
    if (batchWindowNanos == 0) {
      submit.run();
    } else if (writes.size() == 1) {
      link.loop.schedule(batchWindowNanos, submit);
    }
  }

  public static void writeBatch(DirectService service, List<Write> writes, long receivedNanos) {
    var batch = new DirectWriteBatch(writes.size());
    for (Write write : writes) {
      batch.addWrite(write.request(), write.time(), write.recipients());
    }
    service.writeBatch(
        batch,
        receivedNanos,
        () -> {
          for (int index = 0; index < writes.size(); index++) {
            ErrorCode code = batch.getErrorCode(index);
            if (code == null) {
              writes.get(index).callback().onSuccess(batch.getAck(index));
            } else {
              writes.get(index).callback().onFailure(code, batch.getErrorMessage(index));
            }
          }
        });
  }

  public void pollClocks(List<SimulatedHost> hosts) {
    long sentNanos = simulator.getNanos();
    for (Link link : getLinks(hosts.stream().filter(SimulatedHost::isRunning).toList())) {
      this.<ClockSample>sendMessage(
          link,
          link.service::sampleClock,
          response -> {
            if (response.isSuccess()) {
              link.clock.recordSample(response.getResult(), sentNanos, simulator.getNanos());
            }
          });
    }
  }

  public boolean hasCurrentClock(SimulatedHost host) {
    return host.isRunning() && getLink(host).clock.isCurrent(simulator.getNanos());
  }

  /** The first of {@code recipients} is the primary. All have a current clock. */
  public void write(
      List<SimulatedHost> recipients, WriteRequest request, ResultCallback<WriteOutcome> callback) {
    write(recipients, null, request, callback);
  }

  /** The quorum is late after one message delay, so that {@code HINTED} races with {@code OK}. */
  public void write(
      List<SimulatedHost> replicas,
      @Nullable SimulatedHost fallbackHost,
      WriteRequest request,
      ResultCallback<WriteOutcome> callback) {
    Link fallback = fallbackHost == null ? null : getLink(fallbackHost);
    List<NodeClock> clocks = new ArrayList<>(getLinks(replicas).stream().map(Link::clock).toList());
    var recipients = Recipients.fromClocks(clocks, fallback == null ? null : fallback.clock);
    if (fallback != null) {
      clocks.add(fallback.clock);
    }
    DirectTime time = NodeClock.computeWriteTime(clocks, simulator.getNanos());
    Call<Long> call =
        (link, role, onVote) ->
            addToBatch(link, new Write(request, time, recipients.selectForRole(role), onVote));
    var attempt = new Attempt<>(getLinks(replicas), fallback, call, DirectReply::ofWrite, callback);
    attempt.hintedResult = WriteOutcome.HINTED;
    attempt.start();
  }

  public void read(List<SimulatedHost> recipients, Key key, ResultCallback<ReadResult> callback) {
    Call<DirectReply<ReadResult>> call =
        (link, role, onReply) -> link.service.read(key, role, link.loop.getNanos(), onReply);
    new Attempt<>(getLinks(recipients), /* fallback= */ null, call, reply -> reply, callback)
        .start();
  }

  private List<Link> getLinks(List<SimulatedHost> hosts) {
    return hosts.stream().map(this::getLink).toList();
  }

  private Link getLink(SimulatedHost host) {
    Link link = links.get(host);
    if (link == null || link.loop.isKilled()) {
      link = new Link(host.getLoop(), host.getNode().getDirect(), new NodeClock());
      links.put(host, link);
    }
    return link;
  }

  private <R> void sendMessage(
      Link link, Consumer<ResultCallback<R>> call, Consumer<Response<R>> onResponse) {
    var callback =
        Response.<R>createCallback(
            response ->
                simulator.schedule(
                    messageDelayNanos.getAsLong(), () -> onResponse.accept(response)));
    simulator.schedule(
        messageDelayNanos.getAsLong(), () -> link.loop.execute(() -> call.accept(callback)));
  }

  private final class Attempt<R, T> {
    private final List<Link> recipients;
    private final @Nullable Link fallback;
    private final Call<R> call;
    private final Function<R, DirectReply<T>> parser;
    private final ResultCallback<T> callback;
    private final DirectQuorum<Link, T> quorum;
    private @Nullable T hintedResult;
    private boolean isFinished;

    Attempt(
        List<Link> recipients,
        @Nullable Link fallback,
        Call<R> call,
        Function<R, DirectReply<T>> parser,
        ResultCallback<T> callback) {
      this.recipients = recipients;
      this.fallback = fallback;
      this.call = call;
      this.parser = parser;
      this.callback = callback;
      quorum = new DirectQuorum<>(recipients.size(), fallback != null, simulator.getNanos());
    }

    void start() {
      for (int index = 0; index < recipients.size(); index++) {
        sendCopy(recipients.get(index), index == 0 ? DirectRole.PRIMARY : DirectRole.SECONDARY);
      }
      simulator.schedule(
          SimulatedCluster.REQUEST_TIMEOUT.toNanos(),
          () -> failRequest(ErrorCode.UNAVAILABLE, NO_RESULT));
    }

    private void sendToFallback(Link link) {
      DirectClient.this.<R>sendMessage(
          link,
          onReply -> call.run(link, DirectRole.FALLBACK, onReply),
          reply -> {
            long receipt =
                reply.isSuccess() ? parser.apply(reply.getResult()).vote() : ReplicaAck.NONE;
            applyDecision(quorum.recordReceipt(receipt, simulator.getNanos()));
          });
      simulator.schedule(
          messageDelayNanos.getAsLong(), () -> applyDecision(quorum.recordLateQuorum()));
    }

    private void sendCopy(Link link, DirectRole role) {
      DirectClient.this.<R>sendMessage(
          link, onReply -> call.run(link, role, onReply), reply -> handleReply(link, reply));
    }

    private void handleReply(Link link, Response<R> reply) {
      DirectQuorum.Decision decision = recordReply(link, reply);
      if (decision == DirectQuorum.Decision.SUPERSEDED) {
        failRequest(ErrorCode.SUPERSEDED, reply.getErrorMessage());
      }
      applyDecision(decision);
      if (fallback != null && !isFinished && quorum.tryStartFallback()) {
        sendToFallback(fallback);
      }
    }

    private void applyDecision(DirectQuorum.Decision decision) {
      if (isFinished) {
        return;
      }
      switch (decision) {
        case WAIT, SUPERSEDED -> {}
        case FETCH -> sendCopy(quorum.getSource(), DirectRole.FETCH);
        case SUCCEED -> completeRequest(quorum.getResult());
        case HINTED -> completeRequest(Objects.requireNonNull(hintedResult));
        case FALL_BACK -> failRequest(ErrorCode.UNAVAILABLE, NO_RESULT);
      }
    }

    private DirectQuorum.Decision recordReply(Link link, Response<R> reply) {
      if (reply.isSuccess()) {
        return quorum.recordReply(link, parser.apply(reply.getResult()), simulator.getNanos());
      }
      if (reply.getErrorCode() != ErrorCode.SUPERSEDED) {
        return quorum.recordFailure();
      }
      var refusal = DirectRefusal.parseMessage(reply.getErrorMessage().split(" ", 2)[1]);
      return quorum.recordSuperseded(refusal.vote(), simulator.getNanos());
    }

    private void completeRequest(T result) {
      isFinished = true;
      callback.onSuccess(result);
    }

    private void failRequest(ErrorCode code, String message) {
      if (!isFinished) {
        isFinished = true;
        callback.onFailure(code, message);
      }
    }
  }
}
