package dev.weir.server.resp;

import dev.weir.protocol.CommandSkipper;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Gives the connections that have input turns in rotation, for a bounded time per loop pass.
 *
 * <p>Peer frames and disk completions finish admitted work and get no such bound. A node that is
 * short of CPU therefore admits less instead of missing every deadline, whatever its speed. See
 * journal/network-batching.md.
 *
 * <p>Each {@link Session.Role} has its own rotation and time, so no number of readers or new
 * connections delays a writer.
 *
 * <p>Input that has waited too long is shed outside the rotation, which can take seconds.
 *
 * <p>Thread ownership: the event loop only.
 */
final class InputScheduler {
  private static final long PASS_BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

  /** Background work lengthens a pass, so the budget grows with the wait, up to this. */
  private static final long MAX_PASS_BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final int WAIT_TO_BUDGET_RATIO = 4;

  /**
   * A direct write is a replica's work and causes none on other nodes. Like a peer's frame it must
   * keep up, so direct writers get as much time as the rest of the pass, up to this.
   */
  private static final long MAX_DIRECT_BUDGET_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /** Fewer waiting connections indicate a pause of the process, not a queue. */
  private static final int CONTENDED_CONNECTION_COUNT = 16;

  private static final long CONTENDED_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  private final LongSupplier clock;
  private final Executor passExecutor;

  /** Past this total, a connection reads again only when it has no unparsed input. */
  private final long maxInputBytes;

  private final ArrayDeque<ClientConnection> readyWriters = new ArrayDeque<>();
  private final ArrayDeque<ClientConnection> readyDirectWriters = new ArrayDeque<>();
  private final ArrayDeque<ClientConnection> readyUnclassified = new ArrayDeque<>();
  private final ArrayDeque<ClientConnection> readyReaders = new ArrayDeque<>();
  private final ArrayDeque<ClientConnection> expiredConnections = new ArrayDeque<>();
  private final CommandSkipper skipper = new CommandSkipper(Command::isDataCommand);
  private final Runnable runTask = this::runTurns;
  private boolean isScheduled;
  private long lastRunEndNanos;
  private long inputBytes;
  private long shedRequestCount;

  /** {@code passExecutor} runs a task once the sockets have been read again. */
  InputScheduler(LongSupplier clock, Executor passExecutor, long maxInputBytes) {
    this.maxInputBytes = maxInputBytes;
    this.clock = clock;
    this.passExecutor = passExecutor;
  }

  long getNanos() {
    return clock.getAsLong();
  }

  /** Queues one call of {@link ClientConnection#runTurn}. */
  void requestTurn(ClientConnection connection) {
    getRotation(connection).add(connection);
    scheduleTurns();
  }

  private ArrayDeque<ClientConnection> getRotation(ClientConnection connection) {
    return switch (connection.getRole()) {
      case WRITER -> readyWriters;
      case DIRECT_WRITER -> readyDirectWriters;
      case UNCLASSIFIED -> readyUnclassified;
      case READER -> readyReaders;
    };
  }

  /** Queues one call of {@link ClientConnection#shedExpiredInput}. */
  void requestShedding(ClientConnection connection) {
    expiredConnections.add(connection);
    scheduleTurns();
  }

  private void scheduleTurns() {
    if (!isScheduled
        && !(readyWriters.isEmpty()
            && readyDirectWriters.isEmpty()
            && readyUnclassified.isEmpty()
            && readyReaders.isEmpty()
            && expiredConnections.isEmpty())) {
      isScheduled = true;
      lastRunEndNanos = getNanos();
      passExecutor.execute(runTask);
    }
  }

  private void runTurns() {
    long startNanos = shedExpiredInput();
    long waitNanos = startNanos - lastRunEndNanos;
    long budgetNanos =
        Math.max(
            PASS_BUDGET_NANOS, Math.min(MAX_PASS_BUDGET_NANOS, waitNanos / WAIT_TO_BUDGET_RATIO));
    long directBudgetNanos =
        Math.max(PASS_BUDGET_NANOS, Math.min(MAX_DIRECT_BUDGET_NANOS, waitNanos));
    long nowNanos = runRotation(readyWriters, startNanos, budgetNanos);
    nowNanos = runRotation(readyDirectWriters, nowNanos, directBudgetNanos);
    nowNanos = runRotation(readyUnclassified, nowNanos, budgetNanos);
    runRotation(readyReaders, nowNanos, budgetNanos);
    isScheduled = false;
    scheduleTurns();
  }

  /** Returns the time at its end. */
  private long runRotation(
      ArrayDeque<ClientConnection> rotation, long startNanos, long budgetNanos) {
    long nowNanos = startNanos;
    while (!rotation.isEmpty() && nowNanos - startNanos < budgetNanos) {
      rotation.remove().runTurn(nowNanos);
      nowNanos = getNanos();
    }
    return nowNanos;
  }

  /** Takes up to half of the loop's time, however long a pass is. Returns the time at its end. */
  private long shedExpiredInput() {
    long nowNanos = getNanos();
    long endNanos = nowNanos + Math.max(PASS_BUDGET_NANOS, nowNanos - lastRunEndNanos);
    while (!expiredConnections.isEmpty() && nowNanos - endNanos < 0) {
      expiredConnections.remove().shedExpiredInput(nowNanos);
      nowNanos = getNanos();
    }
    return nowNanos;
  }

  /** Discards data commands at the start of {@code input}, and returns their count. */
  int skipDataCommands(ByteBuf input) {
    return skipper.skipCommands(input);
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

  /** Returns whether a read may have the full size, given that it will be shed at once. */
  boolean hasCapacityToShed() {
    return inputBytes < maxInputBytes + maxInputBytes / 2;
  }

  /**
   * Returns whether many connections wait in the rotation of {@code connection}, the first for
   * long.
   */
  boolean isContended(ClientConnection connection, long nowNanos) {
    ArrayDeque<ClientConnection> rotation = getRotation(connection);
    return rotation.size() >= CONTENDED_CONNECTION_COUNT
        && nowNanos - rotation.element().getTurnRequestNanos() > CONTENDED_WAIT_NANOS;
  }

  void recordShedRequests(int count) {
    shedRequestCount += count;
  }

  long getShedRequestCount() {
    return shedRequestCount;
  }
}
