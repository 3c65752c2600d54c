package dev.weir.core.replication.hint;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.store.KeyEntry;
import java.util.List;

/**
 * The metadata of some keys that the sender holds and that an owner may lack.
 *
 * @param deferral when the owner may answer {@link #DEFERRED}
 */
public record HintOffer(int partitionIndex, List<KeyEntry> entries, Deferral deferral) {
  /** The pulls for which an offer may wait. */
  public enum Deferral {
    NEVER,
    /** While the owner pulls this partition. */
    DURING_PULL,
    /** Also while it catches up on other partitions, because another owner has these writes. */
    DURING_CATCH_UP
  }

  /** The answer of a node that is neither a replica nor the transfer target. */
  static final long NOT_AN_OWNER = -1;

  /** The answer of an owner that is pulling the partition's missed writes from a replica. */
  static final long DEFERRED = -2;

  private static final Codec<List<KeyEntry>> ENTRIES_CODEC = Codec.listOf(KeyEntry.METADATA_CODEC);

  /** Answered with the recipient's durable placement epoch, once it durably holds every entry. */
  public static final RpcMethod<HintOffer, Long> METHOD =
      new RpcMethod<>(
          80,
          "hint offer",
          TrafficClass.BACKGROUND,
          MessageSafety.REPAIR,
          MessageSafety.REPAIR,
          Codec.of(
              (offer, output) -> {
                Wire.writeVarLong(output, offer.partitionIndex);
                ENTRIES_CODEC.encode(offer.entries, output);
                output.writeByte(offer.deferral.ordinal());
              },
              input ->
                  new HintOffer(
                      Wire.readVarInt(input),
                      ENTRIES_CODEC.decode(input),
                      Wire.readEnum(input, Deferral.values()))),
          Codec.of((epoch, output) -> Wire.writeVarLong(output, epoch), Wire::readVarLong));

  /** As {@link #METHOD}, for {@link DisplacedHandoff}. */
  static final RpcMethod<HintOffer, Long> DISPLACED_METHOD =
      new RpcMethod<>(
          70,
          "displaced offer",
          TrafficClass.BACKGROUND,
          MessageSafety.DISPLACED_CONTROL,
          MessageSafety.REPLICA_DATA,
          METHOD.requestCodec(),
          METHOD.responseCodec());
}
