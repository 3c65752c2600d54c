package dev.weir.server.resp;

import dev.weir.server.loop.NettyEventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/**
 * Gives the connections that have input turns in rotation, for a bounded time per loop pass.
 *
 * <p>Peer frames and disk completions finish admitted work and get no such bound. A node that is
 * short of CPU therefore admits less instead of missing every deadline, whatever its speed. See
 * journal/network-batching.md.
 *
 * <p>Thread ownership: the event loop only.
 */
final class InputScheduler {
  private static final long PASS_BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Fewer waiting connections indicate a pause of the process, not a queue. */
  private static final int CONTENDED_CONNECTION_COUNT = 16;

  private static final long CONTENDED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** Bounds the heap that incomplete requests take, apart from small ones. */
  private static final long MAX_PARTIAL_BYTES = Runtime.getRuntime().maxMemory() / 8;

  private static final long GUARANTEED_PARTIAL_BYTES = 8192;

  private final NettyEventLoop loop;

  /** Past this total, a connection reads again only when it has no unparsed input. */
  private final long maxInputBytes;

  private final ArrayDeque<ClientConnection> readyConnections = new ArrayDeque<>();
  private final Runnable runTask = this::runTurns;
  private boolean isScheduled;
  private long inputBytes;
  private long partialBytes;
  private long shedRequestCount;

  InputScheduler(NettyEventLoop loop, long maxInputBytes) {
    this.maxInputBytes = maxInputBytes;
    this.loop = loop;
  }

  /** Queues one call of {@link ClientConnection#runTurn}. */
  void requestTurn(ClientConnection connection) {
    readyConnections.add(connection);
    scheduleTurns();
  }

  private void scheduleTurns() {
    if (!isScheduled && !readyConnections.isEmpty()) {
      isScheduled = true;
      loop.executeAfterNextRead(runTask);
    }
  }

  private void runTurns() {
    long startNanos = loop.getNanos();
    long nowNanos = startNanos;
    while (!readyConnections.isEmpty() && nowNanos - startNanos < PASS_BUDGET_NANOS) {
      readyConnections.remove().runTurn(nowNanos);
      nowNanos = loop.getNanos();
    }
    isScheduled = false;
    scheduleTurns();
  }

  void addInputBytes(long delta) {
    inputBytes += delta;
  }

  /** Returns whether input has arrived although reading was off, as Netty does after a FIN. */
  boolean isInputOverflowing() {
    return inputBytes >= 2 * maxInputBytes;
  }

  boolean isInputFull() {
    return inputBytes >= maxInputBytes;
  }

  /** Returns whether a connection that waited {@code turnWaitNanos} did so behind many others. */
  boolean isContended(long turnWaitNanos) {
    return turnWaitNanos > CONTENDED_WAIT_NANOS
        && readyConnections.size() >= CONTENDED_CONNECTION_COUNT;
  }

  void addPartialBytes(long delta) {
    partialBytes += delta;
  }

  /** Returns the size that a request may reach, of which {@code ownBytes} are already counted. */
  long getAvailableBytes(long ownBytes) {
    return Math.max(GUARANTEED_PARTIAL_BYTES, MAX_PARTIAL_BYTES - partialBytes + ownBytes);
  }

  void recordShedRequest() {
    shedRequestCount++;
  }

  long getShedRequestCount() {
    return shedRequestCount;
  }
}
