package dev.weir.storage.maintenance;

import dev.weir.core.store.ExpiryTime;
import dev.weir.core.store.ValueBudget;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.storage.checkpoint.Checkpointer;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.read.ValueReader;
import dev.weir.storage.run.LostEntriesException;
import dev.weir.storage.run.RunLocations;
import dev.weir.storage.run.RunReader;
import dev.weir.storage.run.StoredRun;
import dev.weir.storage.space.DiskSpace;
import dev.weir.storage.space.SpaceUse;
import dev.weir.storage.state.DataLossTracker;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.RecordFormat;
import dev.weir.storage.state.StoreResources;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Moves values to value segments by their keys. Event loop only; one step at a time. */
public final class ValueRelocator {
  /** The largest values of a run add up to 2 MiB. */
  private static final int PINNED_VALUES_PER_STEP = 64;

  /** What decompressing its block costs the scheduler. */
  private static final int BYTES_PER_PINNED_VALUE = 4096;

  private final StoreResources resources;
  private final KeyIndex index;
  private final ValueReader reader;
  private final Checkpointer checkpointer;
  private final DiskSpace diskSpace;
  private final DataLossTracker dataLoss;

  public ValueRelocator(
      StoreResources resources,
      KeyIndex index,
      ValueReader reader,
      Checkpointer checkpointer,
      DiskSpace diskSpace,
      DataLossTracker dataLoss) {
    this.resources = resources;
    this.index = index;
    this.reader = reader;
    this.checkpointer = checkpointer;
    this.diskSpace = diskSpace;
    this.dataLoss = dataLoss;
  }

  /**
   * Moves the selected values of a prefix of {@code keys}, and drops the corrupt ones.
   *
   * @return that prefix
   */
  CompletableFuture<List<PartitionKey>> relocateValues(
      List<PartitionKey> keys, Predicate<Version> isSelected) {
    UnaryOperator<List<KeyState>> selector =
        states -> states.stream().map(state -> state.retainVersions(isSelected)).toList();
    return resources.valueBudget.runWithReservation(
        ValueBudget.Use.BACKGROUND_LOAD,
        reservation ->
            reader
                .readStates(keys, selector, ValueReader.Purpose.SCRUB, reservation)
                .thenCompose(
                    loaded -> {
                      List<PartitionKey> prefix = keys.subList(0, loaded.size());
                      return index
                          .visitStates(
                              prefix,
                              (i, state) ->
                                  relocateVersions(keys.get(i), state, loaded.get(i), isSelected))
                          .thenApply(unused -> prefix);
                    }));
  }

  private void relocateVersions(
      PartitionKey key, KeyState state, KeyState loaded, Predicate<Version> isSelected) {
    ExpiryTime expiryTime = checkpointer.getExpiryTime();
    for (Version version : state.retainVersions(isSelected).versions()) {
      Version copy = KeyIndex.findVersionAt(loaded, version.location());
      if (index.isFreedOrExpired(version, expiryTime)) {
        index.relocateValue(key, index.getCurrentState(key, state), version, expiryTime);
      } else if (copy != null && copy.value() != null && diskSpace.hasQuota(SpaceUse.DELETION)) {
        diskSpace.chargeBytes(RecordFormat.getValueFrameBytes(key.key(), version));
        index.relocateValue(
            key, index.getCurrentState(key, state), version.withValue(copy.value()), expiryTime);
      }
    }
  }

  /** Moves some values out of the runs that they pin; returns 0 if there are none. */
  CompletableFuture<Long> runUnpinStep(long maxBytes) {
    // The scrubber's sweep finds the keys that a damaged run cannot name.
    StoredRun stored =
        resources.runs.listPinnedRuns().stream()
            .filter(each -> !each.usesSegment(dataLoss.damagedSegmentIds::contains))
            .findFirst()
            .orElse(null);
    if (stored == null || diskSpace.hasCopyBacklog() || !diskSpace.hasQuota(SpaceUse.DELETION)) {
      return CompletableFuture.completedFuture(0L);
    }
    int[] entryIndexes =
        stored.listPinnedEntries(
            (int) Math.min(PINNED_VALUES_PER_STEP, maxBytes / BYTES_PER_PINNED_VALUE + 1));
    Predicate<Version> isInRun =
        version ->
            RunLocations.isInRun(version)
                && RunLocations.getRunId(version.location()) == stored.run.getId();
    return resources
        .backgroundReaders
        .call(() -> readKeys(stored, entryIndexes))
        .thenCompose(keys -> relocateValues(keys, isInRun))
        .thenApply(keys -> (keys.size() + 1L) * BYTES_PER_PINNED_VALUE);
  }

  /** Blocks. */
  private List<PartitionKey> readKeys(StoredRun stored, int[] entryIndexes) throws IOException {
    var keys = new ArrayList<PartitionKey>();
    RunReader runs = resources.storedStates.runs();
    try {
      for (int entryIndex : entryIndexes) {
        keys.add(
            new PartitionKey(
                stored.scope.partitionIndex(), stored.run.findKey(entryIndex, runs.getBlocks())));
      }
    } catch (LostEntriesException e) {
      runs.reportLoss(e);
    }
    return keys;
  }
}
