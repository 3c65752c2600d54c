package dev.weir.storage.index;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.version.Key;
import dev.weir.storage.log.ReplayPosition;
import dev.weir.storage.log.SegmentTable.Segment;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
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
 * @param hasExpiryMarkers a segment that expires after it leaves a marker file; false before format
 *     3
 * @param withheldStates the encoded metadata of keys before they lost a value to corruption
 */
public record Manifest(
    long generation,
    ReplayPosition replayStart,
    long snapshotAddress,
    List<Long> unmergedAddresses,
    int nextValueSegmentId,
    boolean hasDataLoss,
    List<Segment> segments,
    boolean hasExpiryMarkers,
    Map<PartitionKey, byte[]> withheldStates) {

  private static final Manifest INITIAL =
      new Manifest(0, ReplayPosition.FIRST, 0, List.of(), 1, false, List.of(), true, Map.of());

  private static final Codec<List<Long>> LONGS_CODEC =
      Codec.listOf(Codec.of((value, output) -> output.writeLong(value), ByteBuf::readLong));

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
                      input.readInt(), input.readLong(), input.readLong(), input.readLong(), 0)));

  void encode(ByteBuf output) {
    output.writeLong(generation).writeLong(replayStart.address()).writeLong(replayStart.sequence());
    LONGS_CODEC.encode(unmergedAddresses, output.writeLong(snapshotAddress));
    output.writeInt(nextValueSegmentId).writeBoolean(hasDataLoss);
    SEGMENTS_CODEC.encode(segments, output);
    LONGS_CODEC.encode(segments.stream().map(Segment::lastExpiryStampMs).toList(), output);
    Wire.writeVarLong(output, withheldStates.size());
    withheldStates.forEach(
        (key, state) -> {
          Wire.writeVarLong(output, key.partitionIndex());
          Key.CODEC.encode(key.key(), output);
          Wire.writeBytes(output, state);
        });
  }

  /** A manifest of format 1 or 2 ends before these. */
  private static Map<PartitionKey, byte[]> decodeWithheldStates(ByteBuf input) {
    var states = new HashMap<PartitionKey, byte[]>();
    for (int count = input.isReadable() ? Wire.readCount(input) : 0; count > 0; count--) {
      states.put(
          new PartitionKey(Wire.readVarInt(input), Key.CODEC.decode(input)), Wire.readBytes(input));
    }
    return states;
  }

  /** A manifest of format 1 ends before the expiry stamps, which were equal to wall time. */
  private static List<Segment> decodeSegments(ByteBuf input) {
    List<Segment> segments = SEGMENTS_CODEC.decode(input);
    Iterator<Long> stampsMs =
        input.isReadable()
            ? LONGS_CODEC.decode(input).iterator()
            : segments.stream().map(Segment::lastExpiryMs).iterator();
    return segments.stream()
        .map(
            it ->
                new Segment(
                    it.id(), it.fileBytes(), it.liveBytes(), it.lastExpiryMs(), stampsMs.next()))
        .toList();
  }

  /** Returns the last checkpoint's manifest, or that of an empty store. */
  public static Manifest loadFromDatabase(IndexDatabase database) throws IOException {
    byte[] value = database.readValue(Rows.MANIFEST_KEY);
    if (value == null) {
      return INITIAL;
    }
    ByteBuf input = Wire.wrapBytes(value);
    return new Manifest(
        input.readLong(),
        new ReplayPosition(input.readLong(), input.readLong()),
        input.readLong(),
        LONGS_CODEC.decode(input),
        input.readInt(),
        input.readBoolean(),
        decodeSegments(input),
        /* hasExpiryMarkers= */ input.isReadable(),
        decodeWithheldStates(input));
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
              PartitionSummary.decode(Wire.wrapBytes(row.value())));
          return true;
        });
    return summaries;
  }
}
