package dev.weir.cli.backup;

import dev.weir.cli.api.RequestRefusedException;
import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.backup.LargeKeyException;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.server.backup.PartitionFileWriter;
import java.net.HttpURLConnection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the pages of one partition from the cluster. A large key takes one page for each part. */
final class PartitionSource implements PartitionFileWriter.PageSource {
  private final PageClient cluster;
  private final int partitionIndex;
  private @Nullable LargeKeySource largeKey;

  PartitionSource(PageClient cluster, int partitionIndex) {
    this.cluster = cluster;
    this.partitionIndex = partitionIndex;
  }

  @Override
  public BackupPage readPage(@Nullable Key afterKey) {
    if (largeKey == null || largeKey.isComplete()) {
      try {
        return cluster.readPage(partitionIndex, afterKey);
      } catch (RequestRefusedException e) {
        if (e.getHttpStatus() != HttpURLConnection.HTTP_ENTITY_TOO_LARGE) {
          throw e;
        }
        largeKey =
            new LargeKeySource(cluster, LargeKeyException.parseKey(String.valueOf(e.getMessage())));
      }
    }
    return largeKey.readPart();
  }

  /** As {@link #readPage}, with all parts of a large key in one entry. */
  BackupPage readWholeKeys(@Nullable Key afterKey) {
    BackupPage page = readPage(afterKey);
    if (largeKey == null || largeKey.isComplete()) {
      return page;
    }
    KeyState firstPart = page.entries().isEmpty() ? KeyState.EMPTY : page.entries().get(0).state();
    return new BackupPage(List.of(largeKey.readRemainingParts(firstPart)), page.lastKey());
  }
}
