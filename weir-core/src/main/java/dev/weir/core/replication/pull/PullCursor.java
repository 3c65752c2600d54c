package dev.weir.core.replication.pull;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;

/**
 * A position in the changes of one node's copy of a partition. A puller <em>has passed</em> it if
 * it durably holds, or has replaced, every state that the source had at that position.
 *
 * @param treeId see {@link PartitionStates#getTreeId}; cursors of different trees are unrelated
 * @param changeSequence see {@link HashTree#getChangeSequence}
 */
public record PullCursor(long treeId, long changeSequence) {
  /** Precedes all changes of every tree. */
  public static final PullCursor START = new PullCursor(0, 0);

  static final Codec<PullCursor> CODEC =
      Codec.of(
          (cursor, output) ->
              Wire.writeVarLong(output.writeLong(cursor.treeId), cursor.changeSequence),
          input -> new PullCursor(input.readLong(), Wire.readVarLong(input)));

  /** Returns the last change of the tree {@code otherTreeId} that this cursor has passed, or 0. */
  public long getSequenceIn(long otherTreeId) {
    return treeId == otherTreeId ? changeSequence : 0;
  }

  public boolean hasPassed(PullCursor other) {
    return getSequenceIn(other.treeId) >= other.changeSequence;
  }
}
