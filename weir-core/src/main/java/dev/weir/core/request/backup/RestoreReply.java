package dev.weir.core.request.backup;

import dev.weir.core.codec.Codec;
import dev.weir.core.request.restore.RestoreRule;

/**
 * A replica's answer to a {@link RestoreRequest}.
 *
 * @param quorumEpoch the epoch in which the copy counts, taken once the entries are durable
 * @param presumedReplacedCount the page's sum of {@link RestoreRule#countPresumedReplacedValues}
 */
record RestoreReply(long quorumEpoch, int presumedReplacedCount) {
  static final Codec<RestoreReply> CODEC =
      Codec.of(
          (reply, output) ->
              output.writeLong(reply.quorumEpoch).writeInt(reply.presumedReplacedCount),
          input -> new RestoreReply(input.readLong(), input.readInt()));
}
