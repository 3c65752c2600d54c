package dev.weir.core.replication.pull;

import dev.weir.core.replication.pull.PullGoal.Scope;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a partition's {@link PullGoal}s pulls now. A pull is suspended, queued for a
 * slot of its source, or running; {@link #selectPulls} makes every transition by these rules:
 *
 * <ol>
 *   <li>Of the pulls with one priority, one runs. It is replaced when its latency per page is more
 *       than twice another's, which covers slow, stalled and cooled-down sources.
 *   <li>Lower priorities are suspended, unless all pulls above them are slow. The pull of hints
 *       waits for only one of them, because a slow node may always have another.
 *   <li>A finished pull satisfies every goal that it matches. A pull that it had replaced starts
 *       again, and so lists only the remaining difference.
 * </ol>
 *
 * <p>Thread ownership: the event loop.
 */
final class PartitionRepair {
  /** Lower latencies count as this one. */
  private static final long MIN_LATENCY_NANOS = TimeUnit.MILLISECONDS.toNanos(750);

  /** The same for a source that is unreachable or cooled down. */
  private static final long MIN_UNUSABLE_LATENCY_NANOS = TimeUnit.SECONDS.toNanos(5);

  private static final int SLOW_LATENCY_FACTOR = 2;

  /** After a local sync this slow, latencies say nothing about the sources for a while. */
  private static final long SLOW_LOCAL_SYNC_MS = 250;

  private static final long SLOW_LOCAL_DISK_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final RepairContext context;
  private final int partitionIndex;

  /** For each priority with a pull at the last tick, since when it has had one at every tick. */
  private final Map<Integer, Long> busySinceNanos = new TreeMap<>();

  private long slowDiskUntilNanos;
  private final Runnable interruptionListener;
  private final List<Pull> pulls = new ArrayList<>();

  /**
   * {@code interruptionListener} runs when a pull fails whose source was usable at its start,
   * except a watermark sync, which a healthy source may refuse.
   */
  PartitionRepair(RepairContext context, int partitionIndex, Runnable interruptionListener) {
    this.interruptionListener = interruptionListener;
    this.context = context;
    this.partitionIndex = partitionIndex;
    this.slowDiskUntilNanos = context.loop().getNanos();
  }

  /** The result completes when {@code goal} is satisfied, and fails if its own pull does. */
  CompletableFuture<PullResult> addGoal(PullGoal goal, SourceClient source, SourceSlots slots) {
    var pull = new Pull(goal, source, slots);
    pulls.add(pull);
    selectPulls();
    return pull.outcome;
  }

  boolean isIdle() {
    return pulls.isEmpty();
  }

  /** Returns whether missing writes are being pulled from a usable source, or are about to be. */
  boolean isRecovering() {
    return pulls.stream()
        .anyMatch(pull -> pull.goal.options().workClass().isRecovery() && pull.isSourceUsable());
  }

  /** Applies what changes without an event: latencies, the sources' health and cancellations. */
  void runTick(long oldestPendingSyncMs) {
    busySinceNanos.keySet().retainAll(pulls.stream().map(pull -> pull.goal.getPriority()).toList());
    if (oldestPendingSyncMs > SLOW_LOCAL_SYNC_MS) {
      slowDiskUntilNanos = context.loop().getNanos() + SLOW_LOCAL_DISK_NANOS;
    }
    for (Pull pull : List.copyOf(pulls)) {
      if (pull.goal.options().isCancelled().getAsBoolean()) {
        failPull(
            pull,
            new OperationException("sync of partitionIndex=" + partitionIndex + " was cancelled"));
      }
    }
    selectPulls();
  }

  private void selectPulls() {
    boolean isPreempted = false;
    for (List<Pull> group :
        pulls.stream()
            .collect(
                Collectors.groupingBy(
                    pull -> pull.goal.getPriority(), TreeMap::new, Collectors.toList()))
            .values()) {
      long bestNanos = group.stream().mapToLong(Pull::getLatencyNanos).min().orElseThrow();
      boolean isSuspended = isPreempted && group.stream().noneMatch(Pull::isOverdue);
      List<Pull> candidates = new ArrayList<>(isSuspended ? List.of() : group);
      candidates.removeIf(pull -> pull.getLatencyNanos() > SLOW_LATENCY_FACTOR * bestNanos);
      if (candidates.stream().anyMatch(Pull::isRunning)) {
        candidates.removeIf(pull -> !pull.isRunning());
      } else if (!isSuspended) {
        // A slow pull continues until its replacement has a slot.
        group.stream().filter(Pull::isRunning).forEach(candidates::add);
      }
      for (Pull pull : group) {
        if (candidates.contains(pull)) {
          pull.slots.acquireSlot(pull.slotRequest);
        } else {
          pull.suspend();
        }
      }
      isPreempted |= bestNanos <= SLOW_LATENCY_FACTOR * MIN_LATENCY_NANOS;
    }
  }

  /** {@code earlierPulls} are those whose goals had been stated when {@code finished} began. */
  private void finishPull(Pull finished, List<Pull> earlierPulls, PullResult result) {
    List<Pull> satisfied = new ArrayList<>();
    for (Pull pull : pulls) {
      pull.hasYielded = true;
      if (!finished.goal.includesScopeOf(pull.goal)) {
        continue;
      }
      if (earlierPulls.contains(pull)
          && pull.goal.source().equals(finished.goal.source())
          && (result.wasSourceOwner() || pull.goal.scope() == Scope.ALL_CHANGES)
          && pull.goal.options().minPlacementEpoch() <= result.sourcePlacementEpoch()) {
        satisfied.add(pull);
      } else if (pull.session != null && !pull.wasRestarted) {
        pull.wasRestarted = true;
        pull.stop();
      }
    }
    satisfied.forEach(Pull::stop);
    pulls.removeAll(satisfied);
    selectPulls();
    satisfied.forEach(pull -> pull.outcome.complete(result));
  }

  private void failPull(Pull pull, OperationException failure) {
    pull.stop();
    pulls.remove(pull);
    selectPulls();
    pull.outcome.completeExceptionally(failure);
  }

  /** The work for one goal. */
  private final class Pull {
    final PullGoal goal;
    final SourceClient source;
    final SourceSlots slots;
    final SourceSlots.Request slotRequest;
    final CompletableFuture<PullResult> outcome = new CompletableFuture<>();
    @Nullable PullSession session;

    /** A pull restarts only once, so that a series of short pulls cannot starve it. */
    boolean wasRestarted;

    /** Whether another pull has finished since this one was added. */
    boolean hasYielded;

    Pull(PullGoal goal, SourceClient source, SourceSlots slots) {
      this.goal = goal;
      this.source = source;
      this.slots = slots;
      long usableCopyCount =
          context.getOtherReplicas(partitionIndex).stream().filter(context.isPeerUsable()).count();
      this.slotRequest =
          slots.createRequest(
              (int) usableCopyCount,
              busySinceNanos.computeIfAbsent(
                  goal.getPriority(), unused -> context.loop().getNanos()),
              this::run,
              this::getSessionLatencyNanos,
              () -> session == null ? 0 : session.getRemainingKeyCount());
    }

    boolean isOverdue() {
      return hasYielded && goal.options().workClass() == WorkClass.HANDOFF;
    }

    boolean isRunning() {
      return slots.isGranted(slotRequest);
    }

    boolean isSourceUsable() {
      return context.isPeerUsable().test(goal.source());
    }

    /** The source's other pulls count too, so an overloaded local node finds no source faster. */
    long getLatencyNanos() {
      return Math.max(
          isSourceUsable() ? MIN_LATENCY_NANOS : MIN_UNUSABLE_LATENCY_NANOS,
          Math.max(getSessionLatencyNanos(), slots.getLatencyNanos()));
    }

    private long getSessionLatencyNanos() {
      return session == null || context.loop().getNanos() - slowDiskUntilNanos < 0
          ? 0
          : session.getLatencyNanos();
    }

    void run() {
      if (session == null) {
        startSession();
      } else {
        session.resume();
      }
      selectPulls();
    }

    private void startSession() {
      var started = new PullSession(context, source, partitionIndex, goal.options());
      session = started;
      List<Pull> earlierPulls = List.copyOf(pulls);
      boolean wasSourceUsable = isSourceUsable();
      Futures.handleOutcome(
          context.loop(),
          Futures.startAction(() -> goal.pull().apply(started)),
          result -> {
            if (started.equals(session)) {
              finishPull(this, earlierPulls, result);
            }
          },
          failure -> {
            if (started.equals(session)) {
              if (wasSourceUsable && goal.options().workClass() != WorkClass.WATERMARK) {
                interruptionListener.run();
              }
              failPull(this, failure);
            }
          });
    }

    void suspend() {
      slots.releaseSlot(slotRequest);
      if (session != null) {
        session.suspend();
      }
    }

    void stop() {
      slots.releaseSlot(slotRequest);
      if (session != null) {
        session.cancel();
        session = null;
      }
    }
  }
}
