package dev.weir.storage.read;

import dev.weir.core.runtime.Futures;
import dev.weir.core.store.ValueSource;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.PartRequest;
import dev.weir.core.version.StateParts;
import dev.weir.core.version.Version;
import dev.weir.storage.checkpoint.Checkpointer;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.space.DiskSpace;
import dev.weir.storage.state.FrameRead;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.RecordFormat;
import dev.weir.storage.state.StoreResources;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Replaces the values whose reads fail, and that do not count as lost.
 *
 * <p>Invariant: such a value keeps its location until a copy from another replica has arrived,
 * because the device may come back. Event loop only.
 */
public final class UnreadableValues {
  /** A further value is added by a later read that fails. */
  private static final int MAX_VALUE_COUNT = 1024;

  /** {@code state} has only the unreadable version. */
  private record Value(PartitionKey key, KeyState state) {}

  private final StoreResources resources;
  private final KeyIndex index;
  private final DiskSpace diskSpace;
  private final Checkpointer checkpointer;
  private final Long2ObjectLinkedOpenHashMap<Value> valuesByLocation =
      new Long2ObjectLinkedOpenHashMap<>();
  private ValueSource source = request -> CompletableFuture.completedFuture(KeyState.EMPTY);
  private boolean isRunning;

  public UnreadableValues(
      StoreResources resources, KeyIndex index, DiskSpace diskSpace, Checkpointer checkpointer) {
    this.resources = resources;
    this.index = index;
    this.diskSpace = diskSpace;
    this.checkpointer = checkpointer;
  }

  public void setSource(ValueSource newSource) {
    source = newSource;
  }

  /** Each read is of a version in the state at its {@code keyIndex}. */
  void addValues(List<FrameRead> reads, List<KeyState> states) {
    for (FrameRead read : reads) {
      if (read.value == null && valuesByLocation.size() < MAX_VALUE_COUNT) {
        KeyState state =
            StateParts.isolateVersions(states.get(read.keyIndex), List.of(read.version));
        valuesByLocation.put(read.getAddress(), new Value(read.owner, state));
      }
    }
  }

  /** Makes one attempt for each value, one at a time. */
  public void startReplacement() {
    if (isRunning
        || valuesByLocation.isEmpty()
        || diskSpace.isLow()
        || diskSpace.hasCopyBacklog()) {
      return;
    }
    isRunning = true;
    Value value = valuesByLocation.get(valuesByLocation.firstLongKey());
    var request = new PartRequest(value.key().key(), KeyState.EMPTY, value.state());
    Futures.startAction(() -> source.readPart(request))
        .thenCompose(
            part ->
                index.visitStates(
                    List.of(value.key()), (unused, current) -> replaceValue(value, current, part)))
        .whenCompleteAsync(
            (unused, failure) -> {
              if (failure != null) {
                resources.translateFailure(failure);
              }
              valuesByLocation.removeFirst();
              isRunning = false;
              startReplacement();
            },
            resources.loop::executeBackground);
  }

  private void replaceValue(Value value, KeyState current, KeyState part) {
    Version stored = KeyIndex.findVersionAt(current, value.state().versions().get(0).location());
    Version copy = stored == null ? null : part.findVersion(stored.dot());
    if (stored != null && copy != null && copy.value() != null) {
      diskSpace.chargeBytes(RecordFormat.getValueFrameBytes(value.key().key(), stored));
      index.relocateValue(
          value.key(), current, stored.withValue(copy.value()), checkpointer.getExpiryTime());
    }
  }
}
