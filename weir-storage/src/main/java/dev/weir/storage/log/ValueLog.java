package dev.weir.storage.log;

import dev.weir.core.version.Version;
import it.unimi.dsi.fastutil.ints.Int2ObjectArrayMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.function.IntPredicate;
import java.util.function.Predicate;

/**
 * Appends values to value segments, one open segment per power of two of the remaining lifetime, so
 * that the values of a segment expire at about the same time. No client waits for these writes:
 * until they are synced, a value keeps its previous copy or is not in the index. Event loop only.
 */
public final class ValueLog {
  /** A sync per MiB keeps the disk's queue short for the log. Commits grow under a backlog. */
  private static final int COMMIT_BYTES = 1 << 20;

  /** Lifetimes below this share a segment. */
  private static final long MIN_LIFETIME_MS = 60_000;

  static final int UNLIMITED_LIFETIME_CLASS = 0;

  private record OpenSegment(SegmentAppender appender, long firstExpiryMs) {}

  private final FrameFormat format;
  private final PageCache cache;
  private final SegmentTable segments;
  private final CommitWriter writer;
  private final Int2ObjectMap<OpenSegment> segmentsByLifetime = new Int2ObjectArrayMap<>();
  private int nextSegmentId;

  public ValueLog(
      FrameFormat format,
      PageCache cache,
      SegmentTable segments,
      CommitWriter writer,
      int nextSegmentId) {
    this.format = format;
    this.cache = cache;
    this.segments = segments;
    this.writer = writer;
    this.nextSegmentId = nextSegmentId;
  }

  /** Returns a number below 64 that is equal for lifetimes between the same two powers of two. */
  public static int getLifetimeClass(long expiresAtMs, long nowMs) {
    return expiresAtMs == Version.NEVER_EXPIRES
        ? UNLIMITED_LIFETIME_CLASS
        : Long.numberOfLeadingZeros(Math.max(MIN_LIFETIME_MS, expiresAtMs - nowMs));
  }

  /** Appends a frame with payload {@code head[0, headBytes) + value} and returns its address. */
  public long appendFrame(byte[] head, int headBytes, byte[] value, long expiresAtMs, long nowMs) {
    int lifetimeClass = getLifetimeClass(expiresAtMs, nowMs);
    OpenSegment segment = segmentsByLifetime.get(lifetimeClass);
    if (segment == null) {
      segment = new OpenSegment(new SegmentAppender(nextSegmentId, format, cache), expiresAtMs);
      segments.openSegment(nextSegmentId);
      nextSegmentId += Addresses.ID_STEP;
      segmentsByLifetime.put(lifetimeClass, segment);
    }
    SegmentAppender appender = segment.appender();
    long address = appender.appendFrame(head, headBytes, value);
    if (appender.getSegmentBytes() >= segments.getSegmentBytes()) {
      closeSegment(appender);
      segmentsByLifetime.remove(lifetimeClass);
    } else if (appender.getCommitBytes()
        >= Math.max(COMMIT_BYTES, writer.getSubmittedBytes() / 2)) {
      submitCommit(appender);
    }
    return address;
  }

  private void submitCommit(SegmentAppender appender) {
    if (appender.getCommitBytes() > 0) {
      writer.submit(appender.sealCommit(writer.reserveSequence()));
      segments.setFileBytes(appender.getSegmentId(), appender.getSegmentBytes());
    }
  }

  private void closeSegment(SegmentAppender appender) {
    submitCommit(appender);
    appender.close();
    segments.closeSegment(appender.getSegmentId());
  }

  /** Submits all appended values. */
  public void flush() {
    flushSegments(segmentId -> true);
  }

  /** Submits the values appended to the segments whose ids {@code isSelected} accepts. */
  public void flushSegments(IntPredicate isSelected) {
    for (OpenSegment segment : segmentsByLifetime.values()) {
      if (isSelected.test(segment.appender().getSegmentId())) {
        submitCommit(segment.appender());
      }
    }
  }

  /** Closes the segments whose first value has expired, so that a slow stream is freed too. */
  public void closeExpiringSegments(long nowMs) {
    closeSelected(segment -> segment.firstExpiryMs() <= nowMs);
  }

  public void closeSegments(IntPredicate isSelectedId) {
    closeSelected(segment -> isSelectedId.test(segment.appender().getSegmentId()));
  }

  private void closeSelected(Predicate<OpenSegment> isSelected) {
    for (int lifetimeClass : segmentsByLifetime.keySet().toIntArray()) {
      if (isSelected.test(segmentsByLifetime.get(lifetimeClass))) {
        closeSegment(segmentsByLifetime.remove(lifetimeClass).appender());
      }
    }
  }

  public long getUnsyncedBytes() {
    return writer.getSubmittedBytes()
        + segmentsByLifetime.values().stream()
            .mapToLong(segment -> segment.appender().getCommitBytes())
            .sum();
  }

  /** Gives later segments ids above {@code segmentId}. */
  public void skipSegmentId(int segmentId) {
    nextSegmentId = Math.max(nextSegmentId, segmentId + Addresses.ID_STEP);
  }

  public int getNextSegmentId() {
    return nextSegmentId;
  }
}
