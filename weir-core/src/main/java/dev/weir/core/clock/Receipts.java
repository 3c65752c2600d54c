package dev.weir.core.clock;

import dev.weir.core.codec.Codec;
import dev.weir.core.version.WriteRange;
import java.util.List;

/**
 * The writes and heartbeats that one node knows not to lag behind its present clock.
 *
 * @param continuousSinceMs that clock after its last start or jump
 * @param isFinal false if the node's own check of a jump can still add writes
 * @param hashes version hashes and values of {@link StampNonce}
 */
public record Receipts(long continuousSinceMs, boolean isFinal, List<Long> hashes) {
  /** Selects the writes with {@code timelineTag} in an inclusive range of stamps. */
  public record Filter(int timelineTag, long minStampMs, long maxStampMs) {
    public static final Codec<List<Filter>> LIST_CODEC =
        Codec.listOf(
            Codec.of(
                (filter, output) ->
                    output
                        .writeInt(filter.timelineTag)
                        .writeLong(filter.minStampMs)
                        .writeLong(filter.maxStampMs),
                input -> new Filter(input.readInt(), input.readLong(), input.readLong())));

    Filter merge(Filter other) {
      return new Filter(
          timelineTag,
          Math.min(minStampMs, other.minStampMs),
          Math.max(maxStampMs, other.maxStampMs));
    }

    boolean overlapsStamps(WriteRange writes) {
      return writes.minStampMs() <= maxStampMs && writes.maxStampMs() >= minStampMs;
    }
  }

  private static final Codec<List<Long>> HASHES_CODEC =
      Codec.listOf(Codec.of((hash, output) -> output.writeLong(hash), input -> input.readLong()));

  public static final Codec<Receipts> CODEC =
      Codec.of(
          (receipts, output) -> {
            output.writeLong(receipts.continuousSinceMs).writeBoolean(receipts.isFinal);
            HASHES_CODEC.encode(receipts.hashes, output);
          },
          input -> new Receipts(input.readLong(), input.readBoolean(), HASHES_CODEC.decode(input)));
}
