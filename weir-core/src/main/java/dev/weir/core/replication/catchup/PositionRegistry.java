package dev.weir.core.replication.catchup;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.replication.pull.BlobWriter;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Topology;
import dev.weir.core.store.LogPosition;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Answers each peer's {@link DiskCheck}. It remembers roughly how far the peer's disk has advanced,
 * which can reveal a rollback for {@link DataLossDetector} but can never rule one out.
 *
 * <p>Thread ownership: the event loop.
 */
final class PositionRegistry {
  /**
   * @param predecessors positions of earlier processes that the last {@link Reply} lacked
   */
  record Report(long lineageId, LogPosition durablePosition, List<LogPosition> predecessors) {}

  /**
   * @param position the last one reported by another process, or null if none did
   * @param earlierPositions those of the processes before that one
   * @param lineagePosition the highest one that this process has received from the lineage
   * @param viewEpoch 0 without a view
   * @param exclusiveNanos for how long no other process has reported in the sender's name
   * @param predecessors the union of the name's {@link Report#predecessors}
   * @param process the one that answers
   */
  record Reply(
      @Nullable LogPosition position,
      List<LogPosition> earlierPositions,
      LineageClaims.Claim claim,
      LogPosition lineagePosition,
      SuspensionDetector.PeerTime time,
      long viewEpoch,
      long exclusiveNanos,
      List<LogPosition> predecessors,
      PeerSurvivals.PeerProcess process) {
    /** Returns the positions of the other processes, most recent report first. */
    List<LogPosition> listOtherPositions() {
      return Stream.concat(Stream.ofNullable(position), earlierPositions.stream()).toList();
    }
  }

  /** The process that last reported in a name. No other has since {@code exclusiveSinceNanos}. */
  private record Reporter(
      long lineageId, long incarnation, long exclusiveSinceNanos, long lastReportNanos) {}

  static final RpcMethod<Report, Reply> REPORT =
      RpcMethod.ofJson(
          60,
          "repair.position",
          TrafficClass.CONTROL,
          MessageSafety.REPAIR,
          MessageSafety.REPAIR,
          Report.class,
          Reply.class);

  /** The last position of each process, most recent report first. */
  record History(
      LogPosition latest,
      @Nullable LogPosition previous,
      @JsonSetter(nulls = Nulls.AS_EMPTY) List<LogPosition> earlier) {
    private static final int MAX_EARLIER_COUNT = 14;

    History withReport(LogPosition position) {
      if (position.incarnation() == latest.incarnation()) {
        return new History(position, previous, earlier);
      }
      return new History(
          position,
          latest,
          Stream.concat(Stream.ofNullable(previous), earlier.stream())
              .filter(it -> it.incarnation() != position.incarnation())
              .limit(MAX_EARLIER_COUNT)
              .toList());
    }
  }

  record Saved(
      Map<String, History> histories,
      @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, PositionSet> predecessors) {}

  /** A new incarnation is saved at once. Offsets change constantly, and are saved this often. */
  private static final long SAVE_INTERVAL_MS = 5_000;

  private final NodeContext context;
  private final Topology topology;

  private final Map<String, History> histories = new TreeMap<>();
  private final Map<String, PositionSet> predecessors = new TreeMap<>();
  private final BlobWriter<Saved> blob;
  private final LineageClaims claims;
  private final Map<NodeId, Report> highestReports = new TreeMap<>();
  private final Map<NodeId, Reporter> reporters = new TreeMap<>();
  private final long startNanos;
  private boolean hasUnsavedOffsets;

  PositionRegistry(NodeContext context, Topology topology) {
    this.topology = topology;
    this.context = context;
    this.startNanos = context.loop().getNanos();
    this.claims = new LineageClaims(context.blobs());
    this.blob =
        new BlobWriter<>(
            context,
            "repair-peer-positions",
            Saved.class,
            () -> new Saved(histories, predecessors));
    Saved saved = blob.readBlob();
    if (saved != null) {
      histories.putAll(saved.histories());
      predecessors.putAll(saved.predecessors());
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

  /** Returns the highest position of each process of {@code peer} that has been reported. */
  List<LogPosition> listPositions(NodeId peer) {
    PositionSet known = predecessors.getOrDefault(peer.name(), PositionSet.EMPTY);
    return known.withPositions(Stream.ofNullable(findLatestPosition(peer)).toList()).positions();
  }

  private CompletableFuture<Reply> handleReport(NodeId sender, Report report) {
    History history = recordPosition(sender, report.durablePosition());
    Report highest = highestReports.merge(sender, report, PositionRegistry::selectHigherReport);
    long exclusiveNanos = recordReporter(sender, report);
    PositionSet known = recordPredecessors(sender, report.predecessors());
    var time =
        new SuspensionDetector.PeerTime(
            context.store().getDurablePosition().incarnation(), context.loop().getNanos());
    ClusterView view = topology.getView();
    return claims
        .recordClaim(sender, report.lineageId(), report.durablePosition().incarnation())
        .thenApply(
            claim ->
                new Reply(
                    history.previous(),
                    history.earlier(),
                    claim,
                    highest.durablePosition(),
                    time,
                    view == null ? 0 : view.getEpoch(),
                    exclusiveNanos,
                    known.positions(),
                    new PeerSurvivals.PeerProcess(
                        time.incarnation(),
                        context.store().getRecoveredPosition(),
                        context.stamps().getLastSuspensionMs())));
  }

  private PositionSet recordPredecessors(NodeId sender, List<LogPosition> positions) {
    PositionSet old = predecessors.getOrDefault(sender.name(), PositionSet.EMPTY);
    PositionSet merged = old.withPositions(positions);
    if (!merged.equals(old)) {
      predecessors.put(sender.name(), merged);
      blob.requestWrite();
    }
    return merged;
  }

  /** Returns {@link Reply#exclusiveNanos}. */
  private long recordReporter(NodeId sender, Report report) {
    long nowNanos = context.loop().getNanos();
    long incarnation = report.durablePosition().incarnation();
    Reporter last = reporters.get(sender);
    long sinceNanos = startNanos;
    if (last != null) {
      boolean isSameProcess =
          last.lineageId() == report.lineageId() && last.incarnation() == incarnation;
      sinceNanos = isSameProcess ? last.exclusiveSinceNanos() : last.lastReportNanos();
    }
    reporters.put(sender, new Reporter(report.lineageId(), incarnation, sinceNanos, nowNanos));
    return nowNanos - sinceNanos;
  }

  private static Report selectHigherReport(Report old, Report report) {
    return old.lineageId() == report.lineageId()
            && old.durablePosition().compareTo(report.durablePosition()) > 0
        ? old
        : report;
  }

  private History recordPosition(NodeId sender, LogPosition position) {
    History old = histories.get(sender.name());
    History history =
        old == null ? new History(position, null, List.of()) : old.withReport(position);
    histories.put(sender.name(), history);
    if (old == null || position.incarnation() != old.latest().incarnation()) {
      blob.requestWrite();
    } else if (!position.equals(old.latest())) {
      hasUnsavedOffsets = true;
    }
    return history;
  }
}
