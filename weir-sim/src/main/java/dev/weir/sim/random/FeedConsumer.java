package dev.weir.sim.random;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.core.request.feed.ChangeCursor;
import dev.weir.core.request.feed.ChangeQuery;
import dev.weir.core.request.feed.ChangeResult;
import dev.weir.core.request.feed.CursorLogPosition;
import dev.weir.core.store.Glob;
import dev.weir.core.store.ScanFilter;
import dev.weir.core.version.Key;
import dev.weir.core.version.Version;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Slots;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.random.RequestSender.Request;
import dev.weir.sim.runtime.Simulator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Follows the change feed from {@code START} through random nodes, and applies every entry. */
final class FeedConsumer {
  private static final ScanFilter ALL_KEYS =
      new ScanFilter(0, Slots.SLOT_COUNT - 1, new Glob(new byte[] {'*'}), false);
  private static final long RETRY_DELAY_MS = 2_500;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final RequestSender sender;
  private final Counters counters;
  private final DataLossLog dataLosses;
  private final LossReports lossReports;
  private final List<Workload> workloads;
  private final long maxPauseMs;
  private final Map<Key, List<Version>> siblingsByKey = new HashMap<>();
  private @Nullable ChangeCursor cursor;

  /** The start of the request that created {@link #cursor}'s first predecessor. */
  private long firstPageNanos;

  /** For each host with a sole copy in {@link #cursor}, the start of the request that added it. */
  private final Map<SimulatedHost, Long> soleCopyNanos = new HashMap<>();

  /** Rises with each request and reply, which voids earlier timers and replies. */
  private int generation;

  private boolean isDraining;
  private long drainedNanos = -1;

  FeedConsumer(
      SimulatedCluster cluster,
      RequestSender sender,
      Counters counters,
      DataLossLog dataLosses,
      LossReports lossReports,
      List<Workload> workloads,
      long maxPauseMs) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.random = simulator.getRandom().split();
    this.sender = sender;
    this.counters = counters;
    this.dataLosses = dataLosses;
    this.lossReports = lossReports;
    this.workloads = workloads;
    this.maxPauseMs = maxPauseMs;
  }

  void start() {
    scheduleRead(random.nextLong(maxPauseMs / 8 + 1));
  }

  /** Reads to the end of a converged cluster's feed, and compares every key with a read. */
  void checkConvergedState() {
    long startNanos = simulator.getNanos();
    isDraining = true;
    scheduleRead(0);
    if (!simulator.tryRunUntil(
        () -> drainedNanos >= startNanos, SimulatedCluster.CONVERGENCE_TIMEOUT)) {
      throw new AssertionError("a consumer does not catch up from " + cursor);
    }
    isDraining = false;
    workloads.forEach(workload -> workload.checkConvergedConsumer(this::getSiblings));
  }

  private List<Version> getSiblings(Key key) {
    return siblingsByKey.getOrDefault(key, List.of());
  }

  private void scheduleRead(long delayMs) {
    int scheduledGeneration = ++generation;
    simulator.scheduleMillis(
        delayMs,
        () -> {
          if (generation == scheduledGeneration) {
            sendRead();
          }
        });
  }

  private void sendRead() {
    scheduleRead(RETRY_DELAY_MS);
    int sentGeneration = generation;
    long startNanos = simulator.getNanos();
    var query =
        new ChangeQuery(
            ALL_KEYS, cursor, /* startsWithScan= */ true, 1 << random.nextInt(7), /* blockMs= */ 0);
    sender
        .openRequest()
        .ifPresent(
            request ->
                request.sendChangeRead(
                    query,
                    response -> {
                      if (generation == sentGeneration) {
                        handleResponse(request, startNanos, response);
                      }
                    }));
  }

  private void handleResponse(Request request, long startNanos, Response<ChangeResult> response) {
    if (response.isSuccess()) {
      applyPage(request, startNanos, response.getResult());
    } else if (response.getErrorCode() == ErrorCode.CURSOREXPIRED
        && (hasLostSoleCopy() || lossReports.hasWarnedSince(firstPageNanos))) {
      counters.increment(
          hasLostSoleCopy()
              ? "feed restart after the loss of a sole copy"
              : "feed restart after a late rollback");
      cursor = null;
      siblingsByKey.clear();
      soleCopyNanos.clear();
    } else if (response.getErrorCode() == ErrorCode.CURSOREXPIRED
        || response.getErrorCode() == ErrorCode.ERR) {
      simulator.fail("a cursor within the retention got " + response.getErrorMessage(), null);
    }
    boolean pauses = !isDraining && random.nextInt(30) == 0;
    scheduleRead(random.nextLong(100) + (pauses ? random.nextLong(maxPauseMs + 1) : 0));
  }

  /** Returns whether a disk was lost or removed after the delivery of a write that only it had. */
  private boolean hasLostSoleCopy() {
    return soleCopyNanos.entrySet().stream()
        .anyMatch(
            entry ->
                cluster.getView().isBanned(entry.getKey().getId())
                    || (isClone(entry.getKey()) && !entry.getKey().isRunning())
                    || (!entry.getKey().hasOriginalDisk()
                        && dataLosses.getLastLossNanos(entry.getKey()) >= entry.getValue()));
  }

  /** A sole copy excuses an expiry only if another disk had refused writes before its delivery. */
  private void recordSoleCopies(
      @Nullable ChangeCursor previous, ChangeCursor next, long startNanos) {
    for (SimulatedHost host : cluster.getHostsAndClones()) {
      CursorLogPosition witness = findWitness(next, host);
      if (witness == null
          || witness.soleCopyStampMs() == 0
          || (isClone(host) && !isLatestProcessOf(host, witness))) {
        soleCopyNanos.remove(host);
      } else if ((!isClone(host) || hasNewSoleCopy(findWitness(previous, host), witness))
          && cluster.getHosts().stream()
              .anyMatch(
                  peer ->
                      !peer.getId().equals(host.getId()) && peer.getDisk().hasRefusedWrites())) {
        soleCopyNanos.putIfAbsent(host, startNanos);
      }
    }
  }

  private static @Nullable CursorLogPosition findWitness(
      @Nullable ChangeCursor cursor, SimulatedHost host) {
    return cursor == null ? null : cursor.witnesses().get(ChangeCursor.hashNode(host.getId()));
  }

  /**
   * A clone's witness inherits {@code soleCopyStampMs} from the original, which keeps the write.
   */
  private static boolean hasNewSoleCopy(
      @Nullable CursorLogPosition previous, CursorLogPosition next) {
    return previous == null || next.soleCopyStampMs() > previous.soleCopyStampMs();
  }

  /** A clone runs one process, and its disk is lost when that stops. */
  private boolean isClone(SimulatedHost host) {
    return !cluster.getHosts().contains(host);
  }

  private static boolean isLatestProcessOf(SimulatedHost host, CursorLogPosition witness) {
    return witness.position().incarnation()
        == host.getDisk().getImage().getPosition().incarnation();
  }

  private void applyPage(Request request, long startNanos, ChangeResult page) {
    ChangeCursor next =
        ChangeCursor.parseToken(page.cursor().encodeToken().getBytes(US_ASCII), ALL_KEYS);
    recordSoleCopies(cursor, next, startNanos);
    firstPageNanos = cursor == null ? startNanos : firstPageNanos;
    cursor = next;
    counters.add("feed entries", page.entries().size());
    if (next.components().values().stream().anyMatch(it -> it.gapStampMs() >= 0)) {
      counters.increment("feed page with a gap");
    }
    page.entries().forEach(entry -> siblingsByKey.put(entry.key(), entry.result().siblings()));
    workloads.forEach(workload -> workload.checkChanges(request, page.entries()));
    if (next.isCaughtUp() && (isDraining || maxPauseMs > 0 || random.nextInt(4) == 0)) {
      workloads.forEach(workload -> workload.checkCaughtUpConsumer(request, this::getSiblings));
    }
    if (next.isCaughtUp() && !next.hasBacklog() && page.entries().isEmpty()) {
      drainedNanos = startNanos;
    }
  }
}
