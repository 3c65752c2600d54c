package dev.weir.kafka.tests;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.client.RangePage;
import dev.weir.client.ScanQuery;
import dev.weir.client.WeirClient;
import dev.weir.client.WriteOptions;
import dev.weir.protocol.Slots;
import dev.weir.storage.state.StorageSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The sink with TLS and a password, under load, while its tasks, broker and nodes are killed. */
@Timeout(600)
class SinkIT {
  private static final String DEAD_LETTER_TOPIC = "dead-letters";
  private static final int VEHICLE_COUNT = 50;
  private static final String MALFORMED_VALUE = "not JSON";
  private static final String OVERSIZED_ID = "7".repeat(200);
  private static final String SUPERSEDED_KEY = "vehicle:{1}:report:0000000000001";

  private final ScheduledExecutorService loadThread = Executors.newSingleThreadScheduledExecutor();
  private Pipeline pipeline;
  private KafkaProducer<String, byte[]> producer;
  private WeirClient client;
  private long reportCount;

  @BeforeEach
  void startProcesses(@TempDir Path directory) throws Exception {
    Path passwordFile = Files.writeString(directory.resolve("password"), "client-password\n");
    Path trustFile = directory.resolve("node.pem");
    String openssl =
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=node"
            + " -addext subjectAltName=IP:127.0.0.1 -keyout node.key -out node.pem";
    assertThat(
            new ProcessBuilder(openssl.split(" ")).directory(directory.toFile()).start().waitFor())
        .isZero();
    var nodeSettings = new ArrayList<String>();
    StorageSettings.SMALL_FOOTPRINT.forEach((name, value) -> nodeSettings.add(name + "=" + value));
    nodeSettings.add("auth.password_file=" + passwordFile);
    nodeSettings.add("tls.certificate_file=" + trustFile);
    nodeSettings.add("tls.key_file=" + directory.resolve("node.key"));
    pipeline =
        new Pipeline(
            directory,
            List.of("-Xmx256m", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC"),
            nodeSettings,
            Map.of(
                "tasks.max", "2",
                "weir.sequence", "${value.sequence}",
                "weir.max.pending.writes", "500",
                "weir.password.file", passwordFile.toString(),
                "weir.trust.file", trustFile.toString(),
                "errors.tolerance", "all",
                "errors.deadletterqueue.topic.name", DEAD_LETTER_TOPIC,
                "errors.deadletterqueue.topic.replication.factor", "1"));
    pipeline.broker.start();
    for (ChildProcess node : pipeline.nodes) {
      node.start();
    }
    pipeline.createTopic();
    pipeline.worker.start();
    producer = pipeline.createProducer();
    pipeline.waitUntil(
        "the cluster takes a write",
        () -> {
          if (client == null) {
            client =
                pipeline
                    .createClientBuilder()
                    .passwordFile(passwordFile)
                    .trustFile(trustFile)
                    .build();
          }
          client.delete(SUPERSEDED_KEY.getBytes(UTF_8), WriteOptions.ofWriter("1", 2)).join();
          return true;
        });
  }

  @AfterEach
  void stopProcesses() throws Exception {
    loadThread.shutdownNow();
    if (producer != null) {
      producer.close(Duration.ZERO);
    }
    if (client != null) {
      client.close();
    }
    pipeline.close();
  }

  @Test
  void noCommittedOffsetLacksItsWrite() throws Exception {
    producer.send(new ProducerRecord<>(Pipeline.TOPIC, "3", MALFORMED_VALUE.getBytes(UTF_8)));
    sendReport(OVERSIZED_ID, 1);
    var load = loadThread.scheduleWithFixedDelay(this::sendReports, 0, 100, TimeUnit.MILLISECONDS);
    waitForCommits();
    pipeline.restartTasks();
    pipeline.nodes.get(2).kill();
    waitForCommits();

    // No write can be acknowledged now, while the worker goes on consuming and committing.
    pipeline.nodes.get(1).kill();
    Thread.sleep(2_000);
    pipeline.worker.kill();
    long[] committedOffsets = pipeline.readCommittedOffsets();
    pipeline.nodes.get(0).kill();
    pipeline.nodes.get(0).start();
    pipeline.nodes.get(1).start();
    pipeline.nodes.get(2).start();
    assertThat(readTopic(Pipeline.TOPIC))
        .anyMatch(it -> it.offset() >= committedOffsets[it.partition()]);
    checkHistory(it -> it.offset() < committedOffsets[it.partition()]);

    // The tasks start without a cluster, and then outlast the loss of their broker.
    pipeline.nodes.forEach(ChildProcess::kill);
    int logLength = pipeline.worker.readLog().length();
    pipeline.worker.start();
    pipeline.waitUntil(
        "a task retries",
        () -> pipeline.worker.readLog().indexOf("cannot connect to Weir", logLength) >= 0);
    for (ChildProcess node : pipeline.nodes) {
      node.start();
    }
    waitForCommits();
    pipeline.broker.kill();
    pipeline.broker.start();
    waitForCommits();

    load.cancel(false);
    loadThread.submit(producer::flush).get();
    List<ConsumerRecord<String, String>> records = readTopic(Pipeline.TOPIC);
    pipeline.waitUntil(
        "all offsets are committed",
        () -> Arrays.stream(pipeline.readCommittedOffsets()).sum() == records.size());
    checkHistory(it -> true);
    checkLatestKeys(records);
    assertThat(records)
        .allMatch(
            it ->
                it.partition()
                    == Slots.getShardIndex(
                        getHistoryKey(it).getBytes(UTF_8), Pipeline.PARTITION_COUNT));
    assertThat(readTopic(DEAD_LETTER_TOPIC))
        .map(ConsumerRecord::key)
        .containsOnly("3", OVERSIZED_ID);
  }

  /** A seventh of the reports are late. The first of those is the superseded one. */
  private void sendReports() {
    for (int index = 0; index < VEHICLE_COUNT; index++, reportCount++) {
      sendReport(Integer.toString(index), reportCount + (reportCount % 7 == 1 ? 0 : 1_000_000));
    }
  }

  private void sendReport(String vehicleId, long sequence) {
    String value = "{\"vehicle\":\"" + vehicleId + "\",\"sequence\":" + sequence + "}";
    producer.send(new ProducerRecord<>(Pipeline.TOPIC, vehicleId, value.getBytes(UTF_8)));
  }

  /** Waits until each partition has a commit beyond the records that exist now. */
  private void waitForCommits() throws Exception {
    var endOffsets = new long[Pipeline.PARTITION_COUNT];
    readTopic(Pipeline.TOPIC).forEach(it -> endOffsets[it.partition()] = it.offset() + 1);
    pipeline.waitUntil(
        "offsets after " + Arrays.toString(endOffsets) + " are committed",
        () -> {
          long[] offsets = pipeline.readCommittedOffsets();
          return IntStream.range(0, offsets.length)
              .allMatch(index -> offsets[index] > endOffsets[index]);
        });
  }

  /** A write that got {@code HINTED} reaches the reads only after some time. */
  private void checkHistory(Predicate<ConsumerRecord<String, String>> isCommitted)
      throws Exception {
    Map<String, String> expected =
        readTopic(Pipeline.TOPIC).stream()
            .filter(isCommitted.and(SinkIT::isValid))
            .collect(Collectors.toMap(SinkIT::getHistoryKey, ConsumerRecord::value));
    assertThat(expected.remove(SUPERSEDED_KEY)).isNotNull();
    pipeline.waitUntil(
        "the cluster has all " + expected.size() + " committed reports",
        () -> scanKeys("*:report:*").entrySet().containsAll(expected.entrySet()));
    assertThat(scanKeys("*:report:*")).doesNotContainKey(SUPERSEDED_KEY);
  }

  private void checkLatestKeys(List<ConsumerRecord<String, String>> records) throws Exception {
    var expected = new HashMap<String, String>();
    records.stream()
        .filter(SinkIT::isValid)
        .sorted(Comparator.comparing(SinkIT::getHistoryKey))
        .forEach(it -> expected.put("vehicle:{" + it.key() + "}:status", it.value()));
    pipeline.waitUntil(
        "each status is the newest report", () -> scanKeys("*:status").equals(expected));
  }

  private static boolean isValid(ConsumerRecord<String, String> record) {
    return !record.value().equals(MALFORMED_VALUE) && !record.key().equals(OVERSIZED_ID);
  }

  private static String getHistoryKey(ConsumerRecord<String, String> record) {
    String digits = record.value().substring(record.value().lastIndexOf(':') + 1).replace("}", "");
    return "vehicle:{" + record.key() + "}:report:" + "0".repeat(13 - digits.length()) + digits;
  }

  /** Joins the values of a key, so that a sibling makes it differ. */
  private Map<String, String> scanKeys(String glob) {
    var values = new HashMap<String, String>();
    ScanQuery query = ScanQuery.ALL.match(glob);
    for (RangePage page = client.scan(query).join();
        ;
        page = client.scan(query.after(page.cursor())).join()) {
      for (RangePage.Entry entry : page.entries()) {
        values.put(
            new String(entry.key(), UTF_8),
            entry.result().siblings().stream()
                .map(sibling -> new String(sibling.value(), UTF_8))
                .collect(Collectors.joining()));
      }
      if (page.cursor() == null) {
        return values;
      }
    }
  }

  private List<ConsumerRecord<String, String>> readTopic(String topic) {
    try (var consumer =
        new KafkaConsumer<>(
            pipeline.getClientSettings(), new StringDeserializer(), new StringDeserializer())) {
      List<TopicPartition> partitions =
          consumer.partitionsFor(topic).stream()
              .map(it -> new TopicPartition(topic, it.partition()))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(partitions);
      var records = new ArrayList<ConsumerRecord<String, String>>();
      while (partitions.stream().anyMatch(it -> consumer.position(it) < endOffsets.get(it))) {
        consumer.poll(Duration.ofMillis(100)).forEach(records::add);
      }
      return records;
    }
  }
}
