package dev.weir.sim.dataloss;

import dev.weir.core.admin.HealthCode;
import dev.weir.sim.SimulatedHost;
import org.junit.jupiter.api.Test;

/** The same histories without a reboot, so that each node detects its own rollback. */
class LocalRollbackTest extends LateRollbackTest {
  @Override
  void stopHolder(SimulatedHost holder) {
    holder.crash();
  }

  @Override
  HealthCode getExpectedCode() {
    return HealthCode.DATA_LOSS;
  }

  /** ME-36 does not show in this set-up. */
  @Test
  @Override
  void returnOfADirectoryThatRebootedUnderAFastClockIsNoSecondLoss() {
    super.returnOfADirectoryThatRebootedUnderAFastClockIsNoSecondLoss();
  }
}
