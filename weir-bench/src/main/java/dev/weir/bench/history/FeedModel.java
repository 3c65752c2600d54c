package dev.weir.bench.history;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.bench.findings.Violations;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** What a consumer of the change feed holds of one worker's keys. Thread-safe. */
public final class FeedModel {
  private static final long NONE = -1;

  private final KeySpace keySpace;
  private final WriteLog log;
  private final BitSet deliveredWrites = new BitSet();
  private final long[] latestIndexes;
  private final Map<Integer, long[]> sharedIndexes = new HashMap<>();

  /** No later entry removes these. */
  private final Violations finalViolations = new Violations();

  private final BitSet missedWrites = new BitSet();
  private int firstWriteIndex;

  public FeedModel(History history) {
    keySpace = history.keySpace;
    log = history.log;
    latestIndexes = new long[keySpace.getVehicleCount()];
    Arrays.fill(latestIndexes, NONE);
  }

  /** The consumer starts at this time. */
  public synchronized void excludeEarlierWrites() {
    firstWriteIndex = Math.toIntExact(log.getSize());
  }

  /** Returns whether this is the first delivery of the entry's newest value. */
  public boolean applyEntry(byte[] key, List<byte[]> values) {
    KeySpace.ParsedKey parsed = keySpace.parseKey(key);
    return parsed != null
        && applyWrites(key, parsed, decodeIndexes(parsed.vehicleIndex(), key, values));
  }

  private long[] decodeIndexes(int vehicleIndex, byte[] key, List<byte[]> values) {
    long[] indexes = new long[values.size()];
    Arrays.setAll(indexes, i -> keySpace.decodeWriteIndex(vehicleIndex, key, values.get(i)));
    return indexes;
  }

  private synchronized boolean applyWrites(byte[] key, KeySpace.ParsedKey parsed, long[] indexes) {
    boolean isNew = false;
    for (int i = indexes.length - 1; i >= 0; i--) {
      if (indexes[i] == NONE || (i > 0 && parsed.kind().hasSingleWriter())) {
        finalViolations.addViolation(
            Violations.Type.INVALID_VALUE, "feed entry of " + new String(key, US_ASCII));
        return false;
      }
      isNew = !deliveredWrites.get(Math.toIntExact(indexes[i]));
      deliveredWrites.set((int) indexes[i]);
    }
    switch (parsed.kind()) {
      case LATEST -> latestIndexes[parsed.vehicleIndex()] = indexes.length == 0 ? NONE : indexes[0];
      case HISTORY -> deliveredWrites.set(Math.toIntExact(parsed.writeIndex()));
      case SHARED -> sharedIndexes.put(parsed.vehicleIndex(), indexes);
    }
    return isNew;
  }

  /**
   * Compares the consumer's state with the acknowledged writes, after the load has stopped.
   *
   * @param reader returns the values of a quorum read of a shared key, or nothing if it failed
   * @param isCaughtUp whether a key's consumer has caught up since the load stopped
   */
  public Violations findViolations(
      Function<byte[], Optional<List<byte[]>>> reader, Predicate<byte[]> isCaughtUp) {
    var violations = new Violations();
    Set<Integer> sharedVehicles = new HashSet<>();
    addMissingWrites(violations, sharedVehicles, isCaughtUp);
    for (int vehicleIndex : sharedVehicles) {
      byte[] key = keySpace.getKey(KeyKind.SHARED, vehicleIndex, 0);
      if (reader
          .apply(key)
          .filter(values -> hasSharedValues(vehicleIndex, decodeIndexes(vehicleIndex, key, values)))
          .isEmpty()) {
        violations.addViolation(
            isCaughtUp.test(key) ? Violations.Type.FEED_GAP : Violations.Type.FEED_BACKLOG,
            new String(key, US_ASCII) + " differs from a read");
      }
    }
    return violations;
  }

  private synchronized boolean hasSharedValues(int vehicleIndex, long[] indexes) {
    return Arrays.equals(sharedIndexes.get(vehicleIndex), indexes);
  }

  private synchronized void addMissingWrites(
      Violations violations, Set<Integer> sharedVehicles, Predicate<byte[]> isCaughtUp) {
    for (int index = firstWriteIndex; index < Math.toIntExact(log.getSize()); index++) {
      KeyKind kind = log.getKind(index);
      int vehicleIndex = log.getVehicleIndex(index);
      if (!log.hasFlag(index, WriteLog.ACKNOWLEDGED) || missedWrites.get(index)) {
        continue;
      }
      if (kind == KeyKind.SHARED) {
        sharedVehicles.add(vehicleIndex);
      } else if (kind == KeyKind.LATEST
          ? latestIndexes[vehicleIndex] < index
          : !deliveredWrites.get(index)) {
        byte[] key = keySpace.getKey(kind, vehicleIndex, index);
        String example = new String(key, US_ASCII) + " sequence " + index;
        if (!isCaughtUp.test(key)) {
          violations.addViolation(Violations.Type.FEED_BACKLOG, example);
        } else if (log.hasFlag(index, WriteLog.OK)) {
          missedWrites.set(index);
          finalViolations.addViolation(Violations.Type.FEED_GAP, example);
        } else {
          // A HINTED write can still reach a replica.
          violations.addViolation(Violations.Type.FEED_GAP, example);
        }
      }
    }
    violations.addAll(finalViolations);
  }
}
