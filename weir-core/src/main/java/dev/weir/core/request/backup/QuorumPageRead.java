package dev.weir.core.request.backup;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.quorum.QuorumPages;
import dev.weir.core.request.quorum.ReplicaPage;
import dev.weir.core.request.replica.ReplicaCopy;
import dev.weir.core.request.replica.WriteBack;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.version.Key;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a backup. The first replica sends its values; the others send only the states
 * that differ from the first's.
 */
final class QuorumPageRead extends QuorumExport<ReplicaPage, BackupPage> {
  private static final int WRITE_BACK_CONCURRENCY = 16;

  private final @Nullable Key afterKey;
  private final QuorumPages pages = new QuorumPages(Comparator.naturalOrder());

  QuorumPageRead(
      NodeContext context,
      Placement placement,
      OverdueNodes overdueNodes,
      List<NodeId> sources,
      @Nullable Key afterKey) {
    super(context, placement, overdueNodes, sources);
    this.afterKey = afterKey;
  }

  @Override
  CompletableFuture<ReplicaPage> readCopy(NodeId source) {
    List<KeyEntry> knownEntries =
        pages.listPages().stream().findFirst().map(KeyPage::entries).orElse(List.of());
    var request =
        new BackupProtocol.ReadRequest(
            placement.partitionIndex(),
            placement.epoch(),
            afterKey,
            pages.findLastKey(),
            knownEntries);
    return context
        .rpc()
        .call(source, BackupProtocol.READ_PAGE, request, BackupProtocol.TIMEOUT_MS)
        .thenApply(response -> response.addEqualEntries(knownEntries));
  }

  @Override
  protected void acceptReply(NodeId source, ReplicaPage reply) {
    quorum.addReply(source, reply.needsAllReplicas());
    pages.addPage(source, reply);
  }

  @Override
  List<List<ReplicaCopy>> listUnreplicatedCopies(BackupPage page) {
    return listUnreplicatedEntries(page).stream().map(it -> pages.listCopies(it.key())).toList();
  }

  private List<KeyEntry> listUnreplicatedEntries(BackupPage page) {
    return page.entries().stream()
        .filter(it -> !WriteBack.isOnQuorum(placement, it.state(), pages.listCopies(it.key())))
        .toList();
  }

  @Override
  CompletableFuture<WriteBack.Outcome> writeBack(BackupPage page) {
    Set<WriteBack.Outcome> outcomes = EnumSet.of(WriteBack.Outcome.STORED);
    return Futures.forEachItem(
            loop,
            listUnreplicatedEntries(page),
            WRITE_BACK_CONCURRENCY,
            entry ->
                Collections.max(outcomes) == WriteBack.Outcome.STORED
                    ? createWriteBack()
                        .storeState(placement, entry, pages.listCopies(entry.key()))
                        .thenAccept(outcomes::add)
                    : CompletableFuture.completedFuture(null))
        .thenApply(finished -> Collections.max(outcomes));
  }

  @Override
  BackupPage mergeCopies() {
    QuorumPages.Merged merged = pages.mergePages();
    List<KeyEntry> entries = merged.page().entries();
    Key lastKey = merged.page().lastKey();
    if (merged.omittedKey() != null) {
      if (entries.isEmpty()) {
        throw new LargeKeyException(merged.omittedKey());
      }
      lastKey = entries.get(entries.size() - 1).key();
    }
    return new BackupPage(entries, lastKey).truncate(BackupProtocol.MAX_PAGE_BYTES);
  }
}
