package dev.weir.storage.run;

import java.io.IOException;

/** The entries of a run from {@code firstIndex} to {@code endIndex}, exclusive, are unreadable. */
public final class LostEntriesException extends IOException {
  private static final long serialVersionUID = 1L;

  public final long runId;
  public final int firstIndex;
  public final int endIndex;
  public final int segmentId;

  LostEntriesException(Run run, int firstIndex, int endIndex, CorruptBlockException cause) {
    super(cause.getMessage(), cause);
    this.runId = run.getId();
    this.firstIndex = firstIndex;
    this.endIndex = endIndex;
    this.segmentId = cause.getSegmentId();
  }
}
