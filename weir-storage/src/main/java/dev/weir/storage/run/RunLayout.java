package dev.weir.storage.run;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.store.KeyBound;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Key;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the blocks of a run are, and which keys it can hold.
 *
 * @param tagCount the number of distinct order hashes
 * @param keyShare the key blocks, the directory and the filter
 * @param valueShares the stored size of its values in each segment
 */
public record RunLayout(
    int entryCount,
    int tagCount,
    long firstOrderHash,
    long lastOrderHash,
    List<KeyZone> zones,
    BlockAddress directory,
    BlockAddress filter,
    Share keyShare,
    List<Share> valueShares) {
  /** A run's bytes in one segment, at least 1. */
  public record Share(int segmentId, long byteCount) {
    private static final Codec<Share> CODEC =
        Codec.of(
            (share, output) -> Wire.writeVarLong(output.writeInt(share.segmentId), share.byteCount),
            input -> new Share(input.readInt(), Wire.readVarLong(input)));
  }

  private static final Codec<List<KeyZone>> ZONES_CODEC = Codec.listOf(KeyZone.CODEC);
  private static final Codec<List<Share>> SHARES_CODEC = Codec.listOf(Share.CODEC);

  static final Codec<RunLayout> CODEC =
      Codec.of(
          (layout, output) -> {
            output.writeInt(layout.entryCount).writeInt(layout.tagCount);
            output.writeLong(layout.firstOrderHash).writeLong(layout.lastOrderHash);
            ZONES_CODEC.encode(layout.zones, output);
            BlockAddress.CODEC.encode(layout.directory, output);
            BlockAddress.CODEC.encode(layout.filter, output);
            Share.CODEC.encode(layout.keyShare, output);
            SHARES_CODEC.encode(layout.valueShares, output);
          },
          input ->
              new RunLayout(
                  input.readInt(),
                  input.readInt(),
                  input.readLong(),
                  input.readLong(),
                  ZONES_CODEC.decode(input),
                  BlockAddress.CODEC.decode(input),
                  BlockAddress.CODEC.decode(input),
                  Share.CODEC.decode(input),
                  SHARES_CODEC.decode(input)));

  public List<Share> listShares() {
    var shares = new ArrayList<>(valueShares);
    shares.add(keyShare);
    return shares;
  }

  boolean overlapsHashes(long firstHash, long lastHash) {
    return Long.compareUnsigned(firstHash, lastOrderHash) <= 0
        && Long.compareUnsigned(lastHash, firstOrderHash) >= 0;
  }

  boolean mayContain(Key key, String pattern) {
    for (int i = 0; i < zones.size(); i++) {
      if (zones.get(i).containsPattern(pattern)) {
        return overlapsHashes(key.getOrderHash(), key.getOrderHash());
      }
    }
    return false;
  }

  /**
   * Returns a part of {@code range} with all of this run's keys in it, or null if there is none.
   */
  @Nullable KeyRange narrowRange(KeyRange range) {
    if (!overlapsHashes(range.lower().orderHash(), range.upper().orderHash())) {
      return null;
    }
    byte[] tag = range.tagKey() == null ? new byte[0] : range.tagKey().getTag();
    if (tag.length == 0) {
      return range.raiseLower(new KeyBound(firstOrderHash, new byte[0]));
    }
    KeyRange hull = null;
    for (KeyZone zone : zones) {
      KeyRange part = zone.intersectRange(range, tag);
      if (part.lower().isBelow(part.upper())) {
        hull =
            hull == null
                ? part
                : new KeyRange(
                    part.lower().isBelow(hull.lower()) ? part.lower() : hull.lower(),
                    part.upper().isBelow(hull.upper()) ? hull.upper() : part.upper(),
                    range.isReversed());
      }
    }
    return hull;
  }
}
