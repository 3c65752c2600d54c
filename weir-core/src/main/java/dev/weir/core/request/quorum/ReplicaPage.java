package dev.weir.core.request.quorum;

import dev.weir.core.codec.Codec;
import dev.weir.core.request.replica.ReplicaCopy;
import dev.weir.core.store.KeyPage;

/**
 * One replica's page of a key range.
 *
 * @param omitsLastKey the page has no entry for its last key, whose values are too large for it
 * @param needsAllReplicas see {@link Quorum#addReply}
 * @param watermarkMs as {@link ReplicaCopy#watermarkMs}
 */
public record ReplicaPage(
    KeyPage page, boolean omitsLastKey, boolean needsAllReplicas, long watermarkMs) {

  public static Codec<ReplicaPage> createCodec(Codec<KeyPage> pageCodec) {
    return Codec.of(
        (reply, output) -> {
          pageCodec.encode(reply.page, output);
          output.writeBoolean(reply.omitsLastKey).writeBoolean(reply.needsAllReplicas);
          output.writeLong(reply.watermarkMs);
        },
        input ->
            new ReplicaPage(
                pageCodec.decode(input),
                input.readBoolean(),
                input.readBoolean(),
                input.readLong()));
  }
}
