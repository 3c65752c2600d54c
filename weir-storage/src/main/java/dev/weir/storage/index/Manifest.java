package dev.weir.storage.index;

import dev.weir.core.codec.Codec;
import dev.weir.storage.log.ReplayPosition;
import dev.weir.storage.log.SegmentTable.Segment;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The store-wide part of a checkpoint.
 *
 * @param replayStart the index holds the effect of every log record before it
 * @param snapshotAddress the index holds the effect of no log record from it on
 * @param unmergedAddresses the only deltas before {@code snapshotAddress} that the index lacks
 * @param hasDataLoss data was lost so recently that the node may not have recorded it elsewhere
 */
public record Manifest(
    long generation,
    ReplayPosition replayStart,
    long snapshotAddress,
    List<Long> unmergedAddresses,
    int nextValueSegmentId,
    boolean hasDataLoss,
    List<Segment> segments) {

  private static final Manifest INITIAL =
      new Manifest(0, ReplayPosition.FIRST, 0, List.of(), 1, false, List.of());

  private static final Codec<List<Long>> ADDRESSES_CODEC =
      Codec.listOf(Codec.of((address, output) -> output.writeLong(address), ByteBuf::readLong));

  private static final Codec<List<Segment>> SEGMENTS_CODEC =
      Codec.listOf(
          Codec.of(
              (segment, output) ->
                  output
                      .writeInt(segment.id())
                      .writeLong(segment.fileBytes())
                      .writeLong(segment.liveBytes())
                      .writeLong(segment.lastExpiryMs()),
              input ->
                  new Segment(
                      input.readInt(), input.readLong(), input.readLong(), input.readLong())));

  void encode(ByteBuf output) {
    output.writeLong(generation).writeLong(replayStart.address()).writeLong(replayStart.sequence());
    ADDRESSES_CODEC.encode(unmergedAddresses, output.writeLong(snapshotAddress));
    output.writeInt(nextValueSegmentId).writeBoolean(hasDataLoss);
    SEGMENTS_CODEC.encode(segments, output);
  }

  /** Returns the last checkpoint's manifest, or that of an empty store. */
  public static Manifest loadFromDatabase(IndexDatabase database) throws IOException {
    byte[] value = database.readValue(Rows.MANIFEST_KEY);
    if (value == null) {
      return INITIAL;
    }
    ByteBuf input = Unpooled.wrappedBuffer(value);
    return new Manifest(
        input.readLong(),
        new ReplayPosition(input.readLong(), input.readLong()),
        input.readLong(),
        ADDRESSES_CODEC.decode(input),
        input.readInt(),
        input.readBoolean(),
        SEGMENTS_CODEC.decode(input));
  }

  /** Returns the last checkpoint's summaries by partition index. */
  public static Map<Integer, PartitionSummary> loadSummaries(IndexDatabase database)
      throws IOException {
    var summaries = new TreeMap<Integer, PartitionSummary>();
    database.scanRows(
        Rows.encodePrefix(Rows.PARTITION, 0),
        Rows.MANIFEST_KEY,
        row -> {
          summaries.put(
              Rows.decodePartitionIndex(row.key()),
              PartitionSummary.decode(Unpooled.wrappedBuffer(row.value())));
          return true;
        });
    return summaries;
  }
}
