package dev.weir.core.request.feed;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.store.LogPosition;
import dev.weir.core.store.PositionStatus;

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
 */
public record CursorLogPosition(
    LogPosition position,
    long soleCopyStampMs,
    boolean isPeerLost,
    boolean isReplica,
    PositionStatus peerStatus) {
  static final CursorLogPosition EMPTY =
      new CursorLogPosition(
          LogPosition.EMPTY,
          0,
          /* isPeerLost= */ false,
          /* isReplica= */ true,
          PositionStatus.PRESENT);

  static final Codec<LogPosition> POSITION_CODEC =
      Codec.of(
          (position, output) -> {
            Wire.writeVarLong(output, position.incarnation());
            Wire.writeVarLong(output, position.offset());
          },
          input -> new LogPosition(Wire.readVarLong(input), Wire.readVarLong(input)));

  /** Part of the cursor format. */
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
                PositionStatus.values()[(int) (stampAndFlags >>> 2 & 3)]);
          });

  CursorLogPosition withPosition(LogPosition nextPosition) {
    return new CursorLogPosition(nextPosition, soleCopyStampMs, isPeerLost, isReplica, peerStatus);
  }

  CursorLogPosition withSoleCopy(long stampMs) {
    return new CursorLogPosition(
        position, Math.max(soleCopyStampMs, stampMs), isPeerLost, isReplica, peerStatus);
  }

  /**
   * Every replica has the writes below {@code resolvedMs}, if the node has not lost them before.
   */
  CursorLogPosition resolveSoleCopy(long resolvedMs) {
    return soleCopyStampMs < resolvedMs
        ? new CursorLogPosition(position, 0, isPeerLost, isReplica, peerStatus)
        : this;
  }

  CursorLogPosition withLostPeer() {
    return new CursorLogPosition(
        position, soleCopyStampMs, /* isPeerLost= */ true, isReplica, peerStatus);
  }

  CursorLogPosition withPeerStatus(PositionStatus status) {
    return status.compareTo(peerStatus) > 0
        ? new CursorLogPosition(position, soleCopyStampMs, isPeerLost, isReplica, status)
        : this;
  }
}
