package dev.weir.core.backup;

import dev.weir.core.backup.BackupProtocol.ReadRequest;
import dev.weir.core.backup.BackupProtocol.ReadResponse;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replica.CopyMerger;
import dev.weir.core.replica.ReplicaPage;
import dev.weir.core.ring.Placement;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page from one replica after another, until they form a quorum. The first sends its
 * values; the others send only the states that differ from the first's.
 *
 * <p>Invariant: every counted replica has reported all keys up to {@code lastKey}, which only
 * falls.
 */
final class PageRead {
  private final NodeContext context;
  private final Placement placement;
  private final @Nullable Key afterKey;
  private final Quorum quorum;
  private final List<ReplicaPage> copies = new ArrayList<>();

  private @Nullable Key lastKey;
  private @Nullable Key omittedKey;

  PageRead(NodeContext context, Placement placement, @Nullable Key afterKey) {

    this.context = context;
    this.placement = placement;
    this.afterKey = afterKey;
    this.quorum = new Quorum(placement);
  }

  CompletableFuture<BackupPage> readFrom(Iterator<NodeId> sources) {
    if (quorum.isReached() || !sources.hasNext()) {
      quorum.requireReached();
      return CompletableFuture.completedFuture(mergeCopies());
    }
    NodeId source = sources.next();
    List<KeyEntry> knownEntries = copies.isEmpty() ? List.of() : copies.get(0).page().entries();
    return readCopy(source, knownEntries)
        .thenAccept(response -> addCopy(source, response))
        .exceptionally(
            failure -> {
              quorum.recordFailure(context.loop().reportIfUnexpected("backup read", failure));
              return null;
            })
        .thenCompose(answered -> readFrom(sources));
  }

  private CompletableFuture<ReadResponse> readCopy(NodeId source, List<KeyEntry> knownEntries) {
    var request =
        new ReadRequest(
            placement.partitionIndex(), placement.epoch(), afterKey, lastKey, knownEntries);
    return context
        .rpc()
        .call(source, BackupProtocol.READ_SMALL, request, BackupProtocol.TIMEOUT_MS);
  }

  private void addCopy(NodeId source, ReadResponse response) {
    quorum.recordRead(source, response.needsAllReplicas());
    copies.add(new ReplicaPage(source, response.page().toKeyPage(), /* watermarkMs= */ 0));
    if (response.page().lastKey() != null) {
      lastKey = response.page().lastKey();
    }
    if (response.omitsLastKey()) {
      omittedKey = lastKey;
    }
  }

  private BackupPage mergeCopies() {
    List<KeyEntry> entries =
        CopyMerger.of(context).mergePages(copies, Comparator.naturalOrder()).entries();
    Key endKey = lastKey;
    if (endKey != null && Objects.equals(endKey, omittedKey)) {
      entries = entries.stream().filter(entry -> !Objects.equals(entry.key(), omittedKey)).toList();
      if (entries.isEmpty()) {
        throw new LargeKeyException(endKey);
      }
      endKey = entries.get(entries.size() - 1).key();
    }
    return new BackupPage(entries, endKey).truncate(BackupProtocol.MAX_PAGE_BYTES);
  }
}
