package dev.weir.core.backup;

import dev.weir.core.backup.BackupProtocol.ReadRequest;
import dev.weir.core.backup.BackupProtocol.ReadResponse;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Placement;
import dev.weir.core.runtime.NodeContext;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.TreeMap;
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
  private final List<BackupPage> copies = new ArrayList<>();
  private @Nullable Key lastKey;
  private long watermarkMs;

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
    var request =
        new ReadRequest(
            placement.partitionIndex(),
            placement.epoch(),
            afterKey,
            lastKey,
            copies.isEmpty() ? List.of() : copies.get(0).entries());
    return context
        .rpc()
        .call(source, BackupProtocol.READ, request, BackupProtocol.TIMEOUT_MS)
        .thenAccept(response -> addCopy(source, response))
        .exceptionally(
            failure -> {
              quorum.recordFailure(context.loop().failIfUnexpected(failure));
              return null;
            })
        .thenCompose(answered -> readFrom(sources));
  }

  private void addCopy(NodeId source, ReadResponse response) {
    quorum.recordSuccess(source);
    copies.add(response.page());
    watermarkMs = Math.max(watermarkMs, response.watermarkMs());
    if (response.page().lastKey() != null) {
      lastKey = response.page().lastKey();
    }
  }

  /**
   * Collects each copy first: a tombstone that one replica has not collected yet would otherwise
   * replace the restarted sequence that the other two acknowledged.
   */
  private BackupPage mergeCopies() {
    var states = new TreeMap<Key, KeyState>();
    for (BackupPage copy : copies) {
      for (KeyEntry entry : copy.entries()) {
        if (lastKey == null || entry.key().compareTo(lastKey) <= 0) {
          states.merge(entry.key(), entry.state().collect(watermarkMs), KeyState::merge);
        }
      }
    }
    List<KeyEntry> entries = new ArrayList<>();
    states.forEach(
        (key, state) -> {
          if (!state.versions().isEmpty()) {
            entries.add(new KeyEntry(key, state));
          }
        });
    return new BackupPage(entries, lastKey).truncate(BackupProtocol.MAX_PAGE_BYTES);
  }
}
