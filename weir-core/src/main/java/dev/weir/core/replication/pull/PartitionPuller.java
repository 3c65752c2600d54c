package dev.weir.core.replication.pull;

import dev.weir.core.net.NodeId;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Pulls data from other nodes. The puller asks for more only when what it has is durable, so no
 * node receives repair data faster than its disk takes it.
 *
 * <p>Callers state goals, and each partition's {@link PartitionRepair} orders the pulls for them.
 * Futures fail with an {@code OperationException}. Nothing is retried here; a repeated sync skips
 * what the failed one stored.
 *
 * <p>Thread ownership: the event loop.
 */
public final class PartitionPuller {
  private static final long TICK_MS = 500;
  private static final int PARALLEL_VERIFY_COUNT = 4;

  /** Short pulls mostly wait for round trips, which this many overlap at one source. */
  private static final int SLOT_COUNT = 4;

  /**
   * A round trip takes tens of milliseconds on a node that is behind. The credits bound the bytes.
   */
  private static final int RECOVERY_SLOT_COUNT = 16;

  /** Longer than the delay before a failed pull is repeated and can fail again. */
  private static final long INTERRUPTION_EXPIRY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private record SlotKey(NodeId source, int priority) {}

  private final RepairContext context;
  private final PullCredits credits;

  // Each has its own backoff after the store has refused its keys.
  private final EntryFetcher recoveryFetcher;
  private final EntryFetcher routineFetcher;
  private final EntryFetcher watermarkFetcher;

  private final Map<Integer, PartitionRepair> repairs = new TreeMap<>();
  private final Map<SlotKey, SourceSlots> slots = new HashMap<>();
  private long interruptionExpiryNanos;

  public PartitionPuller(RepairContext context) {
    this.context = context;
    this.credits = new PullCredits(context.loop(), context.scheduler()::getRateLimit);
    this.recoveryFetcher = new EntryFetcher(context, PullProtocol.MEMBER_FETCH);
    this.routineFetcher = new EntryFetcher(context, PullProtocol.MEMBER_FETCH);
    this.watermarkFetcher = new EntryFetcher(context, PullProtocol.MEMBER_FETCH);
    this.interruptionExpiryNanos = context.loop().getNanos();
  }

  public void start() {
    context.loop().scheduleRepeating(TICK_MS, this::runTick);
  }

  private void runTick() {
    repairs.values().removeIf(PartitionRepair::isIdle);
    long oldestPendingSyncMs = context.store().getStatus().oldestPendingSyncMs();
    List.copyOf(repairs.values()).forEach(repair -> repair.runTick(oldestPendingSyncMs));
  }

  /**
   * Makes this node durably hold, or have replaced, everything that the replica {@code source}
   * holds when a sync begins, which is after this call. It ends under constant writes. It fails if
   * either node restarts or loses data, or if the source's placement epoch changes meanwhile.
   */
  public CompletableFuture<PullResult> syncFrom(
      int partitionIndex, NodeId source, PullOptions options) {
    EntryFetcher fetcher = getFetcher(options.workClass());
    var goal = new PullGoal(source, options, session -> new PullTask(session, fetcher).runSync());
    return addGoal(partitionIndex, goal);
  }

  /** Returns the metadata that {@code owner} has of a prefix of {@code keys}. */
  public CompletableFuture<List<KeyState>> lookUpHints(
      NodeId owner, int partitionIndex, List<Key> keys) {
    return keys.isEmpty()
        ? CompletableFuture.completedFuture(List.of())
        : lookUpKeys(owner, partitionIndex, keys).thenApply(PullProtocol.LookupResponse::keyStates);
  }

  CompletableFuture<PullProtocol.LookupResponse> lookUpKeys(
      NodeId owner, int partitionIndex, List<Key> keys) {
    return createClient(owner, WorkClass.HANDOFF)
        .lookUpKeys(partitionIndex, WorkClass.HANDOFF, keys)
        .thenApply(
            response -> {
              if (!response.state().isOwner()) {
                throw new OperationException(
                    "node %s does not own partitionIndex=%d".formatted(owner, partitionIndex));
              }
              return response;
            });
  }

  /** Durably merges {@code deltas}, which have their values, as if fetched from {@code holder}. */
  CompletableFuture<Void> applyEntries(NodeId holder, int partitionIndex, List<KeyEntry> deltas) {
    return recoveryFetcher.applyEntries(
        new EntryFetcher.Target(
            createClient(holder, WorkClass.HANDOFF), partitionIndex, WorkClass.HANDOFF),
        deltas);
  }

  /**
   * As {@link #syncFrom}, for a caller that repeats it every round. While the store refuses
   * repaired keys, it fails without a request.
   */
  public CompletableFuture<PullResult> syncDifference(
      int partitionIndex, NodeId source, PullOptions options) {
    EntryFetcher fetcher = getFetcher(options.workClass());
    return addGoal(
        partitionIndex,
        new PullGoal(
            source,
            options,
            session -> {
              if (fetcher.isBackingOff() && !fetcher.refusedListings.isDue(session.target)) {
                fetcher.checkStoreAccepts();
              }
              return new PullTask(session, fetcher).runSync();
            }));
  }

  /** See {@link PartitionRepair#isRecovering}. */
  public boolean isRecovering(int partitionIndex) {
    PartitionRepair repair = repairs.get(partitionIndex);
    return repair != null && repair.isRecovering();
  }

  /** Returns the most bytes that this node has awaited from one source. */
  public long getPeakUnacknowledgedBytes() {
    return credits.getPeakBytes();
  }

  public boolean hasRecentInterruption() {
    return context.loop().getNanos() - interruptionExpiryNanos < 0;
  }

  private void recordInterruption() {
    interruptionExpiryNanos = context.loop().getNanos() + INTERRUPTION_EXPIRY_NANOS;
  }

  /**
   * Returns a check for each partition. It fails unless this node holds, or has replaced, every
   * write that the replica {@code source} held when the comparison began. It repairs nothing.
   */
  public Map<Integer, CompletableFuture<Void>> verifyAgainst(
      NodeId source, List<Integer> partitionIndexes) {
    Map<Integer, CompletableFuture<Void>> checks = new TreeMap<>();
    Queue<CompletableFuture<?>> listings =
        new ArrayDeque<>(
            Collections.nCopies(PARALLEL_VERIFY_COUNT, CompletableFuture.completedFuture(null)));
    for (int partitionIndex : partitionIndexes) {
      var run = new VerifyTask(createRoutineSession(partitionIndex, source), routineFetcher);
      CompletableFuture<Void> listing =
          listings.remove().thenComposeAsync(previous -> run.listSuspects(), context.loop());
      listings.add(listing.exceptionally(failure -> null));
      checks.put(partitionIndex, listing.thenCompose(result -> run.recheckSuspects()));
    }
    return checks;
  }

  private PullSession createRoutineSession(int partitionIndex, NodeId peer) {
    return new PullSession(
        context,
        createClient(peer, WorkClass.COMPARISON),
        partitionIndex,
        PullOptions.of(WorkClass.COMPARISON));
  }

  private CompletableFuture<PullResult> addGoal(int partitionIndex, PullGoal goal) {
    boolean isRecovery = goal.options().workClass().isRecovery();
    return repairs
        .computeIfAbsent(
            partitionIndex, index -> new PartitionRepair(context, index, this::recordInterruption))
        .addGoal(
            goal,
            createClient(goal.source(), goal.options().workClass()),
            slots.computeIfAbsent(
                new SlotKey(goal.source(), goal.getPriority()),
                key ->
                    new SourceSlots(
                        context.loop(), () -> getSlotCount(key.priority(), isRecovery))));
  }

  /**
   * A node that has just started lacks CPU time, so its other pulls would delay the quorums. The
   * listings of hints would delay missing keys in the same way.
   */
  private int getSlotCount(int priority, boolean isRecovery) {
    if (priority == PullGoal.QUORUM_PRIORITY) {
      return RECOVERY_SLOT_COUNT;
    }
    int maxPreemptingPriority = isRecovery ? priority - 1 : PullGoal.QUORUM_PRIORITY;
    boolean isPreempted =
        slots.entrySet().stream()
            .anyMatch(
                entry ->
                    entry.getKey().priority() <= maxPreemptingPriority
                        && entry.getValue().hasGrantedSlot());
    if (isPreempted) {
      return 1;
    }
    return isRecovery ? RECOVERY_SLOT_COUNT : SLOT_COUNT;
  }

  SourceClient createClient(NodeId source, WorkClass workClass) {
    return new SourceClient(context.node(), source, credits.getAccount(source, workClass));
  }

  EntryFetcher getFetcher(WorkClass workClass) {
    if (workClass == WorkClass.WATERMARK) {
      return watermarkFetcher;
    }
    return workClass.isRecovery() ? recoveryFetcher : routineFetcher;
  }
}
