package dev.weir.server.resp;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each operation of one connection starts. On one key, a read waits for earlier writes
 * and a write for earlier reads; writes commute, so they do not wait for each other. Reads also
 * share a window that shrinks as their results grow, which bounds the memory that they can claim. A
 * stalled read leaves that window.
 *
 * <p>Thread ownership: the event loop only.
 */
final class KeySequencer {
  /** Each started operation calls {@link #finishOperation} exactly once, possibly at once. */
  abstract static class Operation {
    private final long keyHash;
    private final boolean isWrite;
    private boolean holdsLock;
    private @Nullable WriteGroup writeGroup;
    private boolean isStalled;
    private boolean isRangeRead;

    Operation(long keyHash, boolean isWrite) {
      this.keyHash = keyHash;
      this.isWrite = isWrite;
    }

    abstract void start();

    final boolean isStalled() {
      return isStalled;
    }

    /** A read may return false while another read of its command is running. */
    boolean canStart() {
      return true;
    }

    /** Returns whether this range read would wait for those of other connections. */
    boolean hasBacklog() {
      return false;
    }

    /** Returns whether {@link #start} would fail at once, because the deadline has passed. */
    boolean isExpired(long nowNanos) {
      return false;
    }
  }

  /** The position of a write on its second key. The write's {@code start} runs once per key. */
  static final class SecondKeyLock extends Operation {
    private final Operation write;

    SecondKeyLock(long keyHash, Operation write) {
      super(keyHash, true);
      this.write = write;
    }

    @Override
    void start() {
      write.start();
    }
  }

  /** The operations on one key hash. A collision only adds an unnecessary wait. */
  private static final class KeyLock {
    boolean isWrite;
    int holderCount;
    @Nullable ArrayDeque<Operation> waiters;
  }

  /** The unfinished writes between two reads, and the read that follows them. */
  private static final class WriteGroup {
    int writeCount;
    @Nullable Operation nextRead;
  }

  /** Holds back each read until the writes before it have finished. No write waits. */
  private static final class WriteOrder {
    private final ArrayDeque<WriteGroup> groups = new ArrayDeque<>(1);

    WriteGroup getOpenGroup() {
      if (groups.isEmpty() || groups.getLast().nextRead != null) {
        groups.add(new WriteGroup());
      }
      return groups.getLast();
    }

    /** Returns whether no write is unfinished. */
    boolean releaseReads(ReadWindow window) {
      while (!groups.isEmpty() && groups.element().writeCount == 0) {
        Operation read = groups.remove().nextRead;
        if (read != null) {
          window.readyReads.add(read);
        }
      }
      return groups.isEmpty();
    }
  }

  /** The reads of one kind that may start, and the number of those that run. */
  private static final class ReadWindow {
    final ArrayDeque<Operation> readyReads = new ArrayDeque<>();
    int runningCount;
  }

  /** The reads of one command, of which those from {@code nextIndex} on do not exist yet. */
  private static final class ReadBatch {
    final int readCount;
    final IntFunction<Operation> readFactory;
    int nextIndex;

    ReadBatch(int readCount, IntFunction<Operation> readFactory) {
      this.readCount = readCount;
      this.readFactory = readFactory;
    }
  }

  private static final long READ_WINDOW_BYTES = 4 << 20;
  private static final int MIN_READ_WINDOW = 4;
  private static final int MAX_READ_WINDOW = 1024;
  private static final long INITIAL_RESULT_BYTES = READ_WINDOW_BYTES / 16;

  /** While the node has a backlog of reads, an ordered connection's further reads wait here. */
  private static final int BACKLOG_READ_WINDOW = 16;

  /**
   * The node runs few range reads at once, and would refuse the rest of a long pipeline. While it
   * has a backlog, each connection runs one.
   */
  private static final int MAX_ORDERED_RANGE_COUNT = 16;

  /** Without this, each result would start the next read, outside the scheduler's time limits. */
  private static final int MAX_READ_STARTS_PER_TURN = 256;

  private final BooleanSupplier isOutputFull;
  private final BooleanSupplier hasReadBacklog;
  private final Runnable turnRequester;
  private final Long2ObjectOpenHashMap<KeyLock> locks = new Long2ObjectOpenHashMap<>();
  private final ArrayDeque<Operation> readyWrites = new ArrayDeque<>();
  private final ReadWindow keyWindow = new ReadWindow();
  private final ReadWindow rangeWindow = new ReadWindow();
  private final WriteOrder rangeOrder = new WriteOrder();

  /** Replaces {@link #locks} once writes pass reads. */
  private final Long2ObjectOpenHashMap<WriteOrder> keyOrders = new Long2ObjectOpenHashMap<>();

  /** Follows every other submitted operation on a key. */
  private @Nullable ReadBatch lastBatch;

  private long expectedResultBytes = INITIAL_RESULT_BYTES;
  private int stalledReadCount;
  private int operationCount;
  private int writeCount;
  private int turnReadStartCount;
  private boolean isStarting;
  private boolean doReadsHoldLocks = true;

  /** {@code turnRequester} schedules a call of {@link #startTurn}. */
  KeySequencer(
      BooleanSupplier isOutputFull, BooleanSupplier hasReadBacklog, Runnable turnRequester) {
    this.hasReadBacklog = hasReadBacklog;
    this.turnRequester = turnRequester;
    this.isOutputFull = isOutputFull;
  }

  /**
   * Lets writes pass the reads submitted from now on. A read without a quorum takes its whole
   * deadline, and on a shared connection it would use up the deadline of another caller's write.
   */
  void allowWritesToPassReads() {
    doReadsHoldLocks = false;
  }

  /** Returns the number of waiting and running operations, without the stalled reads. */
  int getOperationCount() {
    return operationCount - stalledReadCount;
  }

  int getWriteCount() {
    return writeCount;
  }

  /** Frees the window slot of a running {@code read}. It keeps its position on its key. */
  void recordStall(Operation read) {
    read.isStalled = true;
    getWindow(read).runningCount--;
    stalledReadCount++;
    startReadyOperations();
  }

  /** Submits a read of unknown keys. It waits for all earlier writes, and no write waits for it. */
  void submitAfterWrites(Operation read) {
    operationCount++;
    read.isRangeRead = true;
    rangeOrder.getOpenGroup().nextRead = read;
    rangeOrder.releaseReads(rangeWindow);
    startReadyOperations();
  }

  /** Returns whether a write to this key would start at once. */
  boolean canStartWrite(long keyHash) {
    queueWholeBatch();
    KeyLock lock = locks.get(keyHash);
    return lock == null || (lock.isWrite && (lock.waiters == null || lock.waiters.isEmpty()));
  }

  void submitOperation(Operation operation) {
    queueWholeBatch();
    operationCount++;
    writeCount += operation.isWrite ? 1 : 0;
    queueOperation(operation);
    startReadyOperations();
  }

  /** Call just before submitting its write. It counts as no operation. */
  void submitLock(Operation secondKeyLock) {
    queueWholeBatch();
    queueOperation(secondKeyLock);
  }

  /**
   * Submits one or more reads. Each is created only when it is next to start, or when a later
   * operation needs its position. Thousands of waiting reads would prolong every collection pause.
   */
  void submitReads(int readCount, IntFunction<Operation> readFactory) {
    queueWholeBatch();
    operationCount += readCount;
    lastBatch = new ReadBatch(readCount, readFactory);
    startReadyOperations();
  }

  private void queueWholeBatch() {
    queueBatchReads(Integer.MAX_VALUE);
  }

  private void queueBatchReads(int maxReadyCount) {
    while (lastBatch != null && keyWindow.readyReads.size() < maxReadyCount) {
      queueOperation(lastBatch.readFactory.apply(lastBatch.nextIndex++));
      if (lastBatch.nextIndex == lastBatch.readCount) {
        lastBatch = null;
      }
    }
  }

  private void queueOperation(Operation operation) {
    if (!doReadsHoldLocks) {
      queueUnordered(operation);
      return;
    }
    if (operation.isWrite) {
      joinGroup(rangeOrder, operation);
    }
    KeyLock lock = locks.get(operation.keyHash);
    if (lock == null) {
      lock = new KeyLock();
      locks.put(operation.keyHash, lock);
    }
    if ((lock.waiters == null || lock.waiters.isEmpty()) && canGrant(lock, operation)) {
      grantLock(lock, operation);
      removeIfFree(lock, operation.keyHash);
    } else {
      if (lock.waiters == null) {
        lock.waiters = new ArrayDeque<>();
      }
      lock.waiters.add(operation);
    }
  }

  /** Range reads do not wait here: on a shared connection, earlier writes are other callers'. */
  private void queueUnordered(Operation operation) {
    if (operation.isWrite) {
      joinGroup(
          keyOrders.computeIfAbsent(operation.keyHash, unused -> new WriteOrder()), operation);
      readyWrites.add(operation);
    } else if (keyOrders.containsKey(operation.keyHash)) {
      keyOrders.get(operation.keyHash).getOpenGroup().nextRead = operation;
    } else {
      keyWindow.readyReads.add(operation);
    }
  }

  private static void joinGroup(WriteOrder order, Operation write) {
    write.writeGroup = order.getOpenGroup();
    write.writeGroup.writeCount++;
  }

  /** Call for each successful read. A failure says nothing about the size, and widens no window. */
  void recordResult(long resultBytes) {
    expectedResultBytes = Math.max(resultBytes, expectedResultBytes - expectedResultBytes / 8);
  }

  void finishOperation(Operation operation) {
    operationCount--;
    writeCount -= operation.isWrite ? 1 : 0;
    if (operation.isStalled) {
      stalledReadCount--;
    } else if (!operation.isWrite) {
      getWindow(operation).runningCount--;
    }
    releaseOperation(operation);
    startReadyOperations();
  }

  /** Gives up the position of {@code operation} on its key, and starts nothing. */
  void releaseOperation(Operation operation) {
    if (operation.writeGroup != null) {
      operation.writeGroup.writeCount--;
      if (operation.holdsLock) {
        rangeOrder.releaseReads(rangeWindow);
      } else if (keyOrders.get(operation.keyHash).releaseReads(keyWindow)) {
        keyOrders.remove(operation.keyHash);
      }
    }
    if (operation.holdsLock) {
      releaseLock(operation.keyHash);
    }
  }

  private void releaseLock(long keyHash) {
    KeyLock lock = locks.get(keyHash);
    lock.holderCount--;
    while (lock.waiters != null
        && !lock.waiters.isEmpty()
        && canGrant(lock, lock.waiters.element())) {
      grantLock(lock, lock.waiters.remove());
    }
    removeIfFree(lock, keyHash);
  }

  private void removeIfFree(KeyLock lock, long keyHash) {
    if (lock.holderCount == 0) {
      locks.remove(keyHash);
    }
  }

  /** Iterates, so that operations that finish at once do not recurse. */
  private void startReadyOperations() {
    if (isStarting) {
      return;
    }
    isStarting = true;
    try {
      queueBatchReads(1);
      while (!readyWrites.isEmpty() || canStartRead(keyWindow) || canStartRead(rangeWindow)) {
        if (!readyWrites.isEmpty()) {
          readyWrites.remove().start();
        } else if (turnReadStartCount < MAX_READ_STARTS_PER_TURN) {
          turnReadStartCount++;
          ReadWindow window = canStartRead(rangeWindow) ? rangeWindow : keyWindow;
          window.runningCount++;
          window.readyReads.remove().start();
          queueBatchReads(1);
        } else {
          turnRequester.run();
          break;
        }
      }
    } finally {
      isStarting = false;
    }
  }

  /**
   * Fails the reads whose deadline has passed while they wait for the window. A read that waited
   * for a write is queued behind younger ones, which can fill the window until their own deadlines.
   */
  void startExpiredReads(long nowNanos) {
    if (doReadsHoldLocks || keyWindow.readyReads.isEmpty()) {
      return;
    }
    var expiredReads = new ArrayDeque<Operation>();
    for (int count = keyWindow.readyReads.size(); count > 0; count--) {
      Operation read = keyWindow.readyReads.remove();
      (read.isExpired(nowNanos) ? expiredReads : keyWindow.readyReads).add(read);
    }
    for (Operation read : expiredReads) {
      keyWindow.runningCount++;
      read.start();
    }
  }

  void startTurn() {
    turnReadStartCount = 0;
    startReadyOperations();
  }

  private ReadWindow getWindow(Operation read) {
    return read.isRangeRead ? rangeWindow : keyWindow;
  }

  private boolean canStartRead(ReadWindow window) {
    return !window.readyReads.isEmpty()
        && (window == keyWindow
            || !doReadsHoldLocks
            || window.runningCount
                < (window.readyReads.element().hasBacklog() ? 1 : MAX_ORDERED_RANGE_COUNT))
        && hasCapacityForRead(window.runningCount)
        && window.readyReads.element().canStart();
  }

  private boolean hasCapacityForRead(int runningReadCount) {
    int maxCount =
        doReadsHoldLocks && hasReadBacklog.getAsBoolean() ? BACKLOG_READ_WINDOW : MAX_READ_WINDOW;
    return !isOutputFull.getAsBoolean()
        && (runningReadCount < MIN_READ_WINDOW
            || (runningReadCount < maxCount
                && runningReadCount * expectedResultBytes < READ_WINDOW_BYTES));
  }

  private static boolean canGrant(KeyLock lock, Operation operation) {
    return lock.holderCount == 0 || lock.isWrite == operation.isWrite;
  }

  private void grantLock(KeyLock lock, Operation operation) {
    operation.holdsLock = true;
    lock.isWrite = operation.isWrite;
    lock.holderCount++;
    (operation.isWrite ? readyWrites : keyWindow.readyReads).add(operation);
  }
}
