package dev.weir.storage;

import dev.weir.core.version.KeyState;

/** A logged change that removes what a key holds from before some time. */
enum Pruning {
  COLLECTION(RecordFormat.COLLECTION),
  DISCARD(RecordFormat.DISCARD);

  final byte recordType;

  Pruning(byte recordType) {
    this.recordType = recordType;
  }

  KeyState pruneState(KeyState state, long timeMs) {
    return this == COLLECTION ? state.collect(timeMs) : state.discardWritesBefore(timeMs);
  }
}
