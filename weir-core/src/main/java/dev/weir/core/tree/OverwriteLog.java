package dev.weir.core.tree;

import dev.weir.core.version.Key;
import dev.weir.core.version.Version;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The keys of a partition that were overwritten since a sync began. An overwrite moves a key to
 * another time bucket, where a scan by time can miss it.
 *
 * <p>It retains no keys between syncs. Recording ends when every sync has finished, or else {@link
 * #CAPACITY} overwrites after the latest one began, so an abandoned sync needs no cleanup.
 */
public final class OverwriteLog {
  static final int CAPACITY = 4096;

  /** The range of the timestamps that {@code key} had before an overwrite, inclusive. */
  private record Overwrite(Key key, long firstMs, long lastMs) {}

  private Overwrite @Nullable [] overwrites;
  private long sequence;
  private long firstSequence;
  private long stopSequence;
  private int readerCount;

  /** Returns the argument for {@link #finishRecording}. */
  public long startRecording() {
    if (overwrites == null) {
      overwrites = new Overwrite[CAPACITY];
      firstSequence = sequence;
      readerCount = 0;
    }
    readerCount++;
    stopSequence = sequence + CAPACITY;
    return sequence;
  }

  /**
   * Returns the distinct keys overwritten since {@code startSequence} that may have had a version
   * from {@code fromMs} to {@code toMs}, exclusive, or null on overflow.
   */
  public @Nullable List<Key> finishRecording(long startSequence, long fromMs, long toMs) {
    if (overwrites == null || startSequence < firstSequence || sequence - startSequence > CAPACITY) {
      return null;
    }
    Set<Key> distinctKeys = new LinkedHashSet<>();
    for (long i = startSequence; i < sequence; i++) {
      Overwrite overwrite = overwrites[(int) (i % CAPACITY)];
      if (overwrite.firstMs() < toMs && overwrite.lastMs() >= fromMs) {
        distinctKeys.add(overwrite.key());
      }
    }
    if (--readerCount == 0) {
      overwrites = null;
    }
    return new ArrayList<>(distinctKeys);
  }

  void recordOverwrite(Key key, List<Version> oldVersions) {
    if (sequence >= stopSequence) {
      overwrites = null;
    } else if (overwrites != null) {
      long firstMs = Long.MAX_VALUE;
      long lastMs = Long.MIN_VALUE;
      for (Version version : oldVersions) {
        firstMs = Math.min(firstMs, version.timestampMs());
        lastMs = Math.max(lastMs, version.timestampMs());
      }
      overwrites[(int) (sequence % CAPACITY)] = new Overwrite(key, firstMs, lastMs);
    }
    sequence++;
  }
}
