package dev.weir.kafka;

import dev.weir.protocol.Slots;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.producer.Partitioner;
import org.apache.kafka.common.Cluster;
import org.jspecify.annotations.Nullable;

/**
 * Gives each Kafka partition one range of Weir's slots, so that a sink task writes to few nodes.
 * The serialized key of a record must be the hash tag of its Weir keys, or contain it in braces.
 */
public final class SlotPartitioner implements Partitioner {
  /** For the producer, which creates it by reflection. */
  public SlotPartitioner() {}

  @Override
  public int partition(
      String topic,
      @Nullable Object key,
      byte @Nullable [] keyBytes,
      @Nullable Object value,
      byte @Nullable [] valueBytes,
      Cluster cluster) {
    int partitionCount = cluster.partitionsForTopic(topic).size();
    return keyBytes == null
        ? ThreadLocalRandom.current().nextInt(partitionCount)
        : Slots.getShardIndex(keyBytes, Math.min(partitionCount, Slots.SLOT_COUNT));
  }

  @Override
  public void configure(Map<String, ?> settings) {}

  @Override
  public void close() {}
}
