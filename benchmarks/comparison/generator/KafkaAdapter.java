import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Appends every report to one topic. One partition per broker gives the largest batches and the
 * fewest syncs.
 */
final class KafkaAdapter implements Client {
  private static final String TOPIC = "fleet";

  /** Per partition. It keeps the peak trials from filling the disk. */
  private static final long RETENTION_BYTES = 1L << 30;

  private final int partitionCount;
  private final KafkaProducer<byte[], byte[]> producer;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Map<Long, Long> offsetsBySequence = new ConcurrentHashMap<>();

  KafkaAdapter(List<InetSocketAddress> brokers, boolean isCompressible)
      throws ExecutionException, InterruptedException {
    partitionCount = brokers.size();
    String seed = brokers.get(0).getHostString() + ":" + brokers.get(0).getPort();
    NewTopic topic =
        new NewTopic(TOPIC, partitionCount, (short) 3)
            .configs(
                Map.of(
                    "min.insync.replicas", "2",
                    "flush.messages", "1",
                    "segment.bytes", Long.toString(RETENTION_BYTES / 4),
                    "retention.bytes", Long.toString(RETENTION_BYTES),
                    "file.delete.delay.ms", "0"));
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", seed))) {
      admin.createTopics(List.of(topic)).all().get();
    }
    producer =
        new KafkaProducer<>(
            Map.ofEntries(
                Map.entry("bootstrap.servers", seed),
                Map.entry("acks", "all"),
                Map.entry("linger.ms", 2),
                Map.entry("max.in.flight.requests.per.connection", 2),
                Map.entry("batch.size", 1_000_000),
                Map.entry("buffer.memory", 512L << 20),
                Map.entry("send.buffer.bytes", -1),
                Map.entry("compression.type", isCompressible ? "zstd" : "none"),
                Map.entry("compression.zstd.level", 1)),
            new ByteArraySerializer(),
            new ByteArraySerializer());
    consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", seed, "max.poll.records", 1, "fetch.max.wait.ms", 1),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
  }

  @Override
  public void writeReport(Report report, Consumer<Throwable> onReply) {
    producer.send(
        new ProducerRecord<>(
            TOPIC, report.vehicleId() % partitionCount, report.formatKey(), report.value()),
        (metadata, error) -> {
          if (error == null && report.isSampled()) {
            offsetsBySequence.put(report.sequence(), metadata.offset());
          }
          onReply.accept(error);
        });
  }

  @Override
  public byte[] readValue(Report report) {
    TopicPartition partition = new TopicPartition(TOPIC, report.vehicleId() % partitionCount);
    consumer.assign(List.of(partition));
    consumer.seek(partition, offsetsBySequence.get(report.sequence()));
    var records = consumer.poll(Duration.ofSeconds(30));
    return records.isEmpty() ? null : records.iterator().next().value();
  }
}
