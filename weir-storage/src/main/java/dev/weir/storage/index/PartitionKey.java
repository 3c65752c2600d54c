package dev.weir.storage.index;

import dev.weir.core.version.Key;

/** A key within its partition. */
public record PartitionKey(int partitionIndex, Key key) {}
