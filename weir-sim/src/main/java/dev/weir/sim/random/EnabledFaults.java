package dev.weir.sim.random;

import java.util.List;
import java.util.SplittableRandom;

/** The faults of one seed. One that {@code faults} lists repeatedly is picked more often. */
record EnabledFaults(List<Fault> faults, SplittableRandom random, Counters counters) {
  boolean isEnabled(Fault fault) {
    return faults.contains(fault);
  }

  Fault pickFault() {
    return RandomChoices.pickRandom(random, faults);
  }

  /** Returns true with {@code probability} if {@code fault} is enabled, and then counts it. */
  boolean drawFault(Fault fault, double probability) {
    boolean isDrawn = random.nextDouble() < probability && isEnabled(fault);
    if (isDrawn) {
      countFault(fault);
    }
    return isDrawn;
  }

  void countFault(Fault fault) {
    counters.increment("fault " + fault);
  }
}
