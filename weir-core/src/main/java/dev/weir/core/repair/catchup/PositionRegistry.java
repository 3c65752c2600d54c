package dev.weir.core.repair.catchup;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.repair.sync.BlobWriter;
import dev.weir.core.store.LogPosition;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Remembers how far each peer's disk has advanced, so that the peer can detect a rollback.
 *
 * <p>Thread ownership: the event loop.
 */
final class PositionRegistry {
  /** {@code position} is the last one reported by an earlier process, or null if none did. */
  record RecordedPosition(@Nullable LogPosition position) {}

  /** Reports the caller's durable position. */
  static final RpcMethod<LogPosition, RecordedPosition> REPORT =
      RpcMethod.ofJson(
          60, "repair.position", TrafficClass.CONTROL, LogPosition.class, RecordedPosition.class);

  /** {@code previous} belongs to an earlier incarnation than {@code latest}. */
  record History(LogPosition latest, @Nullable LogPosition previous) {}

  record Saved(Map<String, History> histories) {}

  /** A new incarnation is saved at once. Offsets change constantly, and are saved this often. */
  private static final long SAVE_INTERVAL_MS = 5_000;

  private final NodeContext context;
  private final Map<String, History> histories = new TreeMap<>();
  private final BlobWriter<Saved> blob;
  private boolean hasUnsavedOffsets;

  PositionRegistry(NodeContext context) {
    this.context = context;
    this.blob =
        new BlobWriter<>(context, "repair-peer-positions", Saved.class, () -> new Saved(histories));
    Saved saved = blob.readBlob();
    if (saved != null) {
      histories.putAll(saved.histories());
    }
  }

  void start() {
    context
        .rpc()
        .register(
            REPORT,
            (sender, position) ->
                CompletableFuture.completedFuture(
                    new RecordedPosition(recordReport(sender, position))));
    context
        .loop()
        .scheduleRepeating(
            SAVE_INTERVAL_MS,
            () -> {
              if (hasUnsavedOffsets) {
                hasUnsavedOffsets = false;
                blob.requestWrite();
              }
            });
  }

  private @Nullable LogPosition recordReport(NodeId sender, LogPosition position) {
    History history = histories.get(sender.name());
    if (history == null || position.incarnation() > history.latest().incarnation()) {
      LogPosition previous = history == null ? null : history.latest();
      histories.put(sender.name(), new History(position, previous));
      blob.requestWrite();
      return previous;
    }
    LogPosition latest = history.latest();
    if (position.incarnation() < latest.incarnation()) {
      return latest;
    }
    if (position.offset() > latest.offset()) {
      histories.put(sender.name(), new History(position, history.previous()));
      hasUnsavedOffsets = true;
    }
    return history.previous();
  }
}
