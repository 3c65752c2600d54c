package dev.weir.cli.backup;

import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.backup.RestorePage;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.ValueBudget;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyTransfer;
import dev.weir.core.version.StateParts;
import dev.weir.server.backup.SlotRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns entries into restore requests.
 *
 * <p>Invariant: every request has the whole metadata of its keys. A large key takes one request for
 * each part of its values, and then one without values.
 */
final class RestoreRequests {
  /** One append batch of a node's store. */
  private static final long MAX_REQUEST_BYTES = 256 << 10;

  /** Keeps requests large when one file feeds many partitions. */
  private static final long MAX_BUFFERED_BYTES = 4 << 20;

  private final int partitionCount;
  private final BiConsumer<Integer, RestorePage> sender;
  private final Map<Integer, List<KeyEntry>> bufferedEntries = new TreeMap<>();
  private long bufferedBytes;

  /** The metadata of the large key whose last request is outstanding. */
  private @Nullable KeyEntry largeKey;

  /** {@code sender} gets each request with the index of its partition in the target. */
  RestoreRequests(int partitionCount, BiConsumer<Integer, RestorePage> sender) {
    this.partitionCount = partitionCount;
    this.sender = sender;
  }

  boolean isFull() {
    return bufferedBytes >= MAX_BUFFERED_BYTES;
  }

  /** {@code metadata} is that of the whole key if {@code entry} is one of its parts. */
  void addEntry(KeyEntry entry, @Nullable KeyState metadata, BackupSource source) {
    Key key = entry.key();
    if (largeKey != null && !(largeKey.key().equals(key) && largeKey.state().equals(metadata))) {
      finishLargeKey(source);
    }
    if (metadata == null && entry.state().getValueBytes() <= ValueBudget.MAX_PART_BYTES) {
      bufferedEntries
          .computeIfAbsent(getPartitionIndex(key), unused -> new ArrayList<>())
          .add(entry);
      bufferedBytes += new BackupPage(List.of(entry), null).getCostBytes();
      return;
    }
    // A backup of release 0.2.0 has all values of a key in one entry.
    KeyState whole = metadata == null ? entry.state().toMetadata() : metadata;
    largeKey = new KeyEntry(key, whole);
    for (KeyState values : KeyTransfer.splitState(key, entry.state(), ValueBudget.MAX_PART_BYTES)) {
      KeyState part = StateParts.attachValues(whole, values::findVersion);
      // The source may have replaced a value while the backup read the later parts.
      if (part.getValueBytes(it -> it.value() != null) > 0) {
        sendEntry(new KeyEntry(key, part), source);
      }
    }
  }

  void finishLargeKey(BackupSource source) {
    if (largeKey != null) {
      sendEntry(largeKey, source);
      largeKey = null;
    }
  }

  private void sendEntry(KeyEntry entry, BackupSource source) {
    sender.accept(
        getPartitionIndex(entry.key()),
        new RestorePage(new BackupPage(List.of(entry), null), source));
  }

  /** The buffered requests can be sent in any order. */
  void flushEntries(BackupSource source, BiConsumer<Integer, RestorePage> bufferSender) {
    bufferedEntries.forEach(
        (partitionIndex, entries) -> {
          for (int sentCount = 0; sentCount < entries.size(); ) {
            BackupPage request =
                new BackupPage(entries.subList(sentCount, entries.size()), null)
                    .truncate(MAX_REQUEST_BYTES);
            bufferSender.accept(partitionIndex, new RestorePage(request, source));
            sentCount += request.entries().size();
          }
        });
    bufferedEntries.clear();
    bufferedBytes = 0;
  }

  private int getPartitionIndex(Key key) {
    return SlotRange.getPartitionIndex(key.getSlot(), partitionCount);
  }
}
