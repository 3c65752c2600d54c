package dev.weir.server.resp;

import static dev.weir.server.resp.SessionCommands.matchesSubcommand;

import dev.weir.core.net.NodeId;
import dev.weir.protocol.ClusterFingerprint;
import dev.weir.protocol.RespWriter;
import dev.weir.protocol.Slots;
import dev.weir.server.health.ClusterStatus;
import dev.weir.server.health.Readiness;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** {@code CLUSTER} and {@code PING}. Thread ownership: the event loop only. */
abstract class ClusterCommands {
  private static final ReplyWriter PONG = ReplyWriter.ofStatus("PONG");

  final NodeId selfId;
  private final Executor loop;
  private final boolean usesTls;

  ClusterCommands(NodeId selfId, Executor loop, boolean usesTls) {
    this.selfId = selfId;
    this.loop = loop;
    this.usesTls = usesTls;
  }

  abstract Readiness getReadiness();

  abstract ClusterStatus getStatus();

  /** Returns the routes for stock clients. */
  abstract SlotMap getSlotMap();

  /** Returns the routes for the Java client. */
  SlotMap getSlotTable() {
    return getSlotMap();
  }

  /** Returns the error that sends a client elsewhere, or null if this endpoint serves the key. */
  @Nullable ReplyWriter findRedirect(byte[] key) {
    return null;
  }

  void recordTick(long intervalMs) {}

  boolean hasDepartedRecently() {
    return false;
  }

  boolean isUnsuitable() {
    return false;
  }

  /** Returns null if it finishes {@code call} later. */
  @Nullable ReplyWriter startSubcommand(Session session, Call call, byte[][] arguments) {
    if (!matchesSubcommand(arguments, "INFO", 0)) {
      return runSubcommand(arguments);
    }
    if (getReadiness() == Readiness.READY) {
      return describeState(true);
    }
    // The Java client of 0.3.0 disconnects at "fail", and then has no STALE reads. It gets routing
    // notices instead, for which it asks later in the same packet.
    loop.execute(
        () ->
            session.replies.finishCall(
                call, describeState(session.acceptsRoutingNotices && getStatus().isKnown())));
    return null;
  }

  /**
   * Libraries validate connections with {@code PING}, so it fails only where no command works any
   * more. A cluster client refreshes its slot table after {@code CLUSTERDOWN}.
   */
  ReplyWriter answerPing(byte[][] arguments) {
    Readiness readiness = getReadiness();
    if (readiness.isTerminal()) {
      return (output, version) ->
          RespWriter.writeError(output, "CLUSTERDOWN " + readiness.getDescription());
    }
    return arguments.length == 1 ? PONG : ReplyWriter.ofBytes(arguments[1]);
  }

  ReplyWriter runSubcommand(byte[][] arguments) {
    if (matchesSubcommand(arguments, "SLOTS", 0)) {
      return getSlotMap().getSlotsReply();
    }
    if (matchesSubcommand(arguments, "SLOTTABLE", 0)) {
      return getSlotTable().getTableReply();
    }
    if (matchesSubcommand(arguments, "SHARDS", 0)) {
      return getSlotMap().createShardsReply(usesTls);
    }
    if (matchesSubcommand(arguments, "NODES", 0)) {
      return getSlotMap().getNodesReply();
    }
    if (matchesSubcommand(arguments, "MYID", 0)) {
      return ReplyWriter.ofText(SlotMap.computeHexId(selfId));
    }
    if (matchesSubcommand(arguments, "KEYSLOT", 1)) {
      return ReplyWriter.ofInteger(Slots.getSlot(arguments[2]));
    }
    throw SessionCommands.createSubcommandError(
        arguments, "CLUSTER SLOTS|SLOTTABLE|SHARDS|NODES|INFO|MYID|KEYSLOT key");
  }

  private ReplyWriter describeState(boolean isOk) {
    ClusterStatus status = getStatus();
    int assignedCount = status.isKnown() ? Slots.SLOT_COUNT : 0;
    int okCount = isOk ? status.quorumSlotCount() : 0;
    return ReplyWriter.ofText(
        """
        cluster_state:%s\r
        cluster_slots_assigned:%s\r
        cluster_slots_ok:%s\r
        cluster_slots_pfail:%s\r
        cluster_slots_fail:%s\r
        cluster_known_nodes:%6$s\r
        cluster_size:%6$s\r
        cluster_current_epoch:%7$s\r
        cluster_my_epoch:%7$s\r
        %8$s:%9$s\r
        """
            .formatted(
                isOk ? "ok" : "fail",
                assignedCount,
                okCount,
                isOk ? assignedCount - okCount : 0,
                isOk ? 0 : assignedCount,
                status.nodeCount(),
                status.epoch(),
                ClusterFingerprint.INFO_FIELD,
                status.fingerprint()));
  }
}
