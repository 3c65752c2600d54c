package dev.weir.sim.check;

/**
 * A period in which two hosts lag, and one cannot detect it because both its clocks stopped. The
 * writes of that period look older than they are until it is resolved.
 */
public final class HiddenPause {
  long resolutionNanos = Long.MAX_VALUE;

  /** The total length of the period's hidden suspensions. */
  long lengthNanos;

  private boolean isAmbiguous;

  public void addSuspension(long suspensionNanos) {
    lengthNanos += suspensionNanos;
  }

  /** Records a later stop or forward step, which explains the lag as well as the pause does. */
  public void markAmbiguous() {
    isAmbiguous = true;
  }

  /** Records that all members have compared their clocks. */
  public void recordComparison(long nowNanos) {
    resolutionNanos = isAmbiguous ? Long.MAX_VALUE : nowNanos;
  }
}
