package dev.weir.storage.log;

import dev.weir.core.runtime.Cancellable;
import dev.weir.core.runtime.EventLoop;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The log that acknowledgements wait for, with adaptive group commit. One commit is in flight at a
 * time. After a commit with few records the next starts as soon as it can; after a fuller one it
 * waits for the commit interval, or until it is large. Event loop only.
 */
public final class CommitLog {
  /** Fewer records than this come from a few sequential clients, whom a delay would only slow. */
  private static final int MIN_PACED_RECORD_COUNT = 4;

  /** At this size the fixed cost of a commit is under 1 µs per KiB. */
  private static final int FULL_COMMIT_BYTES = 128 << 10;

  private final EventLoop loop;
  private final FrameFormat format;
  private final PageCache cache;
  private final SegmentTable segments;
  private final CommitWriter writer;
  private final int segmentBytes;
  private final long intervalNanos;
  private final StagingPolicy stagingPolicy = new StagingPolicy(System.currentTimeMillis());
  private final Runnable flushTask = this::flushIfDue;
  private Runnable sealListener = () -> {};
  private SegmentAppender appender;
  private int recordCount;
  private long appendedBytes;
  private long savedBytes;
  private long earliestFlushNanos;
  private boolean isPaced;
  private boolean isFlushQueued;
  private @Nullable Cancellable timer;

  /** Where recovery left the log: the last complete commit, and an id that no file has had. */
  public record Start(long recoveredSequence, int segmentId) {}

  public CommitLog(
      EventLoop loop,
      FrameFormat format,
      PageCache cache,
      SegmentTable segments,
      CommitWriter writer,
      Start start,
      long intervalNanos) {
    this.loop = loop;
    this.format = format;
    this.cache = cache;
    this.segments = segments;
    this.writer = writer;
    this.segmentBytes = segments.getSegmentBytes();
    this.intervalNanos = intervalNanos;
    this.appender = openSegment(start.segmentId());
    writer.start(start.recoveredSequence(), flushTask);
  }

  private SegmentAppender openSegment(int segmentId) {
    segments.openSegment(segmentId);
    return new SegmentAppender(segmentId, format, cache);
  }

  /** Sets the code that runs just before a commit is handed to the I/O thread. */
  public void setSealListener(Runnable listener) {
    sealListener = listener;
  }

  /**
   * Starts a record whose frames take about {@code byteCount} bytes. They all join one commit,
   * whose sequence is the writer's last. The caller appends at least one frame in the same task.
   */
  public void beginRecord(long byteCount) {
    if (appender.getSegmentBytes() > 0 && appender.getSegmentBytes() + byteCount > segmentBytes) {
      startSegment();
    }
    if (recordCount++ == 0) {
      writer.reserveSequence();
    }
    // Also while the timer is set: a pass that starts just before it is due would not run it.
    if (!isFlushQueued && writer.getSubmittedBytes() == 0) {
      isFlushQueued = true;
      loop.execute(flushTask);
    }
  }

  private void startSegment() {
    flush();
    appender.close();
    stagingPolicy.startSegment(appender.getSegmentBytes(), System.currentTimeMillis());
    segments.closeSegment(appender.getSegmentId());
    appender = openSegment(appender.getSegmentId() + Addresses.ID_STEP);
  }

  /** Closes the open segment if it has {@code minBytes}, so that its garbage can be reclaimed. */
  public void closeSegmentEarly(long minBytes) {
    if (appender.getSegmentBytes() >= minBytes) {
      startSegment();
    }
  }

  public void closeSegments(IntPredicate isSelectedId) {
    if (isSelectedId.test(appender.getSegmentId())) {
      flush();
      closeSegmentEarly(1);
    }
  }

  /** Returns whether a value of the current record must be copied to a value segment. */
  public boolean stageValue(long expiresAtMs, int valueBytes, boolean isRunCandidate) {
    return stagingPolicy.stageValue(expiresAtMs, valueBytes, isRunCandidate);
  }

  /** Records how much of the log since the previous checkpoint a checkpoint has moved to runs. */
  public void recordFlush(long flushedBytes, long loggedBytes) {
    stagingPolicy.recordFlush(flushedBytes, loggedBytes);
  }

  /** Counts the bytes by which the next frame is shorter than that of the uncompressed value. */
  public void recordSavedBytes(int byteCount) {
    savedBytes += byteCount;
    stagingPolicy.recordSavedBytes(byteCount);
  }

  /** Returns the sum of {@link #recordSavedBytes}. */
  public long getSavedBytes() {
    return savedBytes;
  }

  public int getSegmentId() {
    return appender.getSegmentId();
  }

  public long appendFrame(byte[] head, int headBytes, byte[] tail) {
    return appender.appendFrame(head, headBytes, tail);
  }

  private void flushIfDue() {
    isFlushQueued = false;
    if (recordCount == 0 || writer.getSubmittedBytes() > 0) {
      return;
    }
    long delayNanos = isPaced ? earliestFlushNanos - loop.getNanos() : 0;
    // A timer waits for the loop's next pass, so the commit starts in the nearer of the two.
    if (delayNanos <= Math.max(intervalNanos / 4, loop.getPassIntervalNanos() / 2)
        || appender.getCommitBytes() >= FULL_COMMIT_BYTES) {
      flush();
    } else if (timer == null) {
      timer = loop.schedule(delayNanos, this::flush);
    }
  }

  /** Submits the open commit, if there is one. */
  public void flush() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    if (recordCount == 0) {
      return;
    }
    isPaced = recordCount >= MIN_PACED_RECORD_COUNT;
    earliestFlushNanos = loop.getNanos() + intervalNanos;
    recordCount = 0;
    Commit commit = appender.sealCommit(writer.getLastSequence());
    appendedBytes += commit.byteCount();
    segments.setFileBytes(appender.getSegmentId(), appender.getSegmentBytes());
    writer.submit(commit);
    sealListener.run();
  }

  /** Returns the position of the open commit, or of the next one. */
  public ReplayPosition getPosition() {
    return new ReplayPosition(
        appender.getCommitAddress(), writer.getLastSequence() + (recordCount == 0 ? 1 : 0));
  }

  /** Returns the bytes sealed since this object was created. */
  public long getAppendedBytes() {
    return appendedBytes;
  }

  public long getUnsyncedBytes() {
    return writer.getSubmittedBytes() + appender.getCommitBytes();
  }

  /** Prewriting doubles the writes of a growing log, and saves a large commit little time. */
  public boolean needsSpare() {
    return appender.getSegmentBytes() > segmentBytes / 2 && !stagingPolicy.isBusy();
  }
}
