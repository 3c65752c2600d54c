package dev.weir.cli.backup;

import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyTransfer;
import dev.weir.server.backup.SlotRange;
import java.util.List;

/** Reads a key whose values exceed one page. */
final class LargeKeySource {
  private final PageClient cluster;
  private final Key key;
  private final KeyTransfer transfer;

  LargeKeySource(PageClient cluster, Key key) {
    this.cluster = cluster;
    this.key = key;
    transfer = new KeyTransfer(key);
  }

  boolean isComplete() {
    return transfer.isComplete();
  }

  BackupPage readPart() {
    return new BackupPage(List.of(new KeyEntry(key, readDelta())), key);
  }

  /** Returns the merge of {@code earlierParts} and all other parts. */
  KeyEntry readRemainingParts(KeyState earlierParts) {
    KeyState state = earlierParts;
    while (!isComplete()) {
      state = state.merge(readDelta());
    }
    return new KeyEntry(key, state);
  }

  private KeyState readDelta() {
    int partitionIndex = SlotRange.getPartitionIndex(key.getSlot(), cluster.getPartitionCount());
    return transfer.acceptPart(
        cluster.readPart(partitionIndex, transfer.createRequest(KeyState.EMPTY)));
  }
}
