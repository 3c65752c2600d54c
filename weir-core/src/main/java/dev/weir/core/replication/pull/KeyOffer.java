package dev.weir.core.replication.pull;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.store.KeyEntry;
import java.util.List;

/**
 * The metadata of some keys that the sender holds and that an owner may lack. It serves where no
 * cursor can: for single keys, and for a displaced process, which is no source of syncs.
 */
public record KeyOffer(int partitionIndex, List<KeyEntry> entries) {
  /** Lets a recipient that is throttled to its floor fetch the offers of several senders. */
  public static final long TIMEOUT_MS = 10_000;

  private static final Codec<List<KeyEntry>> ENTRIES_CODEC = Codec.listOf(KeyEntry.METADATA_CODEC);

  /** Answered with the recipient's durable placement epoch, once it durably holds every entry. */
  public static final RpcMethod<KeyOffer, Long> METHOD =
      new RpcMethod<>(
          81,
          "repair.offer",
          TrafficClass.BACKGROUND,
          MessageSafety.REPAIR,
          MessageSafety.REPAIR,
          Codec.of(
              (offer, output) -> {
                Wire.writeVarLong(output, offer.partitionIndex);
                ENTRIES_CODEC.encode(offer.entries, output);
              },
              input -> new KeyOffer(Wire.readVarInt(input), ENTRIES_CODEC.decode(input))),
          Codec.of((epoch, output) -> Wire.writeVarLong(output, epoch), Wire::readVarLong));

  /** As {@link #METHOD}, for the offers of a displaced process. */
  public static final RpcMethod<KeyOffer, Long> DISPLACED_METHOD =
      new RpcMethod<>(
          70,
          "repair.offer_displaced",
          TrafficClass.BACKGROUND,
          MessageSafety.DISPLACED_CONTROL,
          MessageSafety.REPLICA_DATA,
          METHOD.requestCodec(),
          METHOD.responseCodec());
}
