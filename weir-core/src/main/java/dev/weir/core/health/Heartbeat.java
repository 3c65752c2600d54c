package dev.weir.core.health;

import dev.weir.core.codec.Codec;
import dev.weir.core.net.MessageType;
import dev.weir.core.net.TrafficClass;

/** A node's report on itself, sent to its replication peers. */
record Heartbeat(long oldestPendingSyncMs, boolean hasDiskError, boolean isFarBehind) {
  static final MessageType<Heartbeat> TYPE =
      new MessageType<>(
          6,
          TrafficClass.FOREGROUND,
          Codec.of(
              (heartbeat, output) ->
                  output
                      .writeLong(heartbeat.oldestPendingSyncMs)
                      .writeBoolean(heartbeat.hasDiskError)
                      .writeBoolean(heartbeat.isFarBehind),
              input -> new Heartbeat(input.readLong(), input.readBoolean(), input.readBoolean())));
}
