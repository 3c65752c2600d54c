package dev.weir.cli.backup;

import dev.weir.cli.api.CommandException;
import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.backup.ChangedStates;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.version.Key;
import dev.weir.protocol.CursorFlags;
import dev.weir.server.backup.PartitionFileWriter;
import dev.weir.server.backup.SlotRange;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Reads the changes of one partition after a cursor, until it has caught up. A key can be in
 * several pages.
 */
final class IncrementSource implements PartitionFileWriter.PageSource {
  /** Tells a reader that another page follows. */
  private static final Key CONTINUATION = new Key(new byte[0]);

  private static final long BLOCK_MS = 100;

  private final PageClient cluster;
  private final PartitionFile file;
  private final PartitionFile previous;

  private final Queue<LargeKeySource> largeKeys = new ArrayDeque<>();
  private String cursor;
  private boolean hasRead;
  private boolean hasLargeKey;
  private long progressNanos = System.nanoTime();

  IncrementSource(PageClient cluster, PartitionFile file, PartitionFile previous) {
    this.cluster = cluster;
    this.file = file;
    this.previous = previous;

    this.cursor = previous.readCursor();
  }

  private static long getStartStampMs(PartitionFile file) {
    BackupSource source = file.manifest().toSource();
    return source.startedAtMs()
        + (source.stampOffsetMs() == BackupSource.NO_OFFSET ? 0 : source.stampOffsetMs());
  }

  @Override
  public BackupPage readPage(@Nullable Key afterKey) {
    largeKeys.removeIf(LargeKeySource::isComplete);
    if (!largeKeys.isEmpty()) {
      return largeKeys.element().readPart();
    }
    SlotRange slots = SlotRange.ofPartition(file.partitionIndex(), cluster.getPartitionCount());
    if (hasLargeKey) {
      cursor = cluster.confirmExport(slots, cursor);
      hasLargeKey = false;
    }
    if (hasRead && CursorFlags.isCaughtUp(cursor)) {

      file.writeCursor(cursor);
      return new BackupPage(List.of(), null);
    }
    if (System.nanoTime() - progressNanos > cluster.getTimeout().toNanos()) {
      throw new CommandException(
          "no two caught-up replicas of partition %d have listed all its changes"
              .formatted(file.partitionIndex()));
    }
    ChangedStates changes =
        cluster.readIncrementPage(
            slots,
            cursor,
            hasRead ? BLOCK_MS : 0,
            getStartStampMs(file),
            getStartStampMs(previous));
    hasRead = true;

    cursor = changes.cursor();
    if (CursorFlags.hasBacklog(cursor)) {
      progressNanos = System.nanoTime();
    }
    hasLargeKey = !changes.largeKeys().isEmpty();
    changes.largeKeys().forEach(key -> largeKeys.add(new LargeKeySource(cluster, key)));
    return new BackupPage(changes.page().entries(), CONTINUATION);
  }
}
