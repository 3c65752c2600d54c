package dev.weir.storage.index;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.store.ExpiryRange;
import dev.weir.core.version.Key;
import dev.weir.storage.log.ReplayPosition;
import dev.weir.storage.log.SegmentTable.Segment;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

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

  /** The part of a segment that every format has. */
  private record SegmentHead(int id, long fileBytes, long liveBytes, long lastExpiryMs) {
    static final Codec<List<SegmentHead>> LIST_CODEC =
        Codec.listOf(
            Codec.of(
                (head, output) ->
                    output
                        .writeInt(head.id)
                        .writeLong(head.fileBytes)
                        .writeLong(head.liveBytes)
                        .writeLong(head.lastExpiryMs),
                input ->
                    new SegmentHead(
                        input.readInt(), input.readLong(), input.readLong(), input.readLong())));

    static SegmentHead of(Segment segment) {
      return new SegmentHead(
          segment.id(), segment.fileBytes(), segment.liveBytes(), segment.expiry().lastExpiryMs());
    }
  }

  Manifest withSegments(List<Segment> newSegments) {
    return new Manifest(
        generation,
        replayStart,
        snapshotAddress,
        unmergedAddresses,
        nextValueSegmentId,
        hasDataLoss,
        newSegments,
        hasExpiryMarkers,
        withheldStates);
  }

  void encode(ByteBuf output) {
    output.writeLong(generation).writeLong(replayStart.address()).writeLong(replayStart.sequence());
    LONGS_CODEC.encode(unmergedAddresses, output.writeLong(snapshotAddress));
    output.writeInt(nextValueSegmentId).writeBoolean(hasDataLoss);
    SegmentHead.LIST_CODEC.encode(segments.stream().map(SegmentHead::of).toList(), output);
    encodeColumn(ExpiryRange::lastExpiryStampMs, output);
    Wire.writeVarLong(output, withheldStates.size());
    withheldStates.forEach(
        (key, state) -> {
          Wire.writeVarLong(output, key.partitionIndex());
          Key.CODEC.encode(key.key(), output);
          Wire.writeBytes(output, state);
        });
    encodeColumn(ExpiryRange::minStampMs, output);
    encodeColumn(ExpiryRange::maxStampMs, output);
    encodeColumn(ExpiryRange::maxTtlMs, output);
    encodeColumn(ExpiryRange::storedUptimeMs, output);
  }

  private void encodeColumn(Function<ExpiryRange, Long> getter, ByteBuf output) {
    LONGS_CODEC.encode(segments.stream().map(Segment::expiry).map(getter).toList(), output);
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

  private static List<Long> decodeColumn(ByteBuf input, List<Long> defaults) {
    return input.isReadable() ? LONGS_CODEC.decode(input) : defaults;
  }

  /** Returns the last checkpoint's manifest, or that of an empty store. */
  public static Manifest loadFromDatabase(IndexDatabase database) throws IOException {
    byte[] value = database.readValue(Rows.MANIFEST_KEY);
    if (value == null) {
      return INITIAL;
    }
    ByteBuf input = Wire.wrapBytes(value);
    long generation = input.readLong();
    var replayStart = new ReplayPosition(input.readLong(), input.readLong());
    long snapshotAddress = input.readLong();
    List<Long> unmergedAddresses = LONGS_CODEC.decode(input);
    int nextValueSegmentId = input.readInt();
    boolean hasDataLoss = input.readBoolean();
    List<SegmentHead> heads = SegmentHead.LIST_CODEC.decode(input);
    // Format 1 ends here. Its stamps were equal to wall time.
    List<Long> expiryStampsMs =
        decodeColumn(input, heads.stream().map(SegmentHead::lastExpiryMs).toList());
    boolean hasExpiryMarkers = input.isReadable();
    Map<PartitionKey, byte[]> withheldStates = decodeWithheldStates(input);
    boolean isFormat4 = input.isReadable();
    List<Long> minStampsMs = decodeColumn(input, List.of());
    List<Long> maxStampsMs = decodeColumn(input, List.of());
    List<Long> maxTtlsMs = decodeColumn(input, List.of());
    List<Long> uptimesMs = decodeColumn(input, List.of());
    List<Segment> segments = new ArrayList<>();
    for (int i = 0; i < heads.size(); i++) {
      SegmentHead head = heads.get(i);
      ExpiryRange expiry =
          isFormat4
              ? new ExpiryRange(
                  minStampsMs.get(i),
                  maxStampsMs.get(i),
                  head.lastExpiryMs,
                  expiryStampsMs.get(i),
                  maxTtlsMs.get(i),
                  uptimesMs.get(i))
              : ExpiryRange.ofExpiryTimes(head.lastExpiryMs, expiryStampsMs.get(i));
      segments.add(new Segment(head.id, head.fileBytes, head.liveBytes, expiry));
    }
    return new Manifest(
        generation,
        replayStart,
        snapshotAddress,
        unmergedAddresses,
        nextValueSegmentId,
        hasDataLoss,
        segments,
        hasExpiryMarkers,
        withheldStates);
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
