package dev.weir.core.replication.exchange;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.store.tree.BucketDigest;
import java.util.List;

/** The messages of the continuous exchange. */
final class ExchangeProtocol {
  /** The puller has resolved all changes of the tree {@code treeId} up to this one. */
  record Cursor(int partitionIndex, long treeId, long changeSequence) {}

  /**
   * One partition's changes.
   *
   * @param isBehind whether the source is itself pulling confirmed differences
   * @param buckets those changed after the cursor, or all if it names another tree
   */
  record Summary(
      Cursor position,
      long placementEpoch,
      long watermarkMs,
      long completeTimeMs,
      long keyCount,
      boolean isBehind,
      List<BucketDigest> buckets) {}

  private static final Codec<List<BucketDigest>> BUCKETS = Codec.listOf(BucketDigest.CODEC);

  private static final Codec<Cursor> CURSOR =
      Codec.of(
          (cursor, output) -> {
            Wire.writeVarLong(output, cursor.partitionIndex());
            output.writeLong(cursor.treeId());
            Wire.writeVarLong(output, cursor.changeSequence());
          },
          input -> new Cursor(Wire.readVarInt(input), input.readLong(), Wire.readVarLong(input)));

  private static final Codec<Summary> SUMMARY =
      Codec.of(
          (summary, output) -> {
            CURSOR.encode(summary.position(), output);
            Wire.writeVarLong(output, summary.placementEpoch());
            Wire.writeVarLong(output, summary.watermarkMs());
            Wire.writeVarLong(output, summary.completeTimeMs());
            Wire.writeVarLong(output, summary.keyCount());
            output.writeBoolean(summary.isBehind());
            BUCKETS.encode(summary.buckets(), output);
          },
          input ->
              new Summary(
                  CURSOR.decode(input),
                  Wire.readVarLong(input),
                  Wire.readVarLong(input),
                  Wire.readVarLong(input),
                  Wire.readVarLong(input),
                  input.readBoolean(),
                  BUCKETS.decode(input)));

  /** The answer leaves out the partitions of which the source is not a replica. */
  static final RpcMethod<List<Cursor>, List<Summary>> SUMMARIZE =
      new RpcMethod<>(
          56,
          "repair.summarize",
          TrafficClass.BACKGROUND,
          MessageSafety.REPAIR,
          MessageSafety.REPAIR,
          Codec.listOf(CURSOR),
          Codec.listOf(SUMMARY));

  private ExchangeProtocol() {}
}
