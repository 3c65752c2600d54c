package dev.weir.storage.write;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.Origin;
import dev.weir.core.store.WriteRule;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.VersionVector;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.log.CommitLog;
import dev.weir.storage.log.ReplayPosition;
import dev.weir.storage.state.KeyIndex;
import dev.weir.storage.state.OperationQueue;
import dev.weir.storage.state.StoreResources;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The foreground write path. A write to a cached key, or to one that the filter proves new, is
 * decided and then logged. A write to any other key is logged at once, and its index lookup runs
 * beside the commit. One with a context waits for the lookup, so the log has no context of a
 * refused write. No write is answered before {@link WriteRule} has decided it. Event loop only.
 */
public final class ClientWrites {
  private static final int LOOKUP_BATCH_SIZE = 128;
  private static final long LOOKUP_RETRY_DELAY_MS = 100;
  private static final long MAX_UNMERGED_BYTES = 32 << 20;
  private static final int WRITE_OVERHEAD_BYTES = 512;
  private static final long NOT_LOGGED = -1;

  /** A write that is not yet in the index. */
  private static final class Write extends OperationQueue.Operation {
    final PartitionKey key;
    final KeyState delta;
    final Origin origin;
    final ReplayPosition position;
    final BatchCompletion completion;
    final int recordIndex;
    long deltaAddress = NOT_LOGGED;
    @Nullable Write nextOfKey;
    Write lastOfKey = this;

    Write(
        PartitionKey key,
        KeyState delta,
        Origin origin,
        ReplayPosition position,
        BatchCompletion completion,
        int recordIndex) {
      this.key = key;
      this.delta = delta;
      this.origin = origin;
      this.position = position;
      this.completion = completion;
      this.recordIndex = recordIndex;
    }

    boolean isLogged() {
      return deltaAddress != NOT_LOGGED;
    }

    long getHeapBytes() {
      return delta.getValueBytes() + (long) WRITE_OVERHEAD_BYTES * delta.vector().countEntries();
    }
  }

  private final StoreResources resources;
  private final KeyIndex index;
  private final CommitLog log;
  private final DeltaWriter writer;
  private final MetadataBudget metadataBudget;
  private final OperationQueue<Write> unmergedWrites = new OperationQueue<>();
  private final Map<PartitionKey, Write> firstWriteByKey = new HashMap<>();
  private List<PartitionKey> nextBatch = new ArrayList<>();
  private long unmergedBytes;

  public ClientWrites(StoreResources resources, KeyIndex index, CommitLog log, DeltaWriter writer) {
    this.resources = resources;
    this.index = index;
    this.log = log;
    this.writer = writer;
    this.metadataBudget = new MetadataBudget(System::nanoTime);
  }

  void applyWrite(
      PartitionKey key,
      KeyState delta,
      Origin origin,
      BatchCompletion completion,
      int recordIndex) {
    if (!writer.canAccept(key, delta, origin)) {
      completion.refuseRecord(recordIndex, ApplyResult.FAILED);
      return;
    }
    if (metadataBudget.isStillRefused(key)) {
      completion.refuseRecord(recordIndex, ApplyResult.METADATA_BUDGET_EXCEEDED);
      return;
    }
    Write firstWrite = firstWriteByKey.isEmpty() ? null : firstWriteByKey.get(key);
    KeyState cached = firstWrite == null ? index.getCachedState(key) : null;
    if (cached != null || (firstWrite == null && index.isAbsentFromDatabase(key))) {
      int chargedCount = cached == null ? 0 : MetadataBudget.countChargedEntries(cached, delta);
      if (!metadataBudget.tryStartWrite(key, chargedCount)) {
        completion.refuseRecord(recordIndex, ApplyResult.METADATA_BUDGET_EXCEEDED);
        return;
      }
      KeyState current = cached == null ? KeyState.EMPTY : cached;
      ApplyResult result = writer.storeDelta(key, current, cached == null, delta, origin);
      metadataBudget.finishWrite(chargedCount);
      completion.finishRecord(recordIndex, result, resources.logWriter.getLastSequence());
      return;
    }
    long watermarkMs = index.getWatermarkMs(key.partitionIndex());
    if (unmergedBytes > MAX_UNMERGED_BYTES || WriteRule.isBelowWatermark(delta, watermarkMs)) {
      completion.refuseRecord(recordIndex, ApplyResult.FAILED);
      return;
    }
    // A replay that has lost the record of a refusal would apply the context, and remove siblings.
    boolean isLogged =
        !hasContext(delta) && (firstWrite == null || firstWrite.lastOfKey.isLogged());
    KeyState located = isLogged ? writer.appendUndecidedWrite(key, delta) : delta;
    var write = new Write(key, located, origin, log.getPosition(), completion, recordIndex);
    if (isLogged) {
      write.deltaAddress = resources.records.getLastDeltaAddress();
    }
    unmergedWrites.addOperation(write);
    unmergedBytes += write.getHeapBytes();
    if (firstWrite != null) {
      firstWrite.lastOfKey.nextOfKey = write;
      firstWrite.lastOfKey = write;
    } else {
      firstWriteByKey.put(key, write);
      if (nextBatch.isEmpty() && isLogged) {
        // Behind a failing commit, the next one is not sealed and would start no lookup.
        resources.logWriter.awaitDurable(
            write.position.sequence(),
            isDurable -> {
              if (!isDurable) {
                submitLookups();
              }
            });
      }
      nextBatch.add(key);
    }
    if (!isLogged || nextBatch.size() >= LOOKUP_BATCH_SIZE) {
      submitLookups();
    }
  }

  private static boolean hasContext(KeyState write) {
    VersionVector vector = write.vector();
    return !vector.equals(VersionVector.of(vector.isolateEntry(write.versions().get(0))));
  }

  /** Starts the waiting lookups. Called once per commit, so they share its wake-up of the loop. */
  public void submitLookups() {
    if (!nextBatch.isEmpty()) {
      lookUpKeys(nextBatch);
      nextBatch = new ArrayList<>();
    }
  }

  private void lookUpKeys(List<PartitionKey> keys) {
    long generation = index.cache.getDurableGeneration();
    long sequence = resources.logWriter.getLastSequence();
    resources.lookupThread.execute(
        () -> {
          try {
            List<KeyState> states = resources.storedStates.readStates(keys);
            resources.mailbox.postWithoutWakeup(() -> mergeBatch(keys, states, generation));
            if (resources.logWriter.isSynced(sequence)) {
              resources.mailbox.wakeOwner();
            }
          } catch (IOException e) {
            resources.mailbox.post(
                () -> {
                  resources.translateFailure(e);
                  resources.loop.scheduleMillis(LOOKUP_RETRY_DELAY_MS, () -> lookUpKeys(keys));
                });
          } catch (RuntimeException e) {
            resources.mailbox.post(() -> isolateUnreadableKey(keys, e));
          }
        });
  }

  /** Fails only the writes of the key whose stored state caused {@code cause}. */
  private void isolateUnreadableKey(List<PartitionKey> keys, RuntimeException cause) {
    if (keys.size() > 1) {
      keys.forEach(key -> lookUpKeys(List.of(key)));
    } else {
      resources.errors.recordReadError(cause);
      mergeWrites(keys.get(0), null);
    }
  }

  private void mergeBatch(List<PartitionKey> keys, List<KeyState> states, long generation) {
    for (int i = 0; i < keys.size(); i++) {
      if (i == states.size()
          || !index.cache.isReadCurrent(generation)
          || (resources.runs.isStale(states.get(i)) && index.getCachedState(keys.get(i)) == null)) {
        lookUpKeys(keys.subList(i, keys.size()));
        break;
      }
      mergeWrites(keys.get(i), states.get(i));
    }
  }

  /**
   * Finishing a write runs barriers, which may start a checkpoint. So {@link #firstWriteByKey}
   * lists exactly the unmerged writes at each such point.
   */
  private void mergeWrites(PartitionKey key, @Nullable KeyState storedState) {
    for (Write write; (write = firstWriteByKey.remove(key)) != null; ) {
      if (write.nextOfKey != null) {
        write.nextOfKey.lastOfKey = write.lastOfKey;
        firstWriteByKey.put(key, write.nextOfKey);
      }
      mergeWrite(write, storedState);
    }
  }

  private void mergeWrite(Write write, @Nullable KeyState storedState) {
    if (storedState == null || !tryDecideWithinBudget(write, storedState)) {
      if (write.isLogged()) {
        resources.records.appendRefusal(log, write.deltaAddress);
      }
      // A replay has no budget and may store it, so its outcome is unknown.
      write.completion.finishRecord(
          write.recordIndex, ApplyResult.FAILED, resources.logWriter.getLastSequence());
    }
    unmergedBytes -= write.getHeapBytes();
    unmergedWrites.finishOperation(write);
  }

  private boolean tryDecideWithinBudget(Write write, KeyState storedState) {
    if (metadataBudget.isStillRefused(write.key)) {
      return false;
    }
    KeyState current = index.getCurrentState(write.key, storedState);
    int chargedCount = MetadataBudget.countChargedEntries(current, write.delta);
    if (!metadataBudget.tryStartWrite(write.key, chargedCount)) {
      return false;
    }
    if (write.isLogged()) {
      decideLoggedWrite(write, current);
    } else {
      decideUnloggedWrite(write, current);
    }
    metadataBudget.finishWrite(chargedCount);
    return true;
  }

  private void decideUnloggedWrite(Write write, KeyState current) {
    index.cacheLoadedState(write.key, current);
    ApplyResult result =
        writer.canAccept(write.key, write.delta, write.origin)
            ? writer.storeDelta(
                write.key, current, /* isNewKey= */ false, write.delta, write.origin)
            : ApplyResult.FAILED;
    write.completion.finishRecord(write.recordIndex, result, resources.logWriter.getLastSequence());
  }

  private void decideLoggedWrite(Write write, KeyState current) {
    // The write was logged, so a watermark that has passed it since must not refuse it.
    long watermarkMs =
        Math.min(
            index.getWatermarkMs(write.key.partitionIndex()),
            write.delta.versions().get(0).horizonMs());
    WriteRule.Decision decision =
        index.errors.decideWrite(write.key, current, write.delta, write.origin, watermarkMs);
    long sequence = write.position.sequence();
    if (decision.loggedDelta() != null) {
      index.applyChange(write.key, current, decision.state());
    } else {
      index.cacheLoadedState(write.key, current);
      // A replay must not store it either.
      if (decision.result().equals(ApplyResult.FAILED)
          || !current.merge(write.delta).equals(current)) {
        resources.records.appendRefusal(log, write.deltaAddress);
      }
      sequence = resources.logWriter.getLastSequence();
    }
    write.completion.finishRecord(write.recordIndex, decision.result(), sequence);
  }

  /** Completes when the index holds every write that has been applied so far. */
  public CompletableFuture<Void> awaitMerged() {
    submitLookups(); // Behind a failing commit, the next one is not sealed.
    return unmergedWrites.awaitEarlierOperations();
  }

  public boolean hasUnmergedWrite(PartitionKey key) {
    return !firstWriteByKey.isEmpty() && firstWriteByKey.containsKey(key);
  }

  public List<Long> listUnmergedAddresses() {
    var addresses = new ArrayList<Long>();
    for (Write firstWrite : firstWriteByKey.values()) {
      for (Write write = firstWrite; write != null; write = write.nextOfKey) {
        if (write.isLogged()) {
          addresses.add(write.deltaAddress);
        }
      }
    }
    return addresses;
  }

  /** Returns the position of the oldest log record whose effect may be missing from the index. */
  public ReplayPosition getReplayStart() {
    Write oldest = unmergedWrites.getOldestUnfinished();
    return oldest == null ? log.getPosition() : oldest.position;
  }
}
