import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.client.RangePage;
import dev.weir.client.RangeQuery;
import dev.weir.client.ReadResult;
import dev.weir.client.Sibling;
import dev.weir.client.WeirClient;
import dev.weir.client.WeirException;
import dev.weir.client.WriteOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;

/** Shows the status of the first vehicles and the history of vehicle 0, and adds a job to it. */
public final class Dispatcher {
  private static final Duration HISTORY_LENGTH = Duration.ofMinutes(20);

  public static void main(String[] arguments) {
    if (arguments.length != 3) {
      System.err.println("usage: Dispatcher HOST:PORT VEHICLE_COUNT JOB");
      System.exit(2);
    }
    String trustFile = System.getenv().getOrDefault("WEIR_TRUST_FILE", "");
    try (WeirClient client =
        WeirClient.builder()
            .seeds(arguments[0])
            .password(System.getenv("WEIR_PASSWORD"))
            .trustFile(trustFile.isEmpty() ? null : Path.of(trustFile))
            .build()) {
      printStatuses(client, Integer.parseInt(arguments[1]));
      printHistory(client, 0);
      System.out.println("jobs of vehicle 0: " + String.join(", ", addJob(client, 0, arguments[2])));
    } catch (WeirException | CompletionException | IllegalArgumentException failure) {
      System.err.println("Dispatcher: " + failure.getMessage());
      System.exit(1);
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
              .thenApply(siblings -> siblings.isEmpty() ? "no status" : getText(siblings.get(0)))
              .exceptionally(failure -> "unknown (" + failure.getMessage() + ")")
              .join();
      System.out.println("vehicle " + vehicleId + ": " + status);
    }
  }

  /** Prints the vehicle's recent reports, newest first. */
  static void printHistory(WeirClient client, int vehicleId) {
    long startMs = System.currentTimeMillis() - HISTORY_LENGTH.toMillis();
    RangeQuery query =
        RangeQuery.ofTag(Integer.toString(vehicleId))
            .prefix(createKey(vehicleId, "report:"))
            .from(createKey(vehicleId, String.format(Locale.ROOT, "report:%013d", startMs)))
            .descending();
    while (query != null) {
      RangePage page = client.getRange(query).join();
      for (RangePage.Entry entry : page.entries()) {
        String key = new String(entry.key(), UTF_8);
        entry.result().siblings().forEach(report -> System.out.println(key + " " + getText(report)));
      }
      // Only a null cursor ends the range. A page before it can be empty.
      query = page.cursor() == null ? null : query.after(page.cursor());
    }
  }

  /** Returns the vehicle's jobs, including {@code job}. They are stored one per line. */
  static Set<String> addJob(WeirClient client, int vehicleId, String job) {
    byte[] key = createKey(vehicleId, "jobs");
    ReadResult read = client.get(key).join();
    // Dispatchers that wrote at the same time left one sibling each. Their union loses no job.
    Set<String> jobs = new TreeSet<>(Set.of(job));
    read.siblings().forEach(sibling -> jobs.addAll(List.of(getText(sibling).split("\n"))));
    jobs.remove("");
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
