package dev.weir.cli.warmup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.client.WeirClient;
import dev.weir.client.WeirClientBuilder;
import dev.weir.client.WriteOptions;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;

/** Overwrites, expiring new keys and reads, both direct and coordinated. Not thread-safe. */
final class SyntheticLoad implements AutoCloseable {
  // 4,000 writes/s leave one of two cores to the compilers.
  private static final int WRITES_PER_BATCH = 8;
  private static final long BATCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  private static final int WRITES_PER_CHECK = 128;
  private static final int MAX_IN_FLIGHT_COUNT = 256;
  private static final long TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(2);
  private static final int WRITER_COUNT = 1_009;
  private static final Duration TTL = Duration.ofHours(1);
  private static final byte[] VALUE = "{\"speed\":88.5,\"fuel\":0.42}".repeat(10).getBytes(UTF_8);

  private final WeirClient directClient;
  private final WeirClient coordinatedClient;
  private final Runnable cancellationCheck;
  private final Semaphore window = new Semaphore(MAX_IN_FLIGHT_COUNT);
  private final LongAdder acknowledgedCount = new LongAdder();
  private final long startNanos = System.nanoTime();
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
    for (int index = 0; index < writeCount; index++) {
      if (System.nanoTime() - startNanos > TIMEOUT_NANOS) {
        throw new CancellationException("the synthetic load timed out at sequence=" + sequence);
      }
      if (index % WRITES_PER_CHECK == 0) {
        cancellationCheck.run();
      }
      if (index % WRITES_PER_BATCH == 0) {
        LockSupport.parkNanos(BATCH_INTERVAL_NANOS);
      }
      sendNextRequest();
    }
  }

  long getAcknowledgedCount() {
    return acknowledgedCount.sum();
  }

  /** The moduli are coprime, so every combination occurs. */
  private void sendNextRequest() {
    sequence++;
    WeirClient client = sequence % 3 == 0 ? coordinatedClient : directClient;
    boolean isNewKey = sequence % 2 == 0;
    boolean isOutdated = sequence % 101 == 0;
    String writer = "vehicle-" + sequence % WRITER_COUNT;
    byte[] key = ("{" + writer + "}:" + (isNewKey ? sequence : 0)).getBytes(UTF_8);
    WriteOptions options = WriteOptions.ofWriter(writer, isOutdated ? 0 : sequence);
    boolean isRead = sequence % 5 == 0;
    window.acquireUninterruptibly();
    var unused =
        client
            .put(key, VALUE, isNewKey ? options.withTtl(TTL) : options)
            .handle(
                (outcome, error) -> {
                  window.release();
                  acknowledgedCount.add(error == null ? 1 : 0);
                  return isRead ? client.get(key) : null;
                });
  }

  @Override
  public void close() {
    directClient.close();
    coordinatedClient.close();
  }
}
