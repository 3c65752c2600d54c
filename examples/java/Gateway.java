import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.client.WeirClient;
import dev.weir.client.WeirException;
import dev.weir.client.WriteOptions;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Stores simulated vehicle reports: the latest state, and a day of history. */
public final class Gateway {
  private static final Duration HISTORY_TTL = Duration.ofDays(1);
  private static final int MAX_ATTEMPT_COUNT = 8;
  private static final int MAX_PENDING_REPORT_COUNT = 500;

  public static void main(String[] arguments) throws InterruptedException {
    if (arguments.length != 2) {
      System.err.println("usage: Gateway HOST:PORT VEHICLE_COUNT");
      System.exit(2);
    }
    int vehicleCount = Integer.parseInt(arguments[1]);
    var permits = new Semaphore(MAX_PENDING_REPORT_COUNT);
    var failureCount = new AtomicInteger();
    try (WeirClient client =
        WeirClient.builder().seeds(arguments[0]).password(System.getenv("WEIR_PASSWORD")).build()) {
      for (int vehicleId = 0; vehicleId < vehicleCount; vehicleId++) {
        permits.acquire();
        String report = "speed=" + ThreadLocalRandom.current().nextInt(90);
        storeReport(client, vehicleId, System.currentTimeMillis(), report.getBytes(UTF_8))
            .whenComplete(
                (unused, failure) -> {
                  if (failure != null) {
                    failureCount.incrementAndGet();
                    System.err.println(failure.getMessage());
                  }
                  permits.release();
                });
      }
      permits.acquire(MAX_PENDING_REPORT_COUNT);
    }
    System.out.println("stored the reports of " + (vehicleCount - failureCount.get()) + " vehicles");
    System.exit(failureCount.get() == 0 ? 0 : 1);
  }

  static CompletableFuture<Void> storeReport(
      WeirClient client, int vehicleId, long reportTimeMs, byte[] report) {
    // The vehicle is the writer and the report time its sequence. A newer report replaces an
    // older one in any order of arrival, with no read, and a retry changes nothing.
    WriteOptions identity = WriteOptions.ofWriter("vehicle-" + vehicleId, reportTimeMs);
    // The hash tag keeps a vehicle's keys on the same nodes.
    String prefix = "vehicle:{" + vehicleId + "}";
    String historyKey = prefix + ":history:" + reportTimeMs;
    return CompletableFuture.allOf(
        putWithRetries(client, prefix + ":status", report, identity, 1),
        putWithRetries(client, historyKey, report, identity.withTtl(HISTORY_TTL), 1));
  }

  static CompletableFuture<Void> putWithRetries(
      WeirClient client, String key, byte[] value, WriteOptions options, int attempt) {
    return client
        .put(key.getBytes(UTF_8), value, options)
        .thenAccept(outcome -> {})
        .exceptionallyCompose(
            failure -> {
              Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
              if (!(cause instanceof WeirException error) || attempt == MAX_ATTEMPT_COUNT) {
                return CompletableFuture.failedFuture(cause);
              }
              return switch (error.getCode()) {
                case SUPERSEDED -> CompletableFuture.completedFuture(null); // A newer one is stored.
                case OVERLOADED, UNAVAILABLE ->
                    startBackoff(attempt)
                        .thenCompose(
                            unused -> putWithRetries(client, key, value, options, attempt + 1));
                default -> CompletableFuture.failedFuture(cause);
              };
            });
  }

  static CompletableFuture<Void> startBackoff(int attempt) {
    long delayMs = ThreadLocalRandom.current().nextLong(50L << attempt);
    return new CompletableFuture<Void>().completeOnTimeout(null, delayMs, TimeUnit.MILLISECONDS);
  }
}
