package dev.weir.core.clock;

import dev.weir.core.codec.Codec;
import dev.weir.core.version.WriteRange;
import java.util.List;

/**
 * The writes and heartbeats that one node knows not to lag behind its present clock.
 *
 * @param continuousSinceMs that clock after its last start or jump
 * @param isFinal false while the node has writes that may lag, which later evidence can add
 * @param nonces values of {@link StampNonce}
 */
public record Receipts(
    long continuousSinceMs, boolean isFinal, List<Long> nonces, List<Write> writes) {
  record Write(int timelineTag, StampedWrite write) {}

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

  private static final Codec<List<Long>> NONCES_CODEC =
      Codec.listOf(Codec.of((nonce, output) -> output.writeLong(nonce), input -> input.readLong()));

  private static final Codec<List<Write>> WRITES_CODEC =
      Codec.listOf(
          Codec.of(
              (it, output) ->
                  output
                      .writeInt(it.timelineTag)
                      .writeLong(it.write.stampMs())
                      .writeLong(it.write.fingerprint()),
              input ->
                  new Write(
                      input.readInt(), new StampedWrite(input.readLong(), input.readLong()))));

  public static final Codec<Receipts> CODEC =
      Codec.of(
          (receipts, output) -> {
            output.writeLong(receipts.continuousSinceMs).writeBoolean(receipts.isFinal);
            NONCES_CODEC.encode(receipts.nonces, output);
            WRITES_CODEC.encode(receipts.writes, output);
          },
          input ->
              new Receipts(
                  input.readLong(),
                  input.readBoolean(),
                  NONCES_CODEC.decode(input),
                  WRITES_CODEC.decode(input)));
}
