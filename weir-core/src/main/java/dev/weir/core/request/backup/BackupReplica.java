package dev.weir.core.request.backup;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.context.NodeContext;
import dev.weir.core.migration.PinnedLosses;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.hint.Handoff;
import dev.weir.core.replication.scheduler.Scheduler;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.request.backup.BackupProtocol.CheckRequest;
import dev.weir.core.request.backup.BackupProtocol.PartResponse;
import dev.weir.core.request.backup.BackupProtocol.ReadPartRequest;
import dev.weir.core.request.backup.BackupProtocol.ReadRequest;
import dev.weir.core.request.backup.BackupProtocol.ReadResponse;
import dev.weir.core.request.backup.BackupProtocol.WriteRequest;
import dev.weir.core.request.quorum.ReplicaPage;
import dev.weir.core.request.replica.QuorumEligibilityCheck;
import dev.weir.core.request.replica.Replica;
import dev.weir.core.request.restore.RestoreRule;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.Origin;
import dev.weir.core.store.Store;
import dev.weir.core.store.ValueBudget;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.LossPeriod;
import dev.weir.core.version.Version;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Serves {@link BackupProtocol} from the local store, through the scheduler. It keeps no state
 * between requests, so a backup that hangs holds nothing.
 *
 * <p>Thread ownership: the event loop.
 */
public final class BackupReplica {
  /** Bounds the memory of queued steps, however many commands run. */
  private static final int MAX_PENDING_STEP_COUNT = 64;

  /** A page of 1 KB values, with its keys, is just under the byte limit. */
  private static final int PAGE_KEY_COUNT = 416;

  private final NodeContext context;
  private final Store store;
  private final QuorumEligibilityCheck guard;
  private final Scheduler scheduler;
  private final Replica replica;
  private final Handoff handoff;
  private final IntFunction<List<LossPeriod>> lossPeriods;

  /** A write that queues for longer may be refused for its horizon, after using up budget. */
  private final long writeTimeoutMs;

  private int pendingStepCount;

  public BackupReplica(
      NodeContext context,
      QuorumEligibilityCheck guard,
      Scheduler scheduler,
      Handoff handoff,
      IntFunction<List<LossPeriod>> lossPeriods) {
    this.context = context;
    this.store = context.store();
    this.guard = guard;
    this.scheduler = scheduler;
    this.replica = guard.replica();
    this.handoff = handoff;
    this.lossPeriods = lossPeriods;
    this.writeTimeoutMs =
        Math.min(
            BackupProtocol.TIMEOUT_MS, context.settings().get(ClusterMonotonicClock.GRACE) / 2);
  }

  public void start() {

    context.rpc().registerQuery(BackupProtocol.READ_PAGE, this::readRange);
    context.rpc().registerQuery(BackupProtocol.READ_PART, this::readPart);

    context.rpc().registerQuery(BackupProtocol.CHECK_RESTORE, this::checkRestore);
    context
        .rpc()
        .register(
            BackupProtocol.RESTORE,
            (sender, request) ->
                submitStep(
                    request.page().getLoadedCostBytes(),
                    writeTimeoutMs,
                    () -> restorePage(sender, request)));
  }

  private CompletableFuture<PartResponse> readPart(NodeId sender, ReadPartRequest request) {
    var check = new MergeableCheck(sender, request.partitionIndex(), request.placementEpoch());
    return submitRead(
            check,
            ValueBudget.MAX_PART_BYTES,
            () -> store.readPart(request.partitionIndex(), request.part()))
        .thenCompose(this::awaitDurability)
        .thenApply(
            part ->
                new PartResponse(
                    addLossPeriods(request.partitionIndex(), part),
                    check.needsAllReplicas,
                    check.getWatermarkMs()));
  }

  /** A read can see writes that a crash undoes, and no later change would list the undoing. */
  private <T> CompletableFuture<T> awaitDurability(T result) {
    return store
        .readDurableStates(new int[0], List.of(), UnaryOperator.identity())
        .thenApply(durable -> result);
  }

  /** Runs {@link QuorumEligibilityCheck#checkMergeable} around each step of one request. */
  private final class MergeableCheck implements Runnable {
    private final NodeId sender;
    private final int partitionIndex;
    private final long placementEpoch;
    private final long startWatermarkMs;
    boolean needsAllReplicas;

    MergeableCheck(NodeId sender, int partitionIndex, long placementEpoch) {
      this.sender = sender;
      this.partitionIndex = partitionIndex;
      this.placementEpoch = placementEpoch;
      guard.checkOwnership(sender, partitionIndex);
      startWatermarkMs = replica.getCompleteTimeMs(partitionIndex);
    }

    long getWatermarkMs() {
      return needsAllReplicas ? 0 : replica.getReadWatermarkMs(partitionIndex, startWatermarkMs);
    }

    @Override
    public void run() {
      needsAllReplicas |= guard.checkMergeable(sender, partitionIndex, placementEpoch);
    }
  }

  private KeyState addLossPeriods(int partitionIndex, KeyState state) {
    return new PinnedLosses(lossPeriods.apply(partitionIndex)).addEntry(state);
  }

  /** Omits a key whose values exceed {@link ValueBudget#MAX_PART_BYTES}. */
  private CompletableFuture<ReadResponse> readRange(NodeId sender, ReadRequest request) {
    var check = new MergeableCheck(sender, request.partitionIndex(), request.placementEpoch());
    check.run();
    Map<KeyEntry, Integer> knownIndexes = new HashMap<>();
    for (int i = 0; i < request.knownEntries().size(); i++) {
      knownIndexes.put(request.knownEntries().get(i), i);
    }
    var equalIndexes = new BitSet();
    return scanRange(check, request, request.afterKey())
        .thenCompose(
            scanned -> {
              List<KeyEntry> unknown = new ArrayList<>();
              for (KeyEntry entry : scanned.entries()) {
                KeyState state = addLossPeriods(request.partitionIndex(), entry.state());
                Integer index = knownIndexes.get(new KeyEntry(entry.key(), state));
                if (index == null) {
                  unknown.add(entry);
                } else {
                  equalIndexes.set(index);
                }
              }
              var page = new BackupPage(unknown, scanned.lastKey());
              return unknown.isEmpty()
                  ? CompletableFuture.completedFuture(new LoadedPage(page, false))
                  : loadValues(check, request, page.truncate(BackupProtocol.MAX_PAGE_BYTES));
            })
        .thenCompose(this::awaitDurability)
        .thenApply(
            loaded ->
                new ReadResponse(
                    new ReplicaPage(
                        loaded.page().toKeyPage(),
                        loaded.omitsLastKey(),
                        check.needsAllReplicas,
                        check.getWatermarkMs()),
                    equalIndexes));
  }

  private record LoadedPage(BackupPage page, boolean omitsLastKey) {}

  /** Returns the metadata of at least one key of the range, unless the range has none. */
  private CompletableFuture<BackupPage> scanRange(
      Runnable check, ReadRequest request, @Nullable Key afterKey) {
    Key lastKey = request.lastKey();
    // A bounded range is another replica's page; the slack covers the keys that it lacked.
    int limit = lastKey == null ? PAGE_KEY_COUNT : 2 * PAGE_KEY_COUNT;
    return submitRead(
            check,
            Math.max(request.knownEntries().size(), lastKey == null ? limit : 0)
                * BackupPage.KEY_COST_BYTES,
            () ->
                store.scanByHash(
                    request.partitionIndex(),
                    0,
                    lastKey == null ? -1 : lastKey.getOrderHash(),
                    afterKey == null ? null : afterKey.getBytes(),
                    limit))
        .thenCompose(
            page -> {
              List<KeyEntry> entries =
                  page.entries().stream().filter(entry -> request.contains(entry.key())).toList();
              Key scannedKey = page.nextCursor() == null ? null : new Key(page.nextCursor());
              if (scannedKey == null || !request.contains(scannedKey)) {
                return CompletableFuture.completedFuture(new BackupPage(entries, null));
              }
              return entries.isEmpty()
                  ? scanRange(check, request, scannedKey)
                  : CompletableFuture.completedFuture(
                      new BackupPage(entries, entries.get(entries.size() - 1).key()));
            });
  }

  private CompletableFuture<LoadedPage> loadValues(
      Runnable check, ReadRequest request, BackupPage listed) {
    List<Key> keys = listed.entries().stream().map(KeyEntry::key).toList();
    return submitRead(
            check,
            Math.min(
                ValueBudget.MAX_PART_BYTES,
                listed.getCostBytes() - keys.size() * BackupPage.KEY_COST_BYTES),
            () -> store.readStates(request.partitionIndex(), keys, states -> selectPrefix(states)))
        .thenApply(
            states -> {
              if (states.isEmpty()) {
                return new LoadedPage(new BackupPage(List.of(), keys.get(0)), true);
              }
              List<KeyEntry> entries = new ArrayList<>();
              for (int i = 0; i < states.size(); i++) {
                entries.add(
                    new KeyEntry(
                        keys.get(i), addLossPeriods(request.partitionIndex(), states.get(i))));
              }
              Key lastKey =
                  states.size() == keys.size() ? listed.lastKey() : keys.get(states.size() - 1);
              return new LoadedPage(new BackupPage(entries, lastKey), false);
            });
  }

  /** Returns the states that fit a page. They may have grown since the scan. */
  private static List<KeyState> selectPrefix(List<KeyState> states) {
    long valueBytes = 0;
    for (int i = 0; i < states.size(); i++) {
      valueBytes += states.get(i).getValueBytes();
      if (valueBytes > (i == 0 ? ValueBudget.MAX_PART_BYTES : BackupProtocol.MAX_PAGE_BYTES)) {
        return states.subList(0, i);
      }
    }
    return states;
  }

  /** The copy must count throughout {@code read}, or the result could lack acknowledged writes. */
  private <T> CompletableFuture<T> submitRead(
      NodeId sender, ReadRequest request, long costBytes, Supplier<CompletableFuture<T>> read) {
    return submitRead(
        () -> guard.checkReadable(sender, request.partitionIndex(), request.placementEpoch()),
        costBytes,
        read);
  }

  private <T> CompletableFuture<T> submitRead(
      Runnable check, long costBytes, Supplier<CompletableFuture<T>> read) {
    return submitStep(
        costBytes,
        BackupProtocol.TIMEOUT_MS,
        () -> {
          check.run();
          return read.get()
              .thenApply(
                  result -> {
                    check.run();
                    return result;
                  });
        });
  }

  private CompletableFuture<BackupPage> checkRestore(NodeId sender, CheckRequest check) {
    RestoreRequest request = check.restore();
    int partitionIndex = request.partitionIndex();
    var partition =
        new ReadRequest(partitionIndex, request.placementEpoch(), null, null, List.of());
    var values =
        new UnsavedValues(
            request.createRule(context, lossPeriods.apply(partitionIndex)), check.savedEntries());
    List<KeyEntry> entries = request.convertEntries(context);
    return submitRead(
            sender,
            partition,
            request.page().getLoadedCostBytes(),
            () ->
                store.visitMetadata(
                    context.loop(),
                    partitionIndex,
                    entries.stream().map(KeyEntry::key).toList(),
                    (state, index) -> values.checkEntry(entries.get(index), state)))
        .thenCompose(visited -> loadUnsavedValues(sender, partition, values, values.listKeys()));
  }

  /** Skips the keys whose values have been removed since {@code values} listed them. */
  private CompletableFuture<BackupPage> loadUnsavedValues(
      NodeId sender, ReadRequest partition, UnsavedValues values, List<Key> keys) {
    if (keys.isEmpty()) {
      return CompletableFuture.completedFuture(new BackupPage(List.of(), null));
    }
    return submitRead(
            sender,
            partition,
            values.getCostBytes(),
            () ->
                store.readStates(
                    partition.partitionIndex(), keys, states -> values.selectPrefix(keys, states)))
        .thenCompose(
            states -> {
              var page =
                  new BackupPage(
                      IntStream.range(0, states.size())
                          .mapToObj(index -> new KeyEntry(keys.get(index), states.get(index)))
                          .toList(),
                      null);
              return page.entries().isEmpty()
                  ? loadUnsavedValues(
                      sender, partition, values, keys.subList(states.size(), keys.size()))
                  : CompletableFuture.completedFuture(page);
            });
  }

  /** The page's frame has brought the source's clock, which must be durable before its values. */
  private CompletableFuture<RestoreReply> restorePage(NodeId sender, RestoreRequest request) {

    int partitionIndex = request.partitionIndex();
    guard.checkOwnership(sender, partitionIndex);
    RestoreRule rule = request.createRule(context, lossPeriods.apply(partitionIndex));
    List<KeyEntry> entries = request.convertEntries(context);
    List<KeyEntry> deltas = new ArrayList<>();
    var presumedReplacedCount = new AtomicInteger();
    return context
        .stamps()
        .saveState()
        .thenCompose(
            saved -> {
              // Repair gives the keys to a copy that is catching up.
              guard.checkReadable(sender, partitionIndex, request.placementEpoch());
              return store.visitMetadata(
                  context.loop(),
                  partitionIndex,
                  entries.stream().map(KeyEntry::key).toList(),
                  (state, index) -> {
                    KeyEntry entry = entries.get(index);
                    KeyState delta = rule.createDelta(entry.state(), state);
                    deltas.add(new KeyEntry(entry.key(), delta));
                    presumedReplacedCount.addAndGet(
                        rule.countPresumedReplacedValues(entry.state(), state));
                  });
            })
        .thenCompose(
            visited ->
                writeEntries(
                    sender,
                    new WriteRequest(
                        partitionIndex, request.time().horizonMs(), new BackupPage(deltas, null))))
        .thenApply(epoch -> new RestoreReply(epoch, presumedReplacedCount.get()));
  }

  private CompletableFuture<Long> writeEntries(NodeId sender, WriteRequest request) {
    int partitionIndex = request.partitionIndex();
    guard.checkOwnership(sender, partitionIndex);
    // As for a client's write. The watermark would not wait for it.
    long floorMs = context.stamps().getState().horizonFloorMs();
    if (request.horizonMs() < floorMs) {
      throw new OperationException(
          "node %s refused horizonMs=%d below horizonFloorMs=%d"
              .formatted(context.selfId(), request.horizonMs(), floorMs));
    }
    return Futures.awaitAll(
            Futures.splitList(request.page().entries(), Store.REPAIR_PAGE_KEY_COUNT).stream()
                .map(entries -> applyEntries(partitionIndex, entries))
                .toList())
        .thenApply(durable -> replica.getQuorumEpoch(partitionIndex));
  }

  private OperationException createDiskFailure() {
    return new OperationException(
        "the disk of node %s is full or failing".formatted(context.selfId()));
  }

  private CompletableFuture<Void> applyEntries(int partitionIndex, List<KeyEntry> entries) {
    var durable = new CompletableFuture<Void>();
    // Repairs may use the room of clients on a low disk, and imported values must not.
    List<KeyEntry> admitted =
        store.getStatus().diskLow()
            ? entries.stream()
                .filter(
                    entry ->
                        entry.state().versions().stream()
                            .noneMatch(it -> it.kind() == Version.Kind.VALUE))
                .toList()
            : entries;
    if (admitted.isEmpty()) {
      return CompletableFuture.failedFuture(createDiskFailure());
    }
    store.applyRepairs(
        partitionIndex,
        admitted,
        Origin.REPAIR,
        result -> {
          // The partition may have moved meanwhile.
          handoff.recordHint(partitionIndex, /* isSpare= */ false);
          if (result.status() == ApplyResult.Status.DURABLE && admitted.size() == entries.size()) {
            durable.complete(null);
          } else {
            durable.completeExceptionally(createDiskFailure());
          }
        });
    return durable;
  }

  /** A step that is still queued after {@code timeoutMs} is dropped, and costs no budget. */
  private <T> CompletableFuture<T> submitStep(
      long costBytes, long timeoutMs, Supplier<CompletableFuture<T>> step) {
    if (pendingStepCount >= MAX_PENDING_STEP_COUNT) {
      throw new OperationException(
          "node %s has pendingStepCount=%d; lower --parallel"
              .formatted(context.selfId(), pendingStepCount));
    }
    pendingStepCount++;
    return scheduler
        .submitWithTimeout(WorkClass.BACKUP, costBytes, timeoutMs, step)
        .whenComplete((result, failure) -> pendingStepCount--);
  }
}
