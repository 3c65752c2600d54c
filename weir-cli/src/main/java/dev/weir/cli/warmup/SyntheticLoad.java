package dev.weir.cli.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.client.WeirClient;
import dev.weir.client.WeirClientBuilder;
import dev.weir.client.WriteOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** Overwrites, expiring new keys, siblings and reads, direct and coordinated. Not thread-safe. */
final class SyntheticLoad implements AutoCloseable {
  // One batch at a time, and a pause after it, leave one of two cores to the compilers.
  private static final int WRITES_PER_BATCH = 96;
  private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final long TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);
  private static final int WRITER_COUNT = 1_009;
  private static final Duration TTL = Duration.ofHours(1);
  private static final byte[] SHARED_KEY = "shared".getBytes(UTF_8);
  private static final byte[] VALUE = "{\"speed\":88.5,\"fuel\":0.42}".repeat(40).getBytes(UTF_8);

  private final WeirClient directClient;
  private final WeirClient coordinatedClient;
  private final Runnable cancellationCheck;
  private final long startNanos = System.nanoTime();
  private long acknowledgedCount;
  private long sequence;

  /** An exception from {@code cancellationCheck} ends {@link #sendRequests}. */
  SyntheticLoad(WeirClientBuilder builder, Runnable cancellationCheck) {
    this.cancellationCheck = cancellationCheck;
    directClient = builder.build();
    try {
      coordinatedClient = builder.directRequests(false).build();
    } catch (RuntimeException e) {
      directClient.close();
      throw e;
    }
  }

  void sendRequests(int writeCount) {
    directClient.getNodeAddresses().forEach(node -> waitForResult(directClient.getInfo(node)));
    for (int batchIndex = 0; batchIndex * WRITES_PER_BATCH < writeCount; batchIndex++) {
      if (System.nanoTime() - startNanos > TIMEOUT_NANOS) {
        throw new CancellationException("the synthetic load timed out at sequence=" + sequence);
      }
      cancellationCheck.run();
      // These take several round trips, for which the batch does not wait.
      var unused = sendSharedWrite(batchIndex);
      List<CompletableFuture<?>> writes = new ArrayList<>();
      for (int index = 0; index < WRITES_PER_BATCH; index++) {
        writes.add(sendNextWrite());
      }
      acknowledgedCount += writes.stream().filter(SyntheticLoad::waitForResult).count();
      LockSupport.parkNanos(PAUSE_NANOS);
    }
  }

  long getAcknowledgedCount() {
    return acknowledgedCount;
  }

  /** Returns whether {@code request} succeeded. */
  private static boolean waitForResult(CompletableFuture<?> request) {
    return request.handle((result, error) -> error == null).join();
  }

  /** The moduli are coprime, so every combination occurs. */
  private CompletableFuture<?> sendNextWrite() {
    sequence++;
    WeirClient client = sequence % 5 == 0 ? coordinatedClient : directClient;
    if (sequence % 7 == 0) {
      var unused = client.get(createKey(Math.max(0, sequence - 3L * WRITES_PER_BATCH)));
    }
    boolean isOutdated = sequence % 31 == 0;
    WriteOptions options = WriteOptions.ofWriter(getWriter(sequence), isOutdated ? 0 : sequence);
    return client.put(
        createKey(sequence), VALUE, hasNewKey(sequence) ? options.withTtl(TTL) : options);
  }

  private CompletableFuture<?> sendSharedWrite(int batchIndex) {
    WriteOptions options = WriteOptions.ofWriter("writer-" + batchIndex % 3, sequence);
    return switch (batchIndex % 4) {
      case 0 -> directClient.delete(SHARED_KEY, options);
      case 1 ->
          directClient
              .get(SHARED_KEY)
              .thenCompose(
                  read ->
                      directClient.put(SHARED_KEY, VALUE, WriteOptions.ofContext(read.context())));
      default -> directClient.put(SHARED_KEY, VALUE, options);
    };
  }

  private static boolean hasNewKey(long writeSequence) {
    return writeSequence % 2 == 0;
  }

  /** One writer is busy enough for its writes to overlap. */
  private static String getWriter(long writeSequence) {
    return "vehicle-" + (writeSequence % 9 == 0 ? 0 : writeSequence % WRITER_COUNT);
  }

  private static byte[] createKey(long writeSequence) {
    long suffix = hasNewKey(writeSequence) ? writeSequence : 0;
    return ("{" + getWriter(writeSequence) + "}:" + suffix).getBytes(UTF_8);
  }

  @Override
  public void close() {
    directClient.close();
    coordinatedClient.close();
  }
}
