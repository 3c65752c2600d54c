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
 * Answers each peer's {@link DiskCheck}. It remembers roughly how far the peer's disk has advanced,
 * which can reveal a rollback for {@link DataLossDetector} but can never rule one out.
 *
 * <p>Thread ownership: the event loop.
 */
final class PositionRegistry {
  record Report(long lineageId, LogPosition durablePosition) {}

  /**
   * @param position the last one reported by another process, or null if none did
   * @param lineagePosition the highest one that this process has received from the lineage
   */
  record Reply(
      @Nullable LogPosition position,
      LineageClaims.Claim claim,
      LogPosition lineagePosition,
      SuspensionDetector.PeerTime time) {}

  static final RpcMethod<Report, Reply> REPORT =
      RpcMethod.ofJson(60, "repair.position", TrafficClass.CONTROL, Report.class, Reply.class);

  /**
   * The last two processes to report. {@code previous} can have the higher incarnation: it may have
   * been a clone, or have had a fast wall clock and lost its disk.
   */
  record History(LogPosition latest, @Nullable LogPosition previous) {}

  record Saved(Map<String, History> histories) {}

  /** A new incarnation is saved at once. Offsets change constantly, and are saved this often. */
  private static final long SAVE_INTERVAL_MS = 5_000;

  private final NodeContext context;
  private final Map<String, History> histories = new TreeMap<>();
  private final BlobWriter<Saved> blob;
  private final LineageClaims claims;
  private final Map<NodeId, Report> highestReports = new TreeMap<>();
  private boolean hasUnsavedOffsets;

  PositionRegistry(NodeContext context) {
    this.context = context;
    this.claims = new LineageClaims(context.blobs());
    this.blob =
        new BlobWriter<>(context, "repair-peer-positions", Saved.class, () -> new Saved(histories));
    Saved saved = blob.readBlob();
    if (saved != null) {
      histories.putAll(saved.histories());
    }
  }

  void start() {
    context.rpc().register(REPORT, this::handleReport);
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

  @Nullable LogPosition findLatestPosition(NodeId peer) {
    History history = histories.get(peer.name());
    return history == null ? null : history.latest();
  }

  private CompletableFuture<Reply> handleReport(NodeId sender, Report report) {
    LogPosition remembered = recordPosition(sender, report.durablePosition());
    Report highest = highestReports.merge(sender, report, PositionRegistry::selectHigherReport);
    var time =
        new SuspensionDetector.PeerTime(
            context.store().getDurablePosition().incarnation(), context.loop().getNanos());
    return claims
        .recordClaim(sender, report.lineageId(), report.durablePosition().incarnation())
        .thenApply(claim -> new Reply(remembered, claim, highest.durablePosition(), time));
  }

  private static Report selectHigherReport(Report old, Report report) {
    return old.lineageId() == report.lineageId()
            && old.durablePosition().compareTo(report.durablePosition()) > 0
        ? old
        : report;
  }

  private @Nullable LogPosition recordPosition(NodeId sender, LogPosition position) {
    History history = histories.get(sender.name());
    if (history == null || position.incarnation() != history.latest().incarnation()) {
      LogPosition previous = history == null ? null : history.latest();
      histories.put(sender.name(), new History(position, previous));
      blob.requestWrite();
      return previous;
    }
    if (!position.equals(history.latest())) {
      histories.put(sender.name(), new History(position, history.previous()));
      hasUnsavedOffsets = true;
    }
    return history.previous();
  }
}
