import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.client.WeirClient;
import dev.weir.client.WeirException;
import dev.weir.client.WriteOptions;
import dev.weir.protocol.ErrorCode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Stores one simulated report for each vehicle, or a change of one vehicle's status. */
public final class Gateway {
  /** What the disks of the sizing guide in docs/deployment.md hold. */
  private static final Duration REPORT_TTL = Duration.ofHours(6);

  private static final int MAX_ATTEMPT_COUNT = 8;
  private static final int MAX_PENDING_REPORT_COUNT = 500;

  public static void main(String[] arguments) throws InterruptedException {
    boolean storesReports = arguments.length == 3 && arguments[1].equals("reports");
    if (!storesReports && !(arguments.length == 6 && arguments[1].equals("status"))) {
      System.err.println("usage: Gateway HOST:PORT reports VEHICLE_COUNT");
      System.err.println("       Gateway HOST:PORT status VEHICLE_ID EPOCH SEQUENCE TEXT");
      System.exit(2);
    }
    String trustFile = System.getenv().getOrDefault("WEIR_TRUST_FILE", "");
    boolean isStored = false;
    try (WeirClient client =
        WeirClient.builder()
            .seeds(arguments[0])
            .password(System.getenv("WEIR_PASSWORD"))
            .trustFile(trustFile.isEmpty() ? null : Path.of(trustFile))
            .build()) {
      if (storesReports) {
        isStored = storeReports(client, Integer.parseInt(arguments[2]));
      } else {
        long epoch = Long.parseLong(arguments[3]);
        long sequence = Long.parseLong(arguments[4]);
        isStored = storeStatus(client, Integer.parseInt(arguments[2]), epoch, sequence, arguments[5]);
      }
    } catch (WeirException | IllegalArgumentException failure) {
      System.err.println("Gateway: " + failure.getMessage());
    }
    System.exit(isStored ? 0 : 1);
  }

  static boolean storeReports(WeirClient client, int vehicleCount) throws InterruptedException {
    var permits = new Semaphore(MAX_PENDING_REPORT_COUNT);
    var storedCount = new AtomicInteger();
    for (int vehicleId = 0; vehicleId < vehicleCount; vehicleId++) {
      permits.acquire();
      String report = "speed=" + ThreadLocalRandom.current().nextInt(90);
      storeReport(client, vehicleId, System.currentTimeMillis(), report)
          .whenComplete(
              (unused, failure) -> {
                if (failure == null) {
                  storedCount.incrementAndGet();
                } else {
                  System.err.println("Gateway: " + failure.getCause().getMessage());
                }
                permits.release();
              });
    }
    permits.acquire(MAX_PENDING_REPORT_COUNT);
    System.out.println("stored the reports of " + storedCount + " vehicles");
    return storedCount.get() == vehicleCount;
  }

  static CompletableFuture<Void> storeReport(
      WeirClient client, int vehicleId, long reportTimeMs, String report) {
    // One key per report. The hash tag keeps a vehicle's keys together, and the fixed width sorts
    // them by time, so a range read finds both the history and the latest report.
    String key = String.format(Locale.ROOT, "vehicle:{%d}:report:%013d", vehicleId, reportTimeMs);
    // With a writer and a sequence, a retry adds no sibling.
    WriteOptions options = WriteOptions.ofWriter("vehicle-" + vehicleId, reportTimeMs);
    return putWithRetries(client, key, report, options.withTtl(REPORT_TTL), 1);
  }

  /** The tracker counts its status changes in {@code sequence}, and its resets in {@code epoch}. */
  static boolean storeStatus(
      WeirClient client, int vehicleId, long epoch, long sequence, String status) {
    // A newer status replaces an older one in any order of arrival, with no read.
    WriteOptions options = WriteOptions.ofWriter("vehicle-" + vehicleId, sequence).withEpoch(epoch);
    try {
      putWithRetries(client, "vehicle:{" + vehicleId + "}:status", status, options, 1).join();
    } catch (CompletionException failure) {
      System.err.println("Gateway: " + failure.getCause().getMessage());
      // Only the tracker knows whether it was reset. If the gateway raised the epoch by itself, a
      // late message would replace a newer status.
      if (failure.getCause() instanceof WeirException error
          && error.getCode() == ErrorCode.SUPERSEDED) {
        System.err.println("If the tracker's counter was reset, send again with a higher EPOCH.");
      }
      return false;
    }
    System.out.println("stored the status of vehicle " + vehicleId);
    return true;
  }

  static CompletableFuture<Void> putWithRetries(
      WeirClient client, String key, String value, WriteOptions options, int attempt) {
    return client
        .put(key.getBytes(UTF_8), value.getBytes(UTF_8), options)
        .thenAccept(outcome -> {})
        .exceptionallyCompose(
            failure ->
                attempt < MAX_ATTEMPT_COUNT && isTransient(failure.getCause())
                    ? startBackoff(attempt)
                        .thenCompose(
                            unused -> putWithRetries(client, key, value, options, attempt + 1))
                    : CompletableFuture.failedFuture(failure));
  }

  static boolean isTransient(Throwable cause) {
    return cause instanceof WeirException error
        && (error.getCode() == ErrorCode.OVERLOADED || error.getCode() == ErrorCode.UNAVAILABLE);
  }

  static CompletableFuture<Void> startBackoff(int attempt) {
    long delayMs = ThreadLocalRandom.current().nextLong(50L << attempt);
    return new CompletableFuture<Void>().completeOnTimeout(null, delayMs, TimeUnit.MILLISECONDS);
  }
}
