package dev.weir.kafka.tests;

import dev.weir.bench.payload.JsonPayload;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/**
 * Fills a topic with JSON reports, and prints the worker's CPU time per report while one task
 * stores them. The arguments are a new directory, the report count and sink settings.
 */
final class SinkBenchmark {
  private static final int VEHICLE_COUNT = 200_000;
  private static final int INTERVAL_COUNT = 6;

  private SinkBenchmark() {}

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createDirectory(Path.of(arguments[0]));
    int reportCount = Integer.parseInt(arguments[1]);
    var settings = new HashMap<String, String>();
    for (String setting : List.of(arguments).subList(2, arguments.length)) {
      settings.put(setting.split("=", 2)[0], setting.split("=", 2)[1]);
    }
    List<String> jvmOptions =
        List.of(
            "-Xms1g",
            "-Xmx1g",
            "-XX:MaxDirectMemorySize=2g",
            "-XX:+UseG1GC",
            "-XX:ActiveProcessorCount=2");
    try (var pipeline = new Pipeline(directory, jvmOptions, List.of(), settings)) {
      pipeline.broker.start();
      for (ChildProcess node : pipeline.nodes) {
        node.start();
      }
      pipeline.createTopic();
      fillTopic(pipeline, reportCount);
      pipeline.worker.start();
      printIntervals(pipeline, reportCount);
    }
  }

  private static void fillTopic(Pipeline pipeline, int reportCount) {
    var payload = new JsonPayload(System.nanoTime(), VEHICLE_COUNT);
    var random = new SplittableRandom();
    long startMs = System.currentTimeMillis();
    try (KafkaProducer<String, byte[]> producer = pipeline.createProducer()) {
      for (int index = 0; index < reportCount; index++) {
        int vehicleId = random.nextInt(VEHICLE_COUNT);
        byte[] value = payload.createValue(vehicleId, vehicleId, index);
        producer.send(
            new ProducerRecord<>(Pipeline.TOPIC, null, startMs + index, "" + vehicleId, value));
      }
    }
  }

  private static void printIntervals(Pipeline pipeline, int reportCount) throws Exception {
    long previousCount = 0;
    long previousNanos = System.nanoTime();
    long previousCpuNanos = 0;
    for (int interval = 1; interval <= INTERVAL_COUNT; interval++) {
      long endCount = (long) reportCount * interval / INTERVAL_COUNT;
      pipeline.waitUntil(
          endCount + " reports are committed", () -> countCommitted(pipeline) >= endCount);
      long count = countCommitted(pipeline);
      long nowNanos = System.nanoTime();
      long cpuNanos = pipeline.worker.getCpuTime().toNanos();
      System.out.printf(
          "%,d reports: %,.0f reports/s, %.1f µs of the worker's CPU time each%n",
          count,
          (count - previousCount) * 1e9 / (nowNanos - previousNanos),
          (cpuNanos - previousCpuNanos) / 1e3 / (count - previousCount));
      previousCount = count;
      previousNanos = nowNanos;
      previousCpuNanos = cpuNanos;
    }
  }

  private static long countCommitted(Pipeline pipeline) throws Exception {
    return Arrays.stream(pipeline.readCommittedOffsets()).sum();
  }
}
