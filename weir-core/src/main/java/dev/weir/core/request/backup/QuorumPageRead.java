package dev.weir.core.request.backup;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.backup.BackupProtocol.ReadRequest;
import dev.weir.core.request.backup.BackupProtocol.ReadResponse;
import dev.weir.core.request.replica.CopyMerger;
import dev.weir.core.request.replica.ReplicaCopy;
import dev.weir.core.request.replica.ReplicaPage;
import dev.weir.core.request.replica.WriteBack;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.Futures;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page from one replica after another, until they form a quorum. The first sends its
 * values; the others send only the states that differ from the first's.
 *
 * <p>Invariant: every counted replica has reported all keys up to {@code lastKey}, which only
 * falls.
 */
final class QuorumPageRead extends QuorumExport<BackupPage> {
  private static final int WRITE_BACK_CONCURRENCY = 16;

  private final @Nullable Key afterKey;
  private final List<ReplicaPage> copies = new ArrayList<>();

  private @Nullable Key lastKey;
  private @Nullable Key omittedKey;

  QuorumPageRead(
      NodeContext context,
      Placement placement,
      ReplicaCalls calls,
      List<NodeId> sources,
      @Nullable Key afterKey) {
    super(context, placement, calls, sources);
    this.afterKey = afterKey;
  }

  @Override
  CompletableFuture<Void> readCopy(NodeId source) {

    List<KeyEntry> knownEntries = copies.isEmpty() ? List.of() : copies.get(0).page().entries();
    var request =
        new ReadRequest(
            placement.partitionIndex(), placement.epoch(), afterKey, lastKey, knownEntries);
    return context
        .rpc()
        .call(source, BackupProtocol.READ_PAGE, request, BackupProtocol.TIMEOUT_MS)
        .thenAccept(response -> addCopy(source, request, response));
  }

  private void addCopy(NodeId source, ReadRequest request, ReadResponse response) {
    if (copies.stream().anyMatch(it -> it.node().equals(source))) {
      return; // An overdue call and its repeat have both been answered.
    }
    quorum.recordRead(source, response.needsAllReplicas());
    List<KeyEntry> entries = new ArrayList<>(response.page().entries());
    response.equalIndexes().stream()
        .forEach(index -> entries.add(request.knownEntries().get(index)));
    Key endKey = response.page().lastKey();
    copies.add(new ReplicaPage(source, new KeyPage(entries, endKey), response.watermarkMs()));
    if (endKey != null && (lastKey == null || endKey.compareTo(lastKey) <= 0)) {
      lastKey = endKey;
      omittedKey = response.omitsLastKey() ? endKey : omittedKey;
    }
  }

  @Override
  Collection<List<ReplicaCopy>> listUnreplicatedCopies(BackupPage page) {
    return findUnreplicatedCopies(page).values();
  }

  private Map<Key, List<ReplicaCopy>> findUnreplicatedCopies(BackupPage page) {
    List<ReplicaPage> pages = List.copyOf(copies);
    List<Map<Key, KeyState>> states =
        pages.stream()
            .map(
                it ->
                    it.page().entries().stream()
                        .collect(Collectors.toMap(KeyEntry::key, KeyEntry::state)))
            .toList();
    Map<Key, List<ReplicaCopy>> copiesByKey = new LinkedHashMap<>();
    for (KeyEntry entry : page.entries()) {
      List<ReplicaCopy> keyCopies = new ArrayList<>();
      for (int i = 0; i < pages.size(); i++) {
        KeyState state = states.get(i).getOrDefault(entry.key(), KeyState.EMPTY);
        keyCopies.add(new ReplicaCopy(pages.get(i).node(), state, pages.get(i).watermarkMs()));
      }
      if (!WriteBack.isOnQuorum(placement, entry.state(), keyCopies)) {
        copiesByKey.put(entry.key(), keyCopies);
      }
    }
    return copiesByKey;
  }

  @Override
  CompletableFuture<WriteBack.Outcome> writeBack(BackupPage page) {
    Map<Key, List<ReplicaCopy>> copiesByKey = findUnreplicatedCopies(page);
    List<KeyEntry> unreplicated =
        page.entries().stream().filter(it -> copiesByKey.containsKey(it.key())).toList();
    Set<WriteBack.Outcome> outcomes = EnumSet.of(WriteBack.Outcome.STORED);
    return Futures.forEachItem(
            context.loop(),
            unreplicated,
            WRITE_BACK_CONCURRENCY,
            entry ->
                Collections.max(outcomes) == WriteBack.Outcome.STORED
                    ? createWriteBack()
                        .storeState(
                            placement, entry, Objects.requireNonNull(copiesByKey.get(entry.key())))
                        .thenAccept(outcomes::add)
                    : CompletableFuture.completedFuture(null))
        .thenApply(finished -> Collections.max(outcomes));
  }

  @Override
  BackupPage mergeCopies() {
    List<KeyEntry> entries = CopyMerger.mergePages(copies, Comparator.naturalOrder()).entries();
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
