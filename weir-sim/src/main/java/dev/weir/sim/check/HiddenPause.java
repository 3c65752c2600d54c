package dev.weir.sim.check;

/** A period in which two hosts lag, and one cannot detect it because both its clocks stopped. */
public final class HiddenPause {

  /** The total length of the period's hidden suspensions. */
  long lengthNanos;

  boolean isAmbiguous;

  public void addSuspension(long suspensionNanos) {
    lengthNanos += suspensionNanos;
  }

  /** Records a later stop or forward step, which explains the lag as well as the pause does. */
  public void markAmbiguous() {
    isAmbiguous = true;
  }
}
