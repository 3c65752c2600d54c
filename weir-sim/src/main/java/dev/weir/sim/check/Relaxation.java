package dev.weir.sim.check;

/**
 * Every case in which {@link KeyOracle} accepts an answer that ideal clocks and disks would not
 * give. Each is a stated cost of the merge rule or a limit of the fault model in
 * docs/guarantees.md, and a run counts the answers that needed it.
 */
public enum Relaxation {
  /** An unacknowledged write replaces a lower sequence that followed it by over a grace period. */
  UNACKNOWLEDGED_HIGHER_SEQUENCE,
  /** A value is shown after the TTL of its first attempt, and within that of a retry. */
  RETRY_EXTENDS_TTL,
  /** The cluster clock missed time, which lengthens earlier periods and shortens new ones. */
  CLOCK_LAG,
  /** Fast wall clocks at a reboot advanced the cluster clock, which shortens periods. */
  CLOCK_JUMP,
  /** A clock is wrong or was unconfirmed at the write, so only a measured age hides the value. */
  EXPIRY_BY_MEASURED_AGE,
  /** Both clocks were behind at the write, and no node could know, so its TTL ends early. */
  SLOW_CLOCKS_AT_WRITE,
  /** The cluster clock has jumped, and a value is hidden early while wall time is fast too. */
  FAST_CLOCKS_AT_READ,
  /** An old directory returns the only copy of a value whose successor has been collected. */
  OLD_DIRECTORY,
  /** An overdue member returns a value without {@code OK} whose successor has been purged. */
  PURGE
}
