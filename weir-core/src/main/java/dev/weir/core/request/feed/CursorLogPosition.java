package dev.weir.core.request.feed;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.store.LogPosition;
import dev.weir.core.store.PositionStatus;
import org.jspecify.annotations.Nullable;

/**
 * A cursor's record of the history that it has read from one node. See {@link HistoryCheck}.
 *
 * @param position was durable after the node's last read for the cursor
 * @param soleCopyStampMs when a write was delivered that only this node had, or 0
 * @param isPeerLost whether another replica of one of its partitions has had an unknown position
 *     since this node last answered
 * @param isReplica whether the node was a replica of one of the slots, and not only a transfer
 *     target
 * @param peerStatus the worst answer of another replica of one of its partitions since this node
 *     last answered
 * @param lostPeer the replica that gave such an answer; null if none did, or more than one
 */
public record CursorLogPosition(
    LogPosition position,
    long soleCopyStampMs,
    boolean isPeerLost,
    boolean isReplica,
    PositionStatus peerStatus,
    @Nullable LostPeer lostPeer) {
  /**
   * A replica that has lacked its position.
   *
   * @param nodeHash see {@link ChangeCursor#hashNode}
   * @param position the first that the replica has lacked
   */
  public record LostPeer(long nodeHash, LogPosition position) {}

  static final CursorLogPosition EMPTY =
      new CursorLogPosition(
          LogPosition.EMPTY,
          0,
          /* isPeerLost= */ false,
          /* isReplica= */ true,
          PositionStatus.PRESENT,
          /* lostPeer= */ null);

  static final Codec<LogPosition> POSITION_CODEC =
      Codec.of(
          (position, output) -> {
            Wire.writeVarLong(output, position.incarnation());
            Wire.writeVarLong(output, position.offset());
          },
          input -> new LogPosition(Wire.readVarLong(input), Wire.readVarLong(input)));

  /** Part of the cursor format. It omits {@code lostPeer}, which release 0.4.1 cannot parse. */
  static final Codec<CursorLogPosition> CODEC =
      Codec.of(
          (witness, output) -> {
            POSITION_CODEC.encode(witness.position, output);
            Wire.writeVarLong(
                output,
                witness.soleCopyStampMs << 4
                    | (long) witness.peerStatus.ordinal() << 2
                    | (witness.isReplica ? 2 : 0)
                    | (witness.isPeerLost ? 1 : 0));
          },
          input -> {
            LogPosition position = POSITION_CODEC.decode(input);
            long stampAndFlags = Wire.readVarLong(input);
            return new CursorLogPosition(
                position,
                stampAndFlags >>> 4,
                (stampAndFlags & 1) != 0,
                (stampAndFlags & 2) != 0,
                PositionStatus.values()[(int) (stampAndFlags >>> 2 & 3)],
                /* lostPeer= */ null);
          });

  CursorLogPosition withPosition(LogPosition nextPosition) {
    return new CursorLogPosition(
        nextPosition, soleCopyStampMs, isPeerLost, isReplica, peerStatus, lostPeer);
  }

  CursorLogPosition withSoleCopy(long stampMs) {
    return new CursorLogPosition(
        position, Math.max(soleCopyStampMs, stampMs), isPeerLost, isReplica, peerStatus, lostPeer);
  }

  /**
   * Every replica has the writes below {@code resolvedMs}, if the node has not lost them before.
   */
  CursorLogPosition resolveSoleCopy(long resolvedMs) {
    return soleCopyStampMs < resolvedMs
        ? new CursorLogPosition(position, 0, isPeerLost, isReplica, peerStatus, lostPeer)
        : this;
  }

  CursorLogPosition withLostPeer() {
    return new CursorLogPosition(
        position, soleCopyStampMs, /* isPeerLost= */ true, isReplica, peerStatus, lostPeer);
  }

  CursorLogPosition withPeerStatus(PositionStatus status, LostPeer peer) {
    LostPeer onlyPeer = lostPeer != null && lostPeer.nodeHash == peer.nodeHash ? lostPeer : null;
    return new CursorLogPosition(
        position,
        soleCopyStampMs,
        isPeerLost,
        isReplica,
        status.compareTo(peerStatus) > 0 ? status : peerStatus,
        peerStatus == PositionStatus.PRESENT ? peer : onlyPeer);
  }

  CursorLogPosition withPeerPosition(LostPeer peer) {
    return new CursorLogPosition(
        position, soleCopyStampMs, isPeerLost, isReplica, peerStatus, peer);
  }
}
