package dev.weir.bench;

import dev.weir.bench.findings.Violations;
import dev.weir.bench.history.History;
import dev.weir.bench.history.KeyKind;
import dev.weir.bench.history.WriteLog;
import dev.weir.bench.store.DataOperations;
import dev.weir.bench.store.DataOperations.ReadResult;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;
import org.jspecify.annotations.Nullable;

/** Generates one worker's fleet traffic and checks each reply. Owned by the worker's thread. */
final class LoadGenerator {
  /** The error code of a request that was not sent because the generator fell behind. */
  static final String GENERATOR_LAG = "GENERATOR_LAG";

  /** The error code of a request that was not sent because too many were in flight. */
  static final String IN_FLIGHT_LIMIT = "IN_FLIGHT_LIMIT";

  private static final long MAX_LAG_NANOS = 2_000_000_000;
  private static final int MAX_IN_FLIGHT_BYTES = 256 << 20;
  private static final int REQUEST_OVERHEAD_BYTES = 256;
  private static final int MAX_SENDS_PER_POLL = 2048;
  private static final long MAX_RESEND_DELAY_NANOS = 200_000_000;
  private static final int SHARED_KEY_COUNT = 256;
  private static final List<String> SHARED_KEY_WRITERS = List.of("cab", "trailer", "dispatcher");

  /**
   * During a convergence check, one vehicle in this many stops overwriting its key; otherwise new
   * writes would make every replica of a latest key look repaired. Coprime with the stratum count.
   */
  private static final int IDLE_VEHICLE_PERIOD = 7;

  private final BenchConfig config;
  private final History history;
  private final DataOperations store;
  private final RequestRecorder recorder;
  private final RequestTracker requests;
  private final SplittableRandom random;
  private final DiscreteSampler zipfSampler;
  private final long startNanos;
  private final Schedule writeSchedule;
  private final Schedule singleReadSchedule;
  private final Schedule batchReadSchedule;
  private final int concurrency;
  private final int maxInFlightCount;

  /** Pairs of due time and write index: duplicates, and reports that a later one overtook. */
  private final LongArrayFIFOQueue delayedReports = new LongArrayFIFOQueue();

  private final CompletableFuture<Void> drained = new CompletableFuture<>();
  private int dispatcherRequestCount;
  private int lastSharedVehicleIndex;
  private boolean checkingConvergence;
  private boolean stopped;
  private long stopNanos;

  LoadGenerator(
      BenchConfig config,
      Worker worker,
      DataOperations store,
      int workerIndex,
      RequestRecorder recorder,
      long startNanos) {
    this.config = config;
    this.recorder = recorder;
    this.startNanos = startNanos;
    history = worker.history;
    this.store = store;
    requests = new RequestTracker(worker);
    random = new SplittableRandom((config.seed << 24) + (config.generatorIndex << 8) + workerIndex);
    zipfSampler =
        RejectionInversionZipfSampler.of(
            random::nextLong, history.keySpace.getVehicleCount(), config.zipfExponent);
    double share = config.getWorkerShare();
    double singleReadRate = config.readRate * config.singleReadShare;
    writeSchedule = new Schedule(startNanos, config.isClosedLoop() ? 0 : config.writeRate * share);
    singleReadSchedule = new Schedule(startNanos, singleReadRate * share);
    batchReadSchedule =
        new Schedule(startNanos, (config.readRate - singleReadRate) * share / config.readBatchSize);
    concurrency = (int) Math.ceil(config.concurrency * share);
    maxInFlightCount =
        concurrency + MAX_IN_FLIGHT_BYTES / (config.valueSize + REQUEST_OVERHEAD_BYTES);
  }

  void setWriteRate(long fromNanos, double totalWriteRate) {
    while (writeSchedule.isDue(fromNanos - 1)) {
      sendWrite(writeSchedule.takeNextNanos(), System.nanoTime());
    }
    writeSchedule.restartAt(fromNanos, totalWriteRate * config.getWorkerShare());
  }

  /** While set, no coordinated read is sent, and shared keys are not written. */
  void setCheckingConvergence(boolean value) {
    checkingConvergence = value;
  }

  /** Ends the schedules. The future completes when every request has its result. */
  CompletableFuture<Void> stop(long endNanos) {
    stopped = true;
    stopNanos = endNanos;
    return drained;
  }

  /** Sends what is due, and returns whether more is due already. */
  boolean poll(long nowNanos) {
    requests.expireRequests(nowNanos);
    long dueNanos = stopped ? stopNanos : nowNanos;
    for (int count = 0; count < MAX_SENDS_PER_POLL; count++) {
      if (singleReadSchedule.isDue(dueNanos)) {
        sendDispatcherRead(singleReadSchedule.takeNextNanos(), nowNanos, false);
      } else if (batchReadSchedule.isDue(dueNanos)) {
        sendDispatcherRead(batchReadSchedule.takeNextNanos(), nowNanos, true);
      } else if (writeSchedule.isDue(dueNanos)) {
        sendWrite(writeSchedule.takeNextNanos(), nowNanos);
      } else if (!stopped
          && nowNanos - startNanos >= 0
          && requests.getInFlightCount() - dispatcherRequestCount < concurrency) {
        sendWrite(System.nanoTime(), nowNanos);
      } else {
        if (stopped && requests.getInFlightCount() == 0) {
          drained.complete(null);
        }
        return false;
      }
    }
    return true;
  }

  private @Nullable String findRefusal(long scheduledNanos, long nowNanos) {
    if (nowNanos - scheduledNanos > MAX_LAG_NANOS) {
      return GENERATOR_LAG;
    }
    return requests.getInFlightCount() >= maxInFlightCount ? IN_FLIGHT_LIMIT : null;
  }

  private void sendWrite(long scheduledNanos, long nowNanos) {
    String refusal = findRefusal(scheduledNanos, nowNanos);
    if (refusal != null) {
      int slot = history.keySpace.getSlot(pickWritingVehicle());
      recorder.recordWrite(slot, refusal, scheduledNanos, nowNanos, nowNanos);
      return;
    }
    long nowMs = System.currentTimeMillis();
    if (!delayedReports.isEmpty() && delayedReports.firstLong() - nowNanos <= 0) {
      delayedReports.dequeueLong();
      submitWrite(history.sendReport(delayedReports.dequeueLong(), nowMs), scheduledNanos);
      return;
    }
    if (!checkingConvergence && drawChance(config.sharedShare)) {
      sendSharedWrite(scheduledNanos);
      return;
    }
    int vehicleIndex = pickWritingVehicle();
    KeyKind kind = drawChance(config.workload.historyShare) ? KeyKind.HISTORY : KeyKind.LATEST;
    if (kind == KeyKind.LATEST || config.workload == BenchConfig.Workload.REPORTS) {
      if (checkingConvergence && vehicleIndex % IDLE_VEHICLE_PERIOD == IDLE_VEHICLE_PERIOD - 1) {
        vehicleIndex--;
      }
      if (drawChance(config.reorderShare)) {
        delayReport(history.appendReport(kind, vehicleIndex, nowMs), nowNanos);
      }
    }
    long writeIndex = history.appendReport(kind, vehicleIndex, nowMs);
    if (drawChance(config.duplicateShare)) {
      delayReport(writeIndex, nowNanos);
    }
    submitWrite(history.sendReport(writeIndex, nowMs), scheduledNanos);
  }

  private void delayReport(long writeIndex, long nowNanos) {
    delayedReports.enqueue(nowNanos + random.nextLong(MAX_RESEND_DELAY_NANOS));
    delayedReports.enqueue(writeIndex);
  }

  /** Every second write repeats the previous key, so that writes to one key overlap in time. */
  private void sendSharedWrite(long scheduledNanos) {
    if (random.nextBoolean()) {
      lastSharedVehicleIndex =
          random.nextInt(Math.min(SHARED_KEY_COUNT, history.keySpace.getVehicleCount()));
    }
    int vehicleIndex = lastSharedVehicleIndex;
    if (drawChance(0.6)) {
      submitSharedWrite(vehicleIndex, null, scheduledNanos);
      return;
    }
    History.Read read =
        history.beginRead(KeyKind.SHARED, vehicleIndex, -1, System.currentTimeMillis());
    submitRead(
        List.of(read),
        false,
        scheduledNanos,
        result ->
            submitSharedWrite(vehicleIndex, result.isOk() ? result : null, System.nanoTime()));
  }

  private void submitSharedWrite(
      int vehicleIndex, @Nullable ReadResult basis, long scheduledNanos) {
    String writer =
        basis == null || basis.siblings().isEmpty() || drawChance(0.25)
            ? SHARED_KEY_WRITERS.get(random.nextInt(SHARED_KEY_WRITERS.size()))
            : null;
    boolean delete = drawChance(0.15);
    submitWrite(
        history.sendSharedWrite(vehicleIndex, writer, basis, delete, System.currentTimeMillis()),
        scheduledNanos);
  }

  private void submitWrite(DataOperations.Write write, long scheduledNanos) {
    long writeIndex = write.sequence();
    store.write(
        write,
        requests.add(
            requests.new Request<String>() {
              @Override
              void handleReply(String code) {
                history.recordWriteReply(writeIndex, code, System.currentTimeMillis());
                int slot = history.keySpace.getSlot(history.log.getVehicleIndex(writeIndex));
                recorder.recordWrite(slot, code, scheduledNanos, sendNanos, replyNanos);
              }

              @Override
              void handleMissingReply() {
                handleReply(RequestTracker.NO_REPLY);
              }
            }));
  }

  private void sendDispatcherRead(long scheduledNanos, long nowNanos, boolean batch) {
    if (checkingConvergence) {
      return;
    }
    int keyCount = batch ? config.readBatchSize : 1;
    String refusal = findRefusal(scheduledNanos, nowNanos);
    if (refusal != null) {
      for (int index = 0; index < keyCount; index++) {
        int slot = history.keySpace.getSlot(pickZipfVehicle());
        recorder.recordRead(slot, refusal, scheduledNanos, nowNanos, nowNanos);
      }
      return;
    }
    List<History.Read> reads = new ArrayList<>(keyCount);
    long nowMs = System.currentTimeMillis();
    for (int index = 0; index < keyCount; index++) {
      reads.add(beginDispatcherRead(nowMs));
    }
    dispatcherRequestCount++;
    submitRead(reads, batch, scheduledNanos, unused -> dispatcherRequestCount--);
  }

  /** History reads favour recent reports: the age in writes is log-uniform. */
  private History.Read beginDispatcherRead(long nowMs) {
    WriteLog log = history.log;
    if (log.getSize() > 0) {
      long writeIndex =
          log.getSize() - (long) Math.pow((double) log.getSize(), random.nextDouble());
      if (log.getKind(writeIndex) == KeyKind.HISTORY) {
        return history.beginRead(
            KeyKind.HISTORY, log.getVehicleIndex(writeIndex), writeIndex, nowMs);
      }
    }
    return history.beginRead(KeyKind.LATEST, pickZipfVehicle(), -1, nowMs);
  }

  /** Calls {@code onChecked} once, with the result for the first key. */
  private void submitRead(
      List<History.Read> reads,
      boolean batch,
      long scheduledNanos,
      Consumer<ReadResult> onChecked) {
    var request =
        requests.add(
            requests.new Request<List<ReadResult>>() {
              @Override
              void handleReply(List<ReadResult> results) {
                long nowMs = System.currentTimeMillis();
                for (int index = 0; index < reads.size(); index++) {
                  History.Read read = reads.get(index);
                  ReadResult result = results.get(index);
                  if (result.isOk()) {
                    history.checkQuorumRead(
                        read, result.siblings(), Violations.Type.STALE_READ, nowMs);
                  }
                  history.endRead(read);
                  int slot = history.keySpace.getSlot(read.vehicleIndex());
                  recorder.recordRead(slot, result.code(), scheduledNanos, sendNanos, replyNanos);
                }
                onChecked.accept(results.get(0));
              }

              @Override
              void handleMissingReply() {
                handleReply(
                    Collections.nCopies(reads.size(), ReadResult.ofError(RequestTracker.NO_REPLY)));
              }
            });
    if (batch) {
      store.getAll(reads.stream().map(History.Read::key).toList()).thenAccept(request);
    } else {
      store.get(reads.get(0).key()).thenAccept(result -> request.accept(List.of(result)));
    }
  }

  private int pickWritingVehicle() {
    return config.distribution == BenchConfig.Distribution.ZIPF
        ? pickZipfVehicle()
        : random.nextInt(history.keySpace.getVehicleCount());
  }

  private int pickZipfVehicle() {
    return zipfSampler.sample() - 1;
  }

  private boolean drawChance(double probability) {
    return random.nextDouble() < probability;
  }
}
