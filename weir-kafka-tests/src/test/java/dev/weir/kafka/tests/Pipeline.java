package dev.weir.kafka.tests;

import static org.assertj.core.api.Assertions.fail;

import dev.weir.client.WeirClient;
import dev.weir.client.WeirClientBuilder;
import dev.weir.kafka.SlotPartitioner;
import java.io.File;
import java.io.IOException;
import java.io.Writer;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.metadata.storage.Formatter;
import org.apache.kafka.server.common.MetadataVersion;

/** A Kafka broker, a Connect worker with the packaged plugin, and three nodes, as processes. */
final class Pipeline implements AutoCloseable {
  static final String TOPIC = "reports";
  static final int PARTITION_COUNT = 6;

  private static final String CONNECTOR = "weir";
  private static final Path PLUGIN_PATH = Path.of("../weir-kafka/target/plugins").toAbsolutePath();
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(3);
  private static final int FIRST_PORT = 17_500;
  private static final int BLOCK_PORT_COUNT = 40;
  private static final int BLOCK_COUNT = 10;

  final ChildProcess broker;
  final ChildProcess worker;
  final List<ChildProcess> nodes = new ArrayList<>();

  private final Path directory;
  private final ServerSocket portReservation = reservePorts();
  private final int basePort = portReservation.getLocalPort();
  private final String brokerAddress = getAddress(1);
  private final String controllerAddress = getAddress(2);
  private final String workerAddress = getAddress(3);
  private final String seeds = getAddress(10) + "," + getAddress(20) + "," + getAddress(30);
  private final Admin admin = Admin.create(getClientSettings());

  /** {@code sinkSettings} adds to those of the manual's example. */
  Pipeline(
      Path directory,
      List<String> jvmOptions,
      List<String> nodeSettings,
      Map<String, String> sinkSettings)
      throws Exception {
    this.directory = directory;
    for (int index = 0; index < 3; index++) {
      var arguments = new ArrayList<>(jvmOptions);
      arguments.addAll(
          List.of(
              "-cp",
              System.getProperty("java.class.path"),
              NodeMain.class.getName(),
              directory.resolve("n" + index).toString(),
              getAddress(10 + 10 * index),
              getAddress(10)));
      arguments.addAll(nodeSettings);
      nodes.add(new ChildProcess(directory.resolve("n" + index + ".log"), arguments));
    }
    broker = createKafkaProcess("broker", jvmOptions, "kafka.Kafka", prepareBroker());
    worker =
        createKafkaProcess(
            "worker",
            jvmOptions,
            "org.apache.kafka.connect.cli.ConnectStandalone",
            writeWorkerSettings(),
            writeSinkSettings(sinkSettings));
  }

  private static ServerSocket reservePorts() throws IOException {
    for (int index = 0; ; index++) {
      try {
        return new ServerSocket(
            FIRST_PORT + index * BLOCK_PORT_COUNT, 1, InetAddress.getLoopbackAddress());
      } catch (BindException e) {
        if (index == BLOCK_COUNT - 1) {
          throw e;
        }
      }
    }
  }

  private String getAddress(int portOffset) {
    return "127.0.0.1:" + (basePort + portOffset);
  }

  /** Its class path has nothing of Weir or Netty, so the plugin directory must be complete. */
  private ChildProcess createKafkaProcess(
      String name, List<String> jvmOptions, String... mainArguments) throws Exception {
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .filter(entry -> new File(entry).getName().matches("(?!weir|netty|jctools).*\\.jar"))
            .collect(Collectors.joining(File.pathSeparator));
    var arguments = new ArrayList<>(jvmOptions);
    arguments.add(
        "-Dlogback.configurationFile=" + Pipeline.class.getResource("/kafka-logback.xml"));
    arguments.addAll(List.of("-cp", classPath));
    arguments.addAll(List.of(mainArguments));
    return new ChildProcess(directory.resolve(name + ".log"), arguments);
  }

  private String prepareBroker() throws Exception {
    String logDirectory = directory.resolve("kafka").toString();
    new Formatter()
        .setNodeId(1)
        .setClusterId(Uuid.randomUuid().toString())
        .setControllerListenerName("CONTROLLER")
        .setReleaseVersion(MetadataVersion.LATEST_PRODUCTION)
        .setDirectories(List.of(logDirectory))
        .setMetadataLogDirectory(logDirectory)
        .run();
    var settings = new HashMap<String, String>();
    settings.put("process.roles", "broker,controller");
    settings.put("node.id", "1");
    settings.put("log.dirs", logDirectory);
    settings.put(
        "listeners", "PLAINTEXT://" + brokerAddress + ",CONTROLLER://" + controllerAddress);
    settings.put("controller.listener.names", "CONTROLLER");
    settings.put("controller.quorum.voters", "1@" + controllerAddress);
    settings.put("offsets.topic.replication.factor", "1");
    settings.put("offsets.topic.num.partitions", "1");
    settings.put("log.cleaner.dedupe.buffer.size", "2097152");
    // These shorten the recovery from a kill.
    settings.put("group.initial.rebalance.delay.ms", "0");
    settings.put("group.min.session.timeout.ms", "1000");
    settings.put("broker.heartbeat.interval.ms", "500");
    settings.put("broker.session.timeout.ms", "4000");
    return writeSettings("broker", settings);
  }

  private String writeWorkerSettings() throws IOException {
    var settings = new HashMap<String, String>();
    settings.put("bootstrap.servers", brokerAddress);
    settings.put("listeners", "http://" + workerAddress);
    settings.put("plugin.path", PLUGIN_PATH.toString());
    settings.put("plugin.discovery", "service_load");
    settings.put("key.converter", "org.apache.kafka.connect.storage.StringConverter");
    settings.put("value.converter", "org.apache.kafka.connect.converters.ByteArrayConverter");
    settings.put("offset.storage.file.filename", directory.resolve("offsets").toString());
    settings.put("offset.flush.interval.ms", "200");
    settings.put("consumer.session.timeout.ms", "4000");
    settings.put("consumer.heartbeat.interval.ms", "500");
    return writeSettings("worker", settings);
  }

  private String writeSinkSettings(Map<String, String> additions) throws IOException {
    var settings = new HashMap<String, String>();
    settings.put("name", CONNECTOR);
    settings.put("connector.class", "dev.weir.kafka.WeirSinkConnector");
    settings.put("topics", TOPIC);
    settings.put("weir.seeds", seeds);
    settings.put("weir.key", "vehicle:{${key}}:report:${sequence|13}");
    settings.put("weir.latest.key", "vehicle:{${key}}:status");
    settings.put("weir.ttl.seconds", "21600");
    settings.putAll(additions);
    return writeSettings("sink", settings);
  }

  private String writeSettings(String name, Map<String, String> settings) throws IOException {
    var properties = new Properties();
    properties.putAll(settings);
    Path file = directory.resolve(name + ".properties");
    try (Writer output = Files.newBufferedWriter(file)) {
      properties.store(output, null);
    }
    return file.toString();
  }

  Map<String, Object> getClientSettings() {
    return new HashMap<>(Map.of("bootstrap.servers", brokerAddress));
  }

  WeirClientBuilder createClientBuilder() {
    return WeirClient.builder().seeds(seeds).warmUp(false).timeout(Duration.ofSeconds(10));
  }

  KafkaProducer<String, byte[]> createProducer() {
    Map<String, Object> settings = getClientSettings();
    settings.put("partitioner.class", SlotPartitioner.class.getName());
    settings.put("compression.type", "lz4");
    settings.put("batch.size", 256 << 10);
    return new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer());
  }

  void createTopic() throws Exception {
    var topic = new NewTopic(TOPIC, PARTITION_COUNT, (short) 1);
    waitUntil("the broker runs", () -> !admin.describeCluster().nodes().get().isEmpty());
    admin.createTopics(List.of(topic)).all().get();
  }

  /** Returns the sink's committed offset of each partition. */
  long[] readCommittedOffsets() throws ExecutionException, InterruptedException {
    var offsets = new long[PARTITION_COUNT];
    admin
        .listConsumerGroupOffsets("connect-" + CONNECTOR)
        .partitionsToOffsetAndMetadata()
        .get()
        .forEach((partition, next) -> offsets[partition.partition()] = next.offset());
    return offsets;
  }

  void restartTasks() throws IOException, InterruptedException {
    var uri =
        URI.create(
            "http://%s/connectors/%s/restart?includeTasks=true"
                .formatted(workerAddress, CONNECTOR));
    HttpResponse<String> response =
        HttpClient.newHttpClient()
            .send(
                HttpRequest.newBuilder(uri).POST(HttpRequest.BodyPublishers.noBody()).build(),
                HttpResponse.BodyHandlers.ofString());
    if (response.statusCode() != 202) {
      fail("the restart got " + response + ": " + response.body());
    }
  }

  /** An exception counts as false, since a process may be starting. */
  void waitUntil(String description, Callable<Boolean> condition)
      throws IOException, InterruptedException {
    Exception lastFailure = null;
    for (long startNanos = System.nanoTime();
        System.nanoTime() - startNanos < WAIT_TIMEOUT.toNanos();
        Thread.sleep(100)) {
      try {
        if (condition.call()) {
          return;
        }
      } catch (Exception e) {
        lastFailure = e;
      }
    }
    fail(
        "timed out until %s%n%s%n%s%n%s"
            .formatted(
                description,
                worker.readLogTail(),
                broker.readLogTail(),
                nodes.get(0).readLogTail()),
        lastFailure);
  }

  @Override
  public void close() throws IOException {
    admin.close(Duration.ZERO);
    worker.kill();
    broker.kill();
    nodes.forEach(ChildProcess::kill);
    portReservation.close();
  }
}
