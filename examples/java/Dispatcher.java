import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.client.ReadResult;
import dev.weir.client.Sibling;
import dev.weir.client.WeirClient;
import dev.weir.client.WriteOptions;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Shows the status of the first vehicles, and adds a job to vehicle 0. */
public final class Dispatcher {
  public static void main(String[] arguments) {
    if (arguments.length != 3) {
      System.err.println("usage: Dispatcher HOST:PORT VEHICLE_COUNT JOB");
      System.exit(2);
    }
    try (WeirClient client =
        WeirClient.builder().seeds(arguments[0]).password(System.getenv("WEIR_PASSWORD")).build()) {
      printStatuses(client, Integer.parseInt(arguments[1]));
      System.out.println("jobs of vehicle 0: " + String.join(", ", addJob(client, 0, arguments[2])));
    }
  }

  static void printStatuses(WeirClient client, int vehicleCount) {
    List<CompletableFuture<ReadResult>> results =
        client.multiGet(
            IntStream.range(0, vehicleCount).mapToObj(id -> createKey(id, "status")).toList());
    for (int vehicleId = 0; vehicleId < vehicleCount; vehicleId++) {
      String status =
          results
              .get(vehicleId)
              .thenApply(ReadResult::siblings)
              .thenApply(siblings -> siblings.isEmpty() ? "no report" : getText(siblings.get(0)))
              .exceptionally(failure -> "unknown (" + failure.getMessage() + ")")
              .join();
      System.out.println("vehicle " + vehicleId + ": " + status);
    }
  }

  /** Returns the vehicle's jobs, including {@code job}. They are stored one per line. */
  static Set<String> addJob(WeirClient client, int vehicleId, String job) {
    byte[] key = createKey(vehicleId, "jobs");
    ReadResult read = client.get(key).join();
    // Dispatchers that wrote at the same time left one sibling each. Their union loses no job.
    Set<String> jobs = new TreeSet<>(Set.of(job));
    read.siblings().forEach(sibling -> getText(sibling).lines().forEach(jobs::add));
    // The context replaces only the siblings read above. A concurrent write stays as a new one.
    byte[] value = String.join("\n", jobs).getBytes(UTF_8);
    client.put(key, value, WriteOptions.ofContext(read.context())).join();
    return jobs;
  }

  static byte[] createKey(int vehicleId, String suffix) {
    return ("vehicle:{" + vehicleId + "}:" + suffix).getBytes(UTF_8);
  }

  static String getText(Sibling sibling) {
    return new String(sibling.value(), UTF_8);
  }
}
