package dev.weir.server.resp;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Endless pipelines write to a FIFO server, whose replies take a fixed further delay. */
class WriteWindowsTest {
  private static final long MAX_LATENCY_NANOS = MILLISECONDS.toNanos(30);

  private record Write(Pipeline pipeline, long startNanos, long endNanos) {}

  private final ArrayDeque<Write> writes = new ArrayDeque<>();
  private int admissionLimit = 8192;
  private final WriteWindows windows = new WriteWindows(() -> admissionLimit, 32 << 20, 0);
  private int requestBytes = 100;
  private long serviceNanos = MICROSECONDS.toNanos(10);
  private long delayNanos = MILLISECONDS.toNanos(3);
  private long nowNanos;
  private long idleNanos;
  private long maxLatencyNanos;
  private int maxRunningCount;

  private final class Pipeline {
    final WriteWindows.Window window = windows.createWindow();
    int successCount;

    void fillWindow() {
      while (window.hasCapacity()) {
        idleNanos = Math.max(idleNanos, nowNanos) + serviceNanos;
        writes.add(new Write(this, nowNanos, idleNanos + delayNanos));
        window.startWrite(requestBytes, nowNanos);
      }
    }
  }

  private List<Pipeline> startPipelines(int count) {
    List<Pipeline> pipelines = Stream.generate(Pipeline::new).limit(count).toList();
    pipelines.forEach(Pipeline::fillWindow);
    return pipelines;
  }

  /** Returns the number of writes that succeeded. */
  private int runForOneSecond(List<Pipeline> pipelines) {
    maxLatencyNanos = 0;
    pipelines.forEach(pipeline -> pipeline.successCount = 0);
    for (long endNanos = nowNanos + SECONDS.toNanos(1); nowNanos < endNanos; ) {
      maxRunningCount = Math.max(maxRunningCount, writes.size());
      Write write = writes.remove();
      nowNanos = write.endNanos;
      maxLatencyNanos = Math.max(maxLatencyNanos, nowNanos - write.startNanos);
      write.pipeline.successCount++;
      write.pipeline.window.recordSuccess(requestBytes, write.startNanos, nowNanos);
      write.pipeline.fillWindow();
    }
    return pipelines.stream().mapToInt(pipeline -> pipeline.successCount).sum();
  }

  @ParameterizedTest
  @CsvSource({"1, 10", "6, 10", "1, 100", "6, 100", "50, 100"})
  void floodKeepsTheQueueShortAndTheServerBusy(int pipelineCount, int serviceMicros) {
    serviceNanos = MICROSECONDS.toNanos(serviceMicros);
    List<Pipeline> pipelines = startPipelines(pipelineCount);
    runForOneSecond(pipelines);

    assertThat(runForOneSecond(pipelines)).isGreaterThan(980_000 / serviceMicros);
    assertThat(maxLatencyNanos).isLessThan(MAX_LATENCY_NANOS);
  }

  @Test
  void windowShrinksWhenItsWritesBecomeCostly() {
    List<Pipeline> pipelines = startPipelines(1);
    runForOneSecond(pipelines);
    serviceNanos *= 10;
    runForOneSecond(pipelines);

    runForOneSecond(pipelines);
    assertThat(maxLatencyNanos).isLessThan(MAX_LATENCY_NANOS);
  }

  @Test
  void gatewayThatUsesLittleOfItsWindowKeepsItThroughLateReplies() {
    var gateway = new Pipeline();
    for (int index = 0; index < 20_000; index++) {
      gateway.window.startWrite(1, 0);
      if (index < 10_000) {
        gateway.window.recordSuccess(1, 0, delayNanos);
      } else {
        gateway.window.recordFailure(1, SECONDS.toNanos(1));
      }
    }

    gateway.fillWindow();
    assertThat(writes).hasSizeGreaterThan(1024);
  }

  @Test
  void latencyThatThePipelineDoesNotCauseLeavesItAFullWindow() {
    List<Pipeline> pipelines = startPipelines(1);
    runForOneSecond(pipelines);
    delayNanos = MILLISECONDS.toNanos(80);
    runForOneSecond(pipelines);
    runForOneSecond(pipelines);

    assertThat(runForOneSecond(pipelines)).isGreaterThan(1024 * 1000 / 80);
  }

  @ParameterizedTest
  @CsvSource({"256, 100, 255", "8192, 1048576, 31"})
  void pipelinesLeaveAdmissionForOtherClients(int limit, int requestBytes, int maxCount) {
    admissionLimit = limit;
    this.requestBytes = requestBytes;

    runForOneSecond(startPipelines(6));

    assertThat(maxRunningCount).isBetween(maxCount / 2, maxCount);
  }

  @Test
  void largeWriteCountsOnceTowardsTheLimitOfRequests() {
    admissionLimit = 256;
    windows.createWindow().startWrite(1 << 20, 0);
    WriteWindows.Window window = windows.createWindow();

    window.startWrite(100, 0);

    assertThat(window.isOverflowing()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"100, 7681", "8191, 3841", "1048576, 31"})
  void oneConnectionOverflowsBeforeEitherAdmissionLimit(int writeBytes, int expectedCount) {
    WriteWindows.Window window = windows.createWindow();
    int count = 0;

    for (; !window.isOverflowing(); count++) {
      window.startWrite(writeBytes, 0);
    }

    assertThat(count).isEqualTo(expectedCount);
  }
}
