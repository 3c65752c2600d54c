package dev.weir.storage.index;

import dev.weir.core.version.Version;
import dev.weir.storage.run.RunScope;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.BitSet;
import java.util.Comparator;

/** Describes the new keys of one generation that can move to runs. Owned as its generation is. */
public final class RunCandidates {

  private static final int MIN_ENTRIES_PER_WINDOW = 64;
  private static final int MIN_ENTRIES_PER_RUN = 4;
  private static final int MAX_WINDOW_COUNT = 16;

  private final Long2LongOpenHashMap countsByWindow = new Long2LongOpenHashMap();
  private final LongSet pageAddresses = new LongLinkedOpenHashSet();
  private final BitSet partitionIndexes = new BitSet();
  private long byteCount;

  /** Counts a key whose value is in the frame of {@code frameBytes} at its location. */
  public void addKey(int partitionIndex, Version version, int frameBytes, int pageBytes) {
    countsByWindow.addTo(RunScope.getWindow(version), 1);
    partitionIndexes.set(partitionIndex);
    byteCount += frameBytes;
    for (long page = version.location() & -pageBytes;
        page < version.location() + frameBytes;
        page += pageBytes) {
      pageAddresses.add(page);
    }
  }

  public long getByteCount() {
    return byteCount;
  }

  /** Returns the pages of the values, oldest first. */
  public LongSet getPageAddresses() {
    return pageAddresses;
  }

  public int[] listPartitionIndexes() {
    return partitionIndexes.stream().toArray();
  }

  /** Returns the windows with enough keys to be worth two files. */
  public LongSet selectWindows() {
    long minCount =
        Math.max(
            MIN_ENTRIES_PER_WINDOW, (long) MIN_ENTRIES_PER_RUN * partitionIndexes.cardinality());
    return LongOpenHashSet.toSet(
        countsByWindow.long2LongEntrySet().stream()
            .filter(entry -> entry.getLongValue() >= minCount)
            .sorted(Comparator.comparingLong(entry -> -entry.getLongValue()))
            .limit(MAX_WINDOW_COUNT)
            .mapToLong(Long2LongMap.Entry::getLongKey));
  }
}
