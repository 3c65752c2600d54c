package dev.weir.core.cluster.health;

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
                      .writeBoolean(heartbeat.hasDiskError),
              input -> new Heartbeat(input.readLong(), input.readBoolean())));
}
