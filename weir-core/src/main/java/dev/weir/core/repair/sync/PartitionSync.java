package dev.weir.core.repair.sync;

import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.Futures;
import dev.weir.core.scheduler.WorkClass;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.tree.BucketDigest;
import dev.weir.core.version.KeyState;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/**
 * Pulls data from other nodes. The puller asks for more only when what it has is durable, so no
 * node receives repair data faster than its disk takes it.
 *
 * <p>Futures fail with an {@code OperationException}. Nothing is retried here; a repeated sync
 * skips what the failed one stored.
 *
 * <p>Thread ownership: the event loop.
 */
public final class PartitionSync {
  /** A session that is idle for longer no longer keeps other sources from its partition. */
  private static final long BUSY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Hints are offered whatever a sync fetches first, so a sync waits while they arrive. */
  private static final long OFFER_BUSY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * The windows and key claims of one priority. If recovery shared them with work that the
   * scheduler holds at its floor, it would wait for that work's keys, in a window that it shrank.
   */
  private final class Puller {
    final EntryFetcher fetcher = new EntryFetcher(context);
    private final Map<NodeId, SourceClient> sources = new HashMap<>();

    SourceClient getSource(NodeId source) {
      return sources.computeIfAbsent(source, id -> new SourceClient(context, id));
    }
  }

  private final RepairContext context;
  private final Puller recoveryPuller;
  private final Puller routinePuller;
  private final List<SyncSession> runningSessions = new ArrayList<>();
  private final Map<Integer, Long> fillCounts = new HashMap<>();

  private final Map<WorkClass, CompletableFuture<Void>> queuedSyncs =
      new EnumMap<>(WorkClass.class);

  /** By partition: when an offer last had a key that this node lacked. */
  private final Map<Integer, Long> offerTimesNanos = new HashMap<>();

  public PartitionSync(RepairContext context) {
    this.context = context;
    this.recoveryPuller = new Puller();
    this.routinePuller = new Puller();
  }

  /**
   * Makes this node durably hold, or have replaced, everything that the replica {@code source} held
   * when the sync began. It ends under constant writes. It fails if either node restarts or loses
   * data, or if the source's placement epoch changes meanwhile.
   */
  public CompletableFuture<SyncResult> syncFrom(
      int partitionIndex, NodeId source, SyncOptions options) {
    Puller puller = getPuller(options.workClass());
    var session = new SyncSession(context, puller.getSource(source), partitionIndex, options);
    var run = new SyncRun(session, puller.fetcher);
    // A comparison by leaves can take long, and must not hold up the exchange.
    return options.comparesLeaves() ? run.runSync() : trackSession(session, run::runSync);
  }

  /**
   * Makes this node durably hold, or have replaced, {@code entries}, which are states without
   * values. It fetches from {@code source}, which need not be a replica, only those that it lacks.
   */
  public CompletableFuture<Void> fetchMissing(
      int partitionIndex, NodeId source, List<KeyEntry> entries, WorkClass workClass) {
    Puller puller = getPuller(workClass);
    var target = new EntryFetcher.Target(puller.getSource(source), partitionIndex, workClass);
    return Futures.forEachItem(
            context.loop(),
            EntryFetcher.splitIntoPages(entries),
            2,
            page -> fetchOfferedPage(puller, target, page))
        .thenCompose(result -> syncStore(workClass));
  }

  /**
   * Fetches what is missing from those of the source's {@code buckets} that still differ. Unlike
   * {@link #syncFrom}, it can miss a key that the source overwrites meanwhile, and it throws at
   * once while the store refuses repaired keys.
   *
   * @param observer receives each listed entry with the local state before the fetch
   */
  public CompletableFuture<Void> pullBuckets(
      int partitionIndex,
      NodeId source,
      List<BucketDigest> buckets,
      BiConsumer<KeyEntry, KeyState> observer) {
    EntryFetcher fetcher = recoveryPuller.fetcher;
    fetcher.checkStoreAccepts();
    var session =
        new SyncSession(
            context,
            recoveryPuller.getSource(source),
            partitionIndex,
            SyncOptions.of(WorkClass.CATCH_UP));
    return trackSession(
        session,
        () ->
            session
                .readLocalTree(tree -> tree.findDifferences(buckets))
                .thenCompose(
                    differences ->
                        session.scanSource(
                            ScanRange.coverBuckets(differences, session.getLocalWatermarkMs()),
                            page -> fetcher.fetchMissing(session.target, page, observer))));
  }

  /**
   * Fails unless this node holds, or has replaced, every write that the replica {@code source} held
   * when the comparison began. It repairs nothing.
   */
  public CompletableFuture<Void> verifyAgainst(int partitionIndex, NodeId source, SyncQueue queue) {
    var session =
        new SyncSession(
            context,
            routinePuller.getSource(source),
            partitionIndex,
            SyncOptions.of(WorkClass.EXCHANGE));
    var run = new VerifyRun(session, routinePuller.fetcher);
    return queue
        .submitSync(partitionIndex, source, run::listSuspects)
        .thenCompose(result -> run.recheckSuspects());
  }

  /** Makes {@code replica} fetch what it lacks of this node's copy, whatever its age. */
  CompletableFuture<Void> offerCopy(int partitionIndex, NodeId replica) {
    var session =
        new SyncSession(
            context,
            routinePuller.getSource(replica),
            partitionIndex,
            SyncOptions.of(WorkClass.EXCHANGE));
    return session
        .describeSource(ScanRange.Dimension.KEY_HASH)
        .thenCompose(description -> session.scanLocalLeaves(description, session::offerEntries));
  }

  /** Counts the partition's ended syncs and pulls, and the offers that had a missing key. */
  public long getFillCount(int partitionIndex) {
    return fillCounts.getOrDefault(partitionIndex, 0L);
  }

  public SyncQueue createQueue() {
    return new SyncQueue(context.loop(), this::isPartitionBusy);
  }

  /**
   * Callers share a sync that has not started, so that offers do not fill the scheduler's slots.
   */
  private CompletableFuture<Void> syncStore(WorkClass workClass) {
    CompletableFuture<Void> queued = queuedSyncs.get(workClass);
    if (queued == null) {
      queued =
          context
              .scheduler()
              .submit(
                  workClass,
                  0,
                  () -> {
                    queuedSyncs.remove(workClass);
                    return context.store().sync();
                  });
      queuedSyncs.put(workClass, queued);
    }
    return queued;
  }

  private CompletableFuture<Void> fetchOfferedPage(
      Puller puller, EntryFetcher.Target target, List<KeyEntry> page) {
    boolean[] hasMissingKey = {false};
    return puller.fetcher.fetchMissing(
        target,
        page,
        (entry, local) -> {
          if (!hasMissingKey[0] && local.lacksWritesOf(entry.state())) {
            hasMissingKey[0] = true;
            offerTimesNanos.put(target.partitionIndex(), context.loop().getNanos());
            fillCounts.merge(target.partitionIndex(), 1L, Long::sum);
          }
        });
  }

  private boolean isPartitionBusy(int partitionIndex) {
    long nowNanos = context.loop().getNanos();
    Long offerNanos = offerTimesNanos.get(partitionIndex);
    if (offerNanos != null && nowNanos - offerNanos < OFFER_BUSY_NANOS) {
      return true;
    }
    return runningSessions.stream()
        .anyMatch(
            session ->
                session.partitionIndex == partitionIndex
                    && nowNanos - session.getLastProgressNanos() < BUSY_TIMEOUT_NANOS
                    && context.isPeerUsable().test(session.target.source().getSourceId()));
  }

  private <T> CompletableFuture<T> trackSession(
      SyncSession session, Supplier<CompletableFuture<T>> work) {
    runningSessions.add(session);
    return Futures.startAction(work)
        .whenComplete(
            (result, failure) -> {
              runningSessions.remove(session);
              fillCounts.merge(session.partitionIndex, 1L, Long::sum);
            });
  }

  private Puller getPuller(WorkClass workClass) {
    return workClass.isRecovery() ? recoveryPuller : routinePuller;
  }
}
