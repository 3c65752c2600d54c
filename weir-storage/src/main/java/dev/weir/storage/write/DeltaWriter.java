package dev.weir.storage.write;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.Origin;
import dev.weir.core.store.WriteRule;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.log.CommitLog;
import dev.weir.storage.space.DiskSpace;
import dev.weir.storage.space.SpaceUse;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.RecordFormat;
import dev.weir.storage.state.StoreResources;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Applies a delta to a key whose state is known, and admits or refuses writes. Event loop only. */
public final class DeltaWriter {
  /** Bounds the memory that a stalled disk pins, for the log and for the value segments each. */
  private static final long MAX_UNSYNCED_BYTES = 32 << 20;

  private static final int RECORD_OVERHEAD_BYTES = 256;

  private final StoreResources resources;
  private final KeyIndex index;
  private final CommitLog log;
  private final DiskSpace diskSpace;
  private IntPredicate isCatchingUp = partitionIndex -> false;

  public DeltaWriter(StoreResources resources, KeyIndex index, CommitLog log, DiskSpace diskSpace) {
    this.resources = resources;
    this.index = index;
    this.log = log;
    this.diskSpace = diskSpace;
  }

  public void setCatchUpCheck(IntPredicate check) {
    isCatchingUp = check;
  }

  /** Returns the disk error that fails all appends now, or null. */
  public @Nullable String getDiskError() {
    String error = resources.logWriter.getError();
    return error != null ? error : resources.valueWriter.getError();
  }

  /** Returns whether the buffers have room. Other origins are refused before client writes. */
  public boolean hasBufferSpace(Origin origin) {
    long maxBytes = origin == Origin.REPAIR ? MAX_UNSYNCED_BYTES / 2 : MAX_UNSYNCED_BYTES;
    return getDiskError() == null
        && log.getUnsyncedBytes() < maxBytes
        && resources.valueWriter.getSubmittedBytes() < maxBytes
        && !index.cache.isFull();
  }

  /** Returns whether {@link #canAccept} holds for every repair now. */
  public boolean acceptsAnyRepair() {
    return hasBufferSpace(Origin.REPAIR) && !diskSpace.isLow();
  }

  boolean canAccept(PartitionKey key, KeyState delta, Origin origin) {
    return hasBufferSpace(origin)
        && (!diskSpace.isLow() || diskSpace.hasQuota(classifyDelta(key, delta, origin)));
  }

  /** A retry of a delete changes nothing, and a key that the filter may hold counts as stored. */
  SpaceUse classifyDelta(PartitionKey key, KeyState delta, Origin origin) {
    if (countValues(delta) > 0) {
      if (origin == Origin.REPAIR && isCatchingUp.test(key.partitionIndex())) {
        return SpaceUse.CATCH_UP_VALUE;
      }
      return origin == Origin.CLIENT ? SpaceUse.CLIENT_VALUE : SpaceUse.BACKGROUND_VALUE;
    }
    KeyState current = index.getKnownState(key);
    if (current == null) {
      return SpaceUse.DELETION;
    }
    KeyState merged = current.merge(delta);
    return countValues(merged) < countValues(current) || merged.equals(current)
        ? SpaceUse.DELETION
        : SpaceUse.METADATA;
  }

  private static long countValues(KeyState state) {
    return state.versions().stream().filter(each -> each.kind() == Version.Kind.VALUE).count();
  }

  /**
   * Returns the answer that is due once the log's last commit is durable: an unchanged state may
   * rest on any record that is not durable yet.
   *
   * @param isNewKey spares a replay the lookup: the key is in neither the cache nor the database
   */
  ApplyResult storeDelta(
      PartitionKey key, KeyState current, boolean isNewKey, KeyState delta, Origin origin) {
    WriteRule.Decision decision =
        index.errors.decideWrite(
            key, current, delta, origin, index.getWatermarkMs(key.partitionIndex()));
    if (decision.loggedDelta() != null) {
      KeyState located = appendDelta(key, decision.loggedDelta(), isNewKey);
      index.applyChange(key, current, copyLocations(decision, located));
    }
    return decision.result();
  }

  /** Returns the decided state with the payloads of {@code locatedDelta}. */
  @SuppressWarnings("ReferenceEquality") // merge returns a delta that replaces the whole state.
  private static KeyState copyLocations(WriteRule.Decision decision, KeyState locatedDelta) {
    if (decision.state() == decision.loggedDelta()) {
      return locatedDelta;
    }
    // Only the versions that come from the delta have loaded values.
    return decision
        .state()
        .mapVersions(
            version -> {
              if (!version.hasLoadedValue()) {
                return version;
              }
              Version located = Objects.requireNonNull(locatedDelta.findVersion(version.dot()));
              return version.withPayload(
                  located.valueLength(), located.value(), located.location());
            });
  }

  KeyState appendDelta(PartitionKey key, KeyState delta, boolean isNewKey) {
    // The next replay may read a skipped block of a run, and find the key there.
    boolean isFirstDelta = isNewKey && !resources.files.hasSkippedBlock();
    return appendRecord(key, delta, isFirstDelta ? RecordFormat.FIRST_DELTA : RecordFormat.DELTA);
  }

  /** Logs a client write before {@link WriteRule} has decided it. */
  KeyState appendUndecidedWrite(PartitionKey key, KeyState write) {
    return appendRecord(key, write, RecordFormat.UNDECIDED_WRITE);
  }

  private KeyState appendRecord(PartitionKey key, KeyState delta, byte type) {
    KeyState located =
        resources.records.appendDelta(log, key.partitionIndex(), key.key(), delta, type);
    // A value that stays loaded is copied to a value segment. Each of its frames repeats the key.
    diskSpace.chargeBytes(
        RecordFormat.getLoadedBytes(delta)
            + RecordFormat.getLoadedBytes(located)
            + 3L * key.key().getBytes().length
            + (long) RECORD_OVERHEAD_BYTES * delta.vector().countEntries());
    return located;
  }

  void answerWhenDurable(long sequence, ApplyResult result, Consumer<ApplyResult> callback) {
    resources.logWriter.awaitDurable(
        sequence, isDurable -> callback.accept(isDurable ? result : ApplyResult.FAILED));
  }

  void refuseWrite(Consumer<ApplyResult> callback) {
    resources.mailbox.post(() -> callback.accept(ApplyResult.FAILED));
  }
}
