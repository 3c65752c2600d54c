package dev.weir.core.cluster.health;

import dev.weir.core.clock.StampNonce;
import dev.weir.core.codec.Codec;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.MessageType;
import dev.weir.core.net.TrafficClass;
import org.jspecify.annotations.Nullable;

/**
 * A node's report on itself, sent to its replication peers.
 *
 * @param nonce null until the stamp clock has started
 */
record Heartbeat(long oldestPendingSyncMs, boolean hasDiskError, @Nullable StampNonce nonce) {
  static final MessageType<Heartbeat> TYPE =
      new MessageType<>(
          6,
          TrafficClass.FOREGROUND,
          MessageSafety.CONTROL,
          Codec.of(
              (heartbeat, output) -> {
                output
                    .writeLong(heartbeat.oldestPendingSyncMs)
                    .writeBoolean(heartbeat.hasDiskError)
                    .writeBoolean(heartbeat.nonce != null);
                if (heartbeat.nonce != null) {
                  StampNonce.CODEC.encode(heartbeat.nonce, output);
                }
              },
              input ->
                  new Heartbeat(
                      input.readLong(),
                      input.readBoolean(),
                      input.readBoolean() ? StampNonce.CODEC.decode(input) : null)));
}
