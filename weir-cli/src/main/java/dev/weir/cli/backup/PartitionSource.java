package dev.weir.cli.backup;

import dev.weir.cli.api.RequestRefusedException;
import dev.weir.core.backup.BackupPage;
import dev.weir.core.backup.LargeKeyException;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyTransfer;
import dev.weir.core.version.PartRequest;
import dev.weir.server.backup.PartitionFileWriter;
import java.net.HttpURLConnection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the pages of one partition from the cluster. A large key takes one page for each part. */
final class PartitionSource implements PartitionFileWriter.PageSource {
  private final PageClient cluster;
  private final int partitionIndex;
  private @Nullable KeyTransfer transfer;

  PartitionSource(PageClient cluster, int partitionIndex) {
    this.cluster = cluster;
    this.partitionIndex = partitionIndex;
  }

  @Override
  public BackupPage readPage(@Nullable Key afterKey) {
    if (transfer == null || transfer.isComplete()) {
      try {
        return cluster.readPage(partitionIndex, afterKey);
      } catch (RequestRefusedException e) {
        if (e.getHttpStatus() != HttpURLConnection.HTTP_ENTITY_TOO_LARGE) {
          throw e;
        }
        transfer = new KeyTransfer(LargeKeyException.parseKey(String.valueOf(e.getMessage())));
      }
    }
    PartRequest request = transfer.createRequest(KeyState.EMPTY);
    KeyState delta = transfer.acceptPart(cluster.readPart(partitionIndex, request));
    return new BackupPage(List.of(new KeyEntry(request.key(), delta)), request.key());
  }
}
