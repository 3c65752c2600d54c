package dev.weir.core.store.tree;

import dev.weir.core.version.Key;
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

  private Key @Nullable [] keys;
  private long sequence;
  private long firstSequence;
  private long stopSequence;
  private int readerCount;

  /** Returns the argument for {@link #finishRecording}. */
  public long startRecording() {
    if (keys == null) {
      keys = new Key[CAPACITY];
      firstSequence = sequence;
      readerCount = 0;
    }
    readerCount++;
    stopSequence = sequence + CAPACITY;
    return sequence;
  }

  /** Returns the distinct keys overwritten since {@code startSequence}, or null on overflow. */
  public @Nullable List<Key> finishRecording(long startSequence) {
    if (keys == null || startSequence < firstSequence || sequence - startSequence > CAPACITY) {
      return null;
    }
    Set<Key> distinctKeys = new LinkedHashSet<>();
    for (long i = startSequence; i < sequence; i++) {
      distinctKeys.add(keys[(int) (i % CAPACITY)]);
    }
    if (--readerCount == 0) {
      keys = null;
    }
    return new ArrayList<>(distinctKeys);
  }

  void recordOverwrite(Key key) {
    if (sequence >= stopSequence) {
      keys = null;
    } else if (keys != null) {
      keys[(int) (sequence % CAPACITY)] = key;
    }
    sequence++;
  }
}
