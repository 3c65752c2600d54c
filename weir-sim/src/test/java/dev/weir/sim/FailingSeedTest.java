package dev.weir.sim;

import dev.weir.sim.random.RandomSimulation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Seeds of open bugs. A change of any message or timer can make one pass without a fix. */
class FailingSeedTest {
  @Test
  @ExpectedToFail("VE-92")
  void newMemberStartsItsStampClockFromAnyReachableHolder() {
    RandomSimulation.runSeed(1_300_010_157L, null, null);
  }
}
