package dev.weir.core.replication.pull;

import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The keys in which the source of one sync holds a version that this node has replaced, and whose
 * replacement its own syncs can miss. They are offered to it.
 *
 * <p>Thread ownership: the event loop.
 */
final class Corrections {
  /** An omitted sibling is found again when its key changes, or else by the source's sync. */
  private static final int MAX_SIBLING_KEY_COUNT = 1024;

  private final PullSession session;
  private final Set<Key> keys = new LinkedHashSet<>();

  Corrections(PullSession session) {
    this.session = session;
  }

  private boolean isForWatermark() {
    return session.options.workClass() == WorkClass.WATERMARK;
  }

  /** Compares an entry of the source with the {@code local} state of its key. */
  void checkEntry(KeyEntry entry, KeyState local) {
    List<Version> versions = entry.state().versions();
    // A key that this node keeps overwriting keeps moving to newer buckets.
    boolean acceptsSibling = versions.size() > 1 && keys.size() < MAX_SIBLING_KEY_COUNT;
    if (!acceptsSibling && !isForWatermark()) {
      return;
    }
    for (Version version : versions) {
      if (local.findVersion(version.dot()) == null
          && local.vector().covers(version)
          && (isForWatermark() ? isReplacedByOldMarker(version, local) : acceptsSibling)) {
        keys.add(entry.key());
        return;
      }
    }
  }

  /**
   * The source finds no marker without a recent version by time, so it must get it before the
   * watermark passes the value.
   */
  private boolean isReplacedByOldMarker(Version version, KeyState local) {
    return version.kind() == Version.Kind.VALUE
        && version.timestampMs() >= session.getLocalWatermarkMs()
        && local.versions().stream().allMatch(it -> it.timestampMs() < version.horizonMs());
  }

  /** Only a sync of the watermark waits until the source holds them, and fails otherwise. */
  CompletableFuture<Void> offerKeys() {
    if (keys.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    CompletableFuture<Void> offered =
        Futures.repeatUntilDone(session.context.loop(), this::offerPage);
    if (isForWatermark()) {
      return offered;
    }
    Futures.detachFuture(session.context.loop(), offered);
    return CompletableFuture.completedFuture(null);
  }

  /** Returns whether it was the last page. */
  private CompletableFuture<Boolean> offerPage() {
    int partitionIndex = session.partitionIndex;
    SourceClient source = session.target.source();
    List<Key> page = keys.stream().limit(ScanRange.MAX_PAGE_KEY_COUNT).toList();
    return session
        .submitStep(
            page.size() * PullProtocol.METADATA_COST_BYTES,
            () -> session.context.store().readMetadata(partitionIndex, page))
        .thenCompose(
            states -> {
              page.subList(0, states.size()).forEach(keys::remove);
              return source.callMethod(
                  KeyOffer.METHOD,
                  new KeyOffer(partitionIndex, KeyEntry.listEntries(page, states)));
            })
        .thenApply(
            epoch -> {
              if (epoch == Deliveries.NOT_AN_OWNER) {
                throw new OperationException(
                    "node %s does not own partitionIndex=%d"
                        .formatted(source.getSourceId(), partitionIndex));
              }
              return keys.isEmpty();
            });
  }
}
