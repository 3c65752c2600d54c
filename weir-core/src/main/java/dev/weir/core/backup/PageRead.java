package dev.weir.core.backup;

import dev.weir.core.backup.BackupProtocol.ReadRequest;
import dev.weir.core.backup.BackupProtocol.ReadResponse;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.replica.CopyTimes;
import dev.weir.core.replica.ReplicaCopy;
import dev.weir.core.ring.Placement;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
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
  private record Copy(NodeId node, CopyTimes times, BackupPage page) {}

  private final NodeContext context;
  private final Placement placement;
  private final @Nullable Key afterKey;
  private final Quorum quorum;
  private final List<Copy> copies = new ArrayList<>();
  private @Nullable Key lastKey;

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
        .thenCompose(
            response ->
                !knownEntries.isEmpty()
                        && response.times().watermarkMs() > copies.get(0).times().completeMs()
                    // The merge then drops the first copy's old versions, unless this copy lists
                    // them.
                    ? readCopy(source, List.of())
                    : CompletableFuture.completedFuture(response))
        .thenAccept(response -> addCopy(source, response))
        .exceptionally(
            failure -> {
              quorum.recordFailure(context.loop().failIfUnexpected(failure));
              return null;
            })
        .thenCompose(answered -> readFrom(sources));
  }

  private CompletableFuture<ReadResponse> readCopy(NodeId source, List<KeyEntry> knownEntries) {
    var request =
        new ReadRequest(
            placement.partitionIndex(), placement.epoch(), afterKey, lastKey, knownEntries);
    return context.rpc().call(source, BackupProtocol.READ, request, BackupProtocol.TIMEOUT_MS);
  }

  private void addCopy(NodeId source, ReadResponse response) {
    quorum.recordSuccess(source);
    copies.add(new Copy(source, response.times(), response.page()));
    if (response.page().lastKey() != null) {
      lastKey = response.page().lastKey();
    }
  }

  private BackupPage mergeCopies() {
    var statesByKey = new TreeMap<Key, KeyState[]>();
    for (int i = 0; i < copies.size(); i++) {
      for (KeyEntry entry : copies.get(i).page().entries()) {
        if (lastKey == null || entry.key().compareTo(lastKey) <= 0) {
          statesByKey.computeIfAbsent(entry.key(), key -> new KeyState[copies.size()])[i] =
              entry.state();
        }
      }
    }
    List<KeyEntry> entries = new ArrayList<>();
    statesByKey.forEach(
        (key, states) -> {
          List<ReplicaCopy> keyCopies = new ArrayList<>();
          for (int i = 0; i < states.length; i++) {
            Copy copy = copies.get(i);
            keyCopies.add(
                new ReplicaCopy(
                    copy.node(),
                    Objects.requireNonNullElse(states[i], KeyState.EMPTY),
                    copy.times()));
          }
          KeyState merged = ReplicaCopy.mergeCopies(keyCopies);
          if (!merged.versions().isEmpty()) {
            entries.add(new KeyEntry(key, merged));
          }
        });
    return new BackupPage(entries, lastKey).truncate(BackupProtocol.MAX_PAGE_BYTES);
  }
}
