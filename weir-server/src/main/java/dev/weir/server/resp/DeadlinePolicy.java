package dev.weir.server.resp;

import dev.weir.protocol.ErrorCode;

/**
 * Decides which waits count towards a command's deadline, and when a command is shed instead. Every
 * limit is a fraction of {@code request.timeout_ms}. It has no state and reads no clock.
 *
 * <p>On an unordered connection every wait counts. On an ordered one, the wait behind commands that
 * succeed is backpressure and does not count; waits for the CPU or behind failures do.
 */
record DeadlinePolicy(long timeoutNanos) {
  /** A client that never stops sending gets a new time after this, which bounds the shedding. */
  static final int MAX_BACKLOG_BYTES = 4 << 20;

  private static final int STALLED_LATENCY_MULTIPLE = 4;

  /**
   * When a command arrived, and where its deadline starts.
   *
   * @param receivedNanos when its last byte was read from the socket
   * @param isRenewable whether successes of earlier commands postpone {@code deadlineStartNanos}
   */
  record Receipt(long receivedNanos, long deadlineStartNanos, boolean isRenewable) {
    static Receipt createFixed(long receivedNanos) {
      return new Receipt(receivedNanos, receivedNanos, false);
    }
  }

  /**
   * What a command of an ordered connection has waited for until it is parsed.
   *
   * @param ageNanos includes the wait in the socket, if it is part of a backlog
   * @param turnRequestNanos when its connection asked for the current turn
   * @param isContended whether many connections wait for the CPU
   * @param quorumWaitNanos its wait behind a {@link Stall}, also in the socket
   */
  record InputWait(
      long receivedNanos,
      long ageNanos,
      long turnRequestNanos,
      boolean isStalled,
      boolean isContended,
      long quorumWaitNanos) {}

  /** A command that blocked all later replies, and appeared to have no quorum. */
  record Stall(long deadlineStartNanos, long startedNanos, long detectedNanos) {}

  /**
   * Returns the age of {@code stall}, or 0 once an operation has found a quorum. It also ends half
   * a timeout after its deadline, so that a client that never stops sending gets a new attempt.
   */
  long getQuorumWaitNanos(Stall stall, Progress connection, long nowNanos) {
    long ageNanos = nowNanos - stall.deadlineStartNanos();
    boolean hasEnded =
        connection.lastSuccessNanos - stall.detectedNanos() >= 0
            || isOvertaken(stall.startedNanos(), connection)
            || ageNanos > timeoutNanos + timeoutNanos / 2;
    return hasEnded ? 0 : ageNanos;
  }

  long getStallNanos() {
    return timeoutNanos / 5;
  }

  /** Returns whether the commands behind one that has waited this long should be read ahead. */
  boolean isBlocked(long waitNanos) {
    return waitNanos > timeoutNanos / 15;
  }

  /**
   * Returns whether an operation appears to have no quorum. A node that is only slow still reaches
   * quorums, each with a similar latency.
   */
  boolean isStalled(long startedNanos, Progress connection, long nowNanos) {
    long runningNanos = nowNanos - startedNanos;
    return runningNanos > getStallNanos()
        && (nowNanos - connection.lastSuccessNanos > getStallNanos()
            || runningNanos > STALLED_LATENCY_MULTIPLE * connection.lastLatencyNanos);
  }

  /** Returns whether an operation that started well after {@code startedNanos} has succeeded. */
  boolean isOvertaken(long startedNanos, Progress connection) {
    return isBlocked(2 * (connection.latestSuccessStartNanos - startedNanos));
  }

  /** Returns whether unparsed data commands of this age are shed. */
  boolean isExpired(long ageNanos, boolean isUnordered, boolean isContended) {
    return isUnordered ? ageNanos > timeoutNanos / 3 : ageNanos > timeoutNanos / 2 && isContended;
  }

  /**
   * Returns whether the next input inherits the age of the previous {@code backlogBytes}. The rest
   * of a delayed pipeline waits in the socket, and each read would otherwise start a new wait.
   */
  static boolean inheritsAge(boolean wasDelayed, boolean isPipelineContinued, long backlogBytes) {
    return wasDelayed && isPipelineContinued && backlogBytes < MAX_BACKLOG_BYTES;
  }

  Receipt createOrderedReceipt(InputWait wait, long nowNanos) {
    long chargedNanos =
        Math.min(nowNanos - wait.turnRequestNanos(), nowNanos - wait.receivedNanos());
    // The command may have been in the socket for as long as it took to detect the stall.
    chargedNanos += wait.isStalled() ? getStallNanos() : 0;
    // Several turns' waits for the CPU, and then a whole timeout, would exceed 2 s.
    boolean isLate = wait.isContended() && wait.ageNanos() > getStallNanos();
    chargedNanos = Math.max(chargedNanos, isLate ? wait.ageNanos() : 0);
    chargedNanos = Math.max(chargedNanos, wait.quorumWaitNanos());
    return new Receipt(wait.receivedNanos(), nowNanos - chargedNanos, !isLate);
  }

  /** Returns whether a failure after {@code runningNanos} has delayed the commands behind it. */
  boolean endsRenewal(ErrorCode code, long runningNanos) {
    return (code == ErrorCode.UNAVAILABLE || code == ErrorCode.OVERLOADED)
        && runningNanos > getStallNanos();
  }

  /**
   * Returns where the deadline of an operation starts. A slow failure ends the renewal for every
   * command that was parsed before it; otherwise successes on other keys would give each command in
   * a chain of failures a new timeout.
   */
  static long getDeadlineStartNanos(Receipt receipt, Progress connection) {
    long startNanos = receipt.deadlineStartNanos();
    return receipt.isRenewable() && !connection.hasFailedSince(startNanos)
        ? getLaterNanos(startNanos, connection.latestSuccessStartNanos)
        : startNanos;
  }

  /**
   * The same for one key of a {@code KV.MGET}. A slow node cannot read 10,000 keys within one
   * timeout, so on any connection each result renews the deadline of the keys that start later.
   */
  static long getDeadlineStartNanos(Receipt receipt, Progress connection, Progress command) {
    long startNanos = getDeadlineStartNanos(receipt, connection);
    return command.hasFailedSince(receipt.deadlineStartNanos())
        ? startNanos
        : getLaterNanos(startNanos, command.lastSuccessNanos);
  }

  static long getLaterNanos(long leftNanos, long rightNanos) {
    return leftNanos - rightNanos > 0 ? leftNanos : rightNanos;
  }
}
