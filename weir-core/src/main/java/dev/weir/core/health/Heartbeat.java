package dev.weir.core.health;

import dev.weir.core.codec.Codec;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.MessageType;
import dev.weir.core.net.TrafficClass;

/** A node's report on itself, sent to its replication peers. */
record Heartbeat(long oldestPendingSyncMs, boolean hasDiskError) {
  static final MessageType<Heartbeat> TYPE =
      new MessageType<>(
          6,
          TrafficClass.FOREGROUND,
          MessageSafety.CONTROL,
          Codec.of(
              (heartbeat, output) ->
                  output
                      .writeLong(heartbeat.oldestPendingSyncMs)
                      .writeBoolean(heartbeat.hasDiskError)
                      .writeBoolean(false),
              input -> {
                var heartbeat = new Heartbeat(input.readLong(), input.readBoolean());
                input.skipBytes(1); // Reserved, and required by peer protocol 5.
                return heartbeat;
              }));
}
