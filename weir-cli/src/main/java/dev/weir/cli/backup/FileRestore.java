package dev.weir.cli.backup;

import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.backup.RestorePage;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Turns one file into restore requests. Consecutive entries of one key are its parts. */
final class FileRestore {
  private final PartitionFile file;
  private final BiConsumer<Integer, RestorePage> sender;
  private final RestoreRequests requests;

  /** By the index of a part in the file, its key's metadata; null until a page may be a part. */
  private @Nullable Map<Long, KeyState> partMetadata;

  private long entryIndex;

  /** {@code sender} gets each request with the index of its partition in the target. */
  FileRestore(PartitionFile file, int partitionCount, BiConsumer<Integer, RestorePage> sender) {
    this.file = file;
    this.sender = sender;
    requests = new RestoreRequests(partitionCount, sender);
  }

  /** Restores and counts the keys whose whole state {@code isSelected} accepts. */
  void restorePages(Predicate<KeyState> isSelected, Consumer<BackupPage> counter) {
    file.readPagesWithSource(
        body -> {
          BackupPage page = body.page();
          if (partMetadata == null && page.entries().size() == 1 && page.lastKey() != null) {
            partMetadata = readPartMetadata();
          }
          List<KeyEntry> selected = new ArrayList<>();
          for (KeyEntry entry : page.entries()) {
            KeyState metadata = partMetadata == null ? null : partMetadata.get(entryIndex);
            entryIndex++;
            if (isSelected.test(metadata == null ? entry.state() : metadata)) {
              requests.addEntry(entry, metadata, body.source());
              selected.add(entry);
            }
          }
          if (page.lastKey() == null) {
            requests.finishLargeKey(body.source());
          }
          if (page.lastKey() == null || requests.isFull()) {
            requests.flushEntries(body.source(), sender);
          }
          counter.accept(new BackupPage(selected, page.lastKey()));
        });
  }

  private Map<Long, KeyState> readPartMetadata() {
    var parts = new PartCollector();
    file.readPages(page -> page.entries().forEach(parts::addEntry));
    parts.finishKey();
    return parts.metadataByIndex;
  }

  private static final class PartCollector {
    final Map<Long, KeyState> metadataByIndex = new HashMap<>();
    private @Nullable Key key;
    private KeyState metadata = KeyState.EMPTY;
    private long firstIndex;
    private long endIndex;

    void addEntry(KeyEntry entry) {
      if (key == null || !key.equals(entry.key())) {
        finishKey();
        key = entry.key();
      }
      metadata = metadata.merge(entry.state().toMetadata());
      endIndex++;
    }

    void finishKey() {
      for (long index = firstIndex; index < endIndex && endIndex - firstIndex > 1; index++) {
        metadataByIndex.put(index, metadata);
      }
      firstIndex = endIndex;
      metadata = KeyState.EMPTY;
    }
  }
}
