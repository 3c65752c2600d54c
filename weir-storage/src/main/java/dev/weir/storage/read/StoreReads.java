package dev.weir.storage.read;

import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.KeyRange;
import dev.weir.core.store.PageLimit;
import dev.weir.core.store.ValueBudget;
import dev.weir.core.store.ValueBudget.Reservation;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.storage.checkpoint.Checkpointer;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.state.DataLossTracker;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.StoreResources;
import dev.weir.storage.write.OperationRunner;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Admits the reads of states and values, each under a memory reservation. Event loop only. */
public final class StoreReads {
  private static final int MAX_PENDING_READ_COUNT = 32_768;

  private final StoreResources resources;
  private final KeyIndex index;

  private final OperationRunner runner;
  private final ValueReader reader;
  private final RangeReader rangeReader;
  private final DataLossTracker dataLoss;
  private final Checkpointer checkpointer;
  private int pendingReadCount;

  public StoreReads(
      StoreResources resources,
      KeyIndex index,
      OperationRunner runner,
      ValueReader reader,
      RangeReader rangeReader,
      DataLossTracker dataLoss,
      Checkpointer checkpointer) {
    this.resources = resources;
    this.index = index;

    this.runner = runner;
    this.reader = reader;
    this.rangeReader = rangeReader;
    this.dataLoss = dataLoss;
    this.checkpointer = checkpointer;
  }

  public void readKey(
      int partitionIndex,
      Key key,
      long maxValueBytes,
      Predicate<Version> isSelected,
      Consumer<@Nullable KeyState> callback) {
    if (pendingReadCount >= MAX_PENDING_READ_COUNT) {
      resources.mailbox.post(() -> callback.accept(null));
      return;
    }
    pendingReadCount++;
    Reservation reservation = resources.valueBudget.createReservation(ValueBudget.Use.CLIENT_LOAD);
    var owner = new PartitionKey(partitionIndex, key);
    runner
        .runRead(() -> reader.readForClient(owner, maxValueBytes, isSelected, reservation))
        .whenComplete(
            (states, failure) -> {
              pendingReadCount--;
              if (failure != null) {
                resources.translateFailure(failure);
              }
              resources.mailbox.post(
                  () -> {
                    reservation.release();
                    callback.accept(failure == null ? states.get(0) : null);
                  });
            });
  }

  public CompletableFuture<KeyPage> readRange(int partitionIndex, KeyRange range, PageLimit limit) {
    return resources.valueBudget.runWithReservation(
        ValueBudget.Use.CLIENT_LOAD,
        reservation ->
            runner.runOperation(
                () ->
                    runner.runRead(
                        () -> rangeReader.readRange(partitionIndex, range, limit, reservation))));
  }

  public CompletableFuture<List<KeyState>> readDurableStates(
      int[] partitionIndexes, List<Key> keys, UnaryOperator<List<KeyState>> selector) {
    List<PartitionKey> owners =
        IntStream.range(0, keys.size())
            .mapToObj(i -> new PartitionKey(partitionIndexes[i], keys.get(i)))
            .toList();
    return resources.valueBudget.runWithReservation(
        ValueBudget.Use.CLIENT_LOAD,
        reservation ->
            runner.runOperation(
                () ->
                    runner
                        .runRead(
                            () ->
                                reader.readStates(
                                    owners, selector, ValueReader.Purpose.RANGE, reservation))
                        .thenCompose(this::awaitDurability)));
  }

  private CompletableFuture<List<KeyState>> awaitDurability(List<KeyState> states) {
    return Checkpointer.awaitCommits(resources.logWriter).thenApply(unused -> states);
  }

  public CompletableFuture<List<KeyState>> readStates(
      int partitionIndex, List<Key> keys, UnaryOperator<List<KeyState>> selector) {
    List<PartitionKey> owners = KeyIndex.toPartitionKeys(partitionIndex, keys);
    return resources.valueBudget.runWithReservation(
        ValueBudget.Use.BACKGROUND_LOAD,
        reservation ->
            runner.runReadQuery(
                () ->
                    reader.readStates(owners, selector, ValueReader.Purpose.REPAIR, reservation)));
  }

  public CompletableFuture<List<KeyState>> loadValues(
      int partitionIndex, List<KeyEntry> entries, UnaryOperator<List<KeyState>> selector) {
    return resources.valueBudget.runWithReservation(
        ValueBudget.Use.BACKGROUND_LOAD,
        reservation ->
            runner.runReadQuery(
                () -> reader.loadListedValues(partitionIndex, entries, selector, reservation)));
  }

  public CompletableFuture<List<KeyState>> readMetadata(int partitionIndex, List<Key> keys) {
    List<PartitionKey> owners = KeyIndex.toPartitionKeys(partitionIndex, keys);
    return runner.runReadQuery(
        () ->
            index
                // After a loss, the cache would vouch for keys that their run has dropped.
                .loadMetadata(
                    owners,
                    dataLoss.getCorruptionCount() > 0
                        ? Long.MAX_VALUE
                        : checkpointer.getExpiryTime().wallMs())
                .thenApply(states -> states.stream().map(index::markFreedValues).toList()));
  }
}
