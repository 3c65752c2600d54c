package dev.weir.bench;

/** The result of checking one promise. */
public record Verdict(int promise, Status status, String detail) {
  public enum Status {
    PASS,
    FAIL,
    /** The check ran, found no violation, and lacks the evidence to pass. */
    INCONCLUSIVE,
    /** A timing limit was missed, and the host was too slow or too busy to test it. */
    HOST_LIMITED,
    /** The run did not include this check. */
    NOT_CHECKED
  }

  public String format() {
    return "promise %d: %s: %s".formatted(promise, status, detail);
  }
}
