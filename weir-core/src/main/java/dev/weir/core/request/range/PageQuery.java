package dev.weir.core.request.range;

import dev.weir.core.store.KeyPatterns;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Key;
import dev.weir.core.version.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request for one page of keys from consecutive partitions. */
public sealed interface PageQuery permits RangeQuery, ScanQuery {
  /** Returns a slot of the partition in which the page starts. */
  int getStartSlot();

  /** Returns the key of that partition after which the page starts, or null for all its keys. */
  @Nullable Key getPreviousKey();

  /** Returns a slot of the last partition. */
  int getLastSlot();

  /** Returns the disjoint ranges to read in each partition, in scan order. A scan has one. */
  List<KeyRange> listPartitionRanges();

  /** Returns whether {@code key}, with its live {@code siblings}, belongs in the page. */
  boolean selectsKey(Key key, List<Version> siblings);

  /** Returns the keys that the client's user may read. No other key is in a page or an error. */
  KeyPatterns readableKeys();

  /** At least 1. */
  int maxKeyCount();
}
