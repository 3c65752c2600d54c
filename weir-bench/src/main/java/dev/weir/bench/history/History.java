package dev.weir.bench.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.bench.findings.CheckResults;
import dev.weir.bench.findings.Violations;
import dev.weir.bench.store.DataOperations;
import dev.weir.bench.store.DataOperations.ReadResult;
import dev.weir.bench.store.DataOperations.Sibling;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one worker sent and was told, and the checks of each answer against that. Workers have
 * disjoint keys, so a history is complete for its keys. A failed write counts as possibly stored,
 * whatever its error code, because the client may have made an earlier attempt.
 *
 * <p>Thread ownership: a convergence check calls the synchronized methods from its own thread. The
 * public fields belong to the worker's thread, except as {@link WriteLog} allows.
 */
public final class History {
  /** Expiry is not checked this close to its time, because node and generator clocks differ. */
  static final long CLOCK_TOLERANCE_MS = 2_000;

  private static final long NONE = -1;

  /**
   * A read in flight.
   *
   * @param writeIndex for a history key, its only write
   * @param okBound the write that the read must see, or {@link #NONE}; for a shared key, the
   *     logical start time
   */
  public record Read(
      KeyKind kind, int vehicleIndex, long writeIndex, byte[] key, long okBound, long startMs) {
    public String describe(Discrepancy discrepancy) {
      return new String(key, US_ASCII) + " " + discrepancy.describe();
    }
  }

  public final KeySpace keySpace;
  public final WriteLog log;
  public final Map<Integer, SharedKeyModel> sharedKeys;
  public final CheckResults results = new CheckResults();

  private final int ttlSeconds;

  /** Write indexes by vehicle index, for latest keys. */
  private final long[] highestSent;

  private final long[] highestOk;

  public History(int ttlSeconds, KeySpace keySpace, WriteLog log) {
    this(ttlSeconds, keySpace, log, new HashMap<>());
  }

  public History(
      int ttlSeconds, KeySpace keySpace, WriteLog log, Map<Integer, SharedKeyModel> sharedKeys) {
    this.keySpace = keySpace;
    this.log = log;
    this.sharedKeys = sharedKeys;
    this.ttlSeconds = ttlSeconds;
    highestSent = new long[keySpace.getVehicleCount()];
    Arrays.fill(highestSent, NONE);
    highestOk = highestSent.clone();
    for (long index = 0; index < log.getSize(); index++) {
      updateHighestIndexes(index);
    }
  }

  /** Adds an unsent latest or history report to the log, and returns its index. */
  public long appendReport(KeyKind kind, int vehicleIndex, long nowMs) {
    long writeIndex = log.append(kind, vehicleIndex, nowMs);
    if (hasLatestEntry(kind)) {
      log.append(KeyKind.LATEST, vehicleIndex, nowMs);
    }
    return writeIndex;
  }

  private boolean hasLatestEntry(KeyKind kind) {
    return keySpace.usesLatestOption && kind == KeyKind.HISTORY;
  }

  private void updateWrite(long writeIndex, long flags, long nowMs) {
    long lastIndex = hasLatestEntry(log.getKind(writeIndex)) ? writeIndex + 1 : writeIndex;
    log.updateEntry(writeIndex, flags, nowMs);
    log.updateEntry(lastIndex, flags, nowMs);
    updateHighestIndexes(lastIndex);
  }

  /** Records an attempt of the latest or history report {@code writeIndex}, and builds it. */
  public synchronized DataOperations.Write sendReport(long writeIndex, long nowMs) {
    updateWrite(writeIndex, WriteLog.SENT, nowMs);
    KeyKind kind = log.getKind(writeIndex);
    int vehicleIndex = log.getVehicleIndex(writeIndex);
    byte[] key = keySpace.getKey(kind, vehicleIndex, writeIndex);
    return new DataOperations.Write(
        key,
        keySpace.createValue(vehicleIndex, key, writeIndex),
        keySpace.getWriter(vehicleIndex),
        writeIndex,
        null,
        kind == KeyKind.HISTORY ? ttlSeconds : 0,
        hasLatestEntry(kind) ? keySpace.getKey(KeyKind.LATEST, vehicleIndex, writeIndex) : null);
  }

  /** Records and builds a write to a shared key, with the context of {@code basis} if given. */
  public synchronized DataOperations.Write sendSharedWrite(
      int vehicleIndex,
      @Nullable String writer,
      @Nullable ReadResult basis,
      boolean delete,
      long nowMs) {
    long writeIndex = log.append(KeyKind.SHARED, vehicleIndex, nowMs);
    log.updateEntry(writeIndex, WriteLog.SENT, nowMs);
    byte[] key = keySpace.getKey(KeyKind.SHARED, vehicleIndex, writeIndex);
    long[] seenIndexes =
        basis == null ? null : decodeWriteIndexes(vehicleIndex, key, basis.siblings());
    getSharedKey(vehicleIndex).addWrite(writeIndex, writer, seenIndexes, delete);
    return new DataOperations.Write(
        key,
        delete ? null : keySpace.createValue(vehicleIndex, key, writeIndex),
        writer,
        writeIndex,
        basis == null || basis.context().isEmpty() ? null : basis.context(),
        0,
        /* latestKey= */ null);
  }

  public synchronized void recordWriteReply(long writeIndex, String code, long nowMs) {
    boolean ok = code.equals(DataOperations.OK);
    KeyKind kind = log.getKind(writeIndex);
    int vehicleIndex = log.getVehicleIndex(writeIndex);
    if (ok || code.equals(DataOperations.HINTED)) {
      updateWrite(writeIndex, WriteLog.ACKNOWLEDGED | (ok ? WriteLog.OK : 0), nowMs);
      if (kind == KeyKind.SHARED) {
        getSharedKey(vehicleIndex).recordAcknowledgement(writeIndex, ok);
      }
      return;
    }
    updateWrite(writeIndex, WriteLog.FAILED, nowMs);
    if (code.equals(DataOperations.SUPERSEDED) && !hasSuccessor(kind, vehicleIndex, writeIndex)) {
      String key = new String(keySpace.getKey(kind, vehicleIndex, writeIndex), US_ASCII);
      results.violations.addViolation(
          Violations.Type.UNJUSTIFIED_SUPERSEDED, key + " sequence " + writeIndex);
    }
  }

  private boolean hasSuccessor(KeyKind kind, int vehicleIndex, long writeIndex) {
    return switch (kind) {
      case LATEST -> highestSent[vehicleIndex] > writeIndex;
      case HISTORY -> false;
      case SHARED -> getSharedKey(vehicleIndex).isCovered(writeIndex);
    };
  }

  /** Called just before a read is sent. Each call is paired with one {@link #endRead}. */
  public synchronized Read beginRead(KeyKind kind, int vehicleIndex, long writeIndex, long nowMs) {
    long okBound =
        switch (kind) {
          case LATEST -> highestOk[vehicleIndex];
          case HISTORY -> log.hasFlag(writeIndex, WriteLog.OK) ? writeIndex : NONE;
          case SHARED -> getSharedKey(vehicleIndex).beginRead();
        };
    byte[] key = keySpace.getKey(kind, vehicleIndex, writeIndex);
    return new Read(kind, vehicleIndex, writeIndex, key, okBound, nowMs);
  }

  public synchronized void endRead(Read read) {
    if (read.kind == KeyKind.SHARED) {
      getSharedKey(read.vehicleIndex).endRead();
    }
  }

  /**
   * Checks a successful quorum read, and returns whether it is right. A missing write of a
   * single-writer key is recorded as {@code missingType}.
   */
  public synchronized boolean checkQuorumRead(
      Read read, List<Sibling> siblings, Violations.Type missingType, long nowMs) {
    results.checkedReadCount++;
    if (siblings.size() > 1) {
      results.multiSiblingReadCount++;
    }
    Discrepancy discrepancy = findDiscrepancy(read, siblings, false, nowMs);
    if (discrepancy == null) {
      return true;
    }
    Violations.Type type =
        switch (discrepancy.type()) {
          case INVALID -> Violations.Type.INVALID_VALUE;
          case OBSOLETE -> Violations.Type.OBSOLETE_VALUE;
          case MISSING -> missingType;
        };
    results.violations.addViolation(type, read.describe(discrepancy));
    if (type == missingType && read.kind == KeyKind.SHARED) {
      results.violations.addViolation(Violations.Type.DROPPED_SIBLING, read.describe(discrepancy));
    }
    return false;
  }

  /**
   * Compares {@code siblings} with the history. With {@code requireHinted}, the read must see the
   * acknowledged write {@code read.writeIndex} (on a shared key, every acknowledged write);
   * otherwise, the writes answered OK before it started.
   */
  public synchronized @Nullable Discrepancy findDiscrepancy(
      Read read, List<Sibling> siblings, boolean requireHinted, long nowMs) {
    long[] visibleIndexes = decodeWriteIndexes(read.vehicleIndex, read.key, siblings);
    for (int index = 0; index < visibleIndexes.length; index++) {
      if (!wasSent(read, visibleIndexes[index], siblings.get(index))) {
        return Discrepancy.INVALID;
      }
    }
    if (read.kind == KeyKind.SHARED) {
      return getSharedKey(read.vehicleIndex)
          .findDiscrepancy(siblings, visibleIndexes, read.okBound, requireHinted);
    }
    if (visibleIndexes.length > 1) {
      // A key with one writer holds at most one value.
      return new Discrepancy(
          Discrepancy.Type.OBSOLETE, Math.min(visibleIndexes[0], visibleIndexes[1]));
    }
    long visibleIndex = visibleIndexes.length == 0 ? NONE : visibleIndexes[0];
    if (read.kind == KeyKind.HISTORY) {
      long ttlMs = ttlSeconds * 1000L;
      if (visibleIndex != NONE
          && read.startMs - ttlMs - CLOCK_TOLERANCE_MS > log.getLastActivityMs(visibleIndex)) {
        return new Discrepancy(Discrepancy.Type.OBSOLETE, visibleIndex);
      }
      if (mayHaveExpired(read.writeIndex, nowMs)) {
        return null;
      }
    }
    long requiredIndex = requireHinted ? read.writeIndex : read.okBound;
    return visibleIndex >= requiredIndex
        ? null
        : new Discrepancy(Discrepancy.Type.MISSING, requiredIndex);
  }

  /**
   * Returns whether a copy whose highest sequence is {@code sequence}, or -1, has converged on the
   * acknowledged latest or history write {@code writeIndex}.
   */
  public synchronized boolean isConfirmedBy(long writeIndex, long sequence, long nowMs) {
    if (log.getKind(writeIndex) == KeyKind.HISTORY) {
      return sequence == writeIndex || (sequence == NONE && mayHaveExpired(writeIndex, nowMs));
    }
    long visibleIndex =
        sequence == NONE ? NONE : sequence + keySpace.getIndexOffset(KeyKind.LATEST);
    return visibleIndex >= writeIndex
        && visibleIndex <= highestSent[log.getVehicleIndex(writeIndex)];
  }

  public synchronized void recordInvalidValue(Read read) {
    results.violations.addViolation(
        Violations.Type.INVALID_VALUE, read.describe(Discrepancy.INVALID));
  }

  public synchronized void addResultsTo(CheckResults total) {
    total.add(results);
  }

  private boolean mayHaveExpired(long writeIndex, long nowMs) {
    return nowMs - ttlSeconds * 1000L + CLOCK_TOLERANCE_MS >= log.getCreationMs(writeIndex);
  }

  private boolean wasSent(Read read, long writeIndex, Sibling sibling) {
    return writeIndex >= 0
        && writeIndex < log.getSize()
        && log.hasFlag(writeIndex, WriteLog.SENT)
        && log.getKind(writeIndex) == read.kind
        && log.getVehicleIndex(writeIndex) == read.vehicleIndex
        && (read.kind != KeyKind.HISTORY || writeIndex == read.writeIndex)
        && (sibling.writer() == null
            || sibling.sequence() + keySpace.getIndexOffset(read.kind) == writeIndex)
        && (read.kind == KeyKind.SHARED
            || keySpace.getWriter(read.vehicleIndex).equals(sibling.writer()));
  }

  private long[] decodeWriteIndexes(int vehicleIndex, byte[] key, List<Sibling> siblings) {
    long[] writeIndexes = new long[siblings.size()];
    Arrays.setAll(
        writeIndexes, i -> keySpace.decodeWriteIndex(vehicleIndex, key, siblings.get(i).value()));
    return writeIndexes;
  }

  private void updateHighestIndexes(long writeIndex) {
    if (log.getKind(writeIndex) != KeyKind.LATEST) {
      return;
    }
    int vehicleIndex = log.getVehicleIndex(writeIndex);
    if (log.hasFlag(writeIndex, WriteLog.SENT)) {
      highestSent[vehicleIndex] = Math.max(highestSent[vehicleIndex], writeIndex);
    }
    if (log.hasFlag(writeIndex, WriteLog.OK)) {
      highestOk[vehicleIndex] = Math.max(highestOk[vehicleIndex], writeIndex);
    }
  }

  private SharedKeyModel getSharedKey(int vehicleIndex) {
    return sharedKeys.computeIfAbsent(vehicleIndex, unused -> new SharedKeyModel());
  }
}
