package dev.weir.sim.random;

import dev.weir.sim.runtime.Simulator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.SplittableRandom;

/** Ends each fault exactly once: after its duration, or at the end of the round. */
final class UndoSchedule {
  private final Simulator simulator;
  private final SplittableRandom random;
  private final int minDurationBits;
  private final int maxDurationBits;
  private final Runnable onUndo;
  private final Set<Runnable> pendingUndos = new LinkedHashSet<>();

  UndoSchedule(
      Simulator simulator, SplittableRandom random, boolean hasLongRounds, Runnable onUndo) {
    this.simulator = simulator;
    this.random = random;
    this.minDurationBits = hasLongRounds ? random.nextInt(10, 16) : random.nextInt(5, 13);
    this.maxDurationBits = hasLongRounds ? 16 : 15;
    this.onUndo = onUndo;
  }

  /** Durations are log-uniform, from one that ends within a request to one that lasts the round. */
  void scheduleUndo(String description, Runnable action) {
    scheduleUndo(
        description,
        random.nextLong(1L << random.nextInt(minDurationBits, maxDurationBits + 1)),
        action);
  }

  void scheduleUndo(String description, long delayMs, Runnable action) {
    Runnable undo =
        () -> {
          simulator.trace(() -> description);
          action.run();
        };
    pendingUndos.add(undo);
    simulator.scheduleMillis(delayMs, () -> runUndo(undo));
  }

  /** Also runs the undo actions that those actions schedule. */
  void runPendingUndos() {
    while (!pendingUndos.isEmpty()) {
      runUndo(pendingUndos.iterator().next());
    }
  }

  private void runUndo(Runnable undo) {
    if (pendingUndos.remove(undo)) {
      undo.run();
      onUndo.run();
    }
  }
}
