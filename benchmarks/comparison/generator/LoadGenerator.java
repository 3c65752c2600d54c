import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.weir.bench.payload.JsonPayload;
import dev.weir.bench.payload.Payload;
import dev.weir.bench.payload.RandomPayload;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.List;

/** Reads one {@link Trial.Plan} per line of JSON, runs it, and prints its {@link Trial.Result}. */
public final class LoadGenerator {
  private LoadGenerator() {}

  /** Arguments: the system, {@code json} or {@code random}, the vehicle count, HOST:PORT,... */
  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, error) -> {
          error.printStackTrace();
          Runtime.getRuntime().halt(1);
        });
    boolean isJson = arguments[1].equals("json");
    int vehicleCount = Integer.parseInt(arguments[2]);
    Payload payload =
        isJson ? new JsonPayload(1, vehicleCount) : new RandomPayload(JsonPayload.NOMINAL_SIZE);
    List<InetSocketAddress> addresses =
        Arrays.stream(arguments[3].split(","))
            .map(address -> address.split(":"))
            .map(parts -> new InetSocketAddress(parts[0], Integer.parseInt(parts[1])))
            .toList();
    Client client =
        switch (arguments[0]) {
          case "weir" -> new WeirAdapter(addresses);
          case "cassandra" -> new CassandraAdapter(addresses, isJson);
          case "valkey" -> new ValkeyAdapter(addresses);
          case "kafka" -> new KafkaAdapter(addresses, isJson);
          default -> throw new IllegalArgumentException("unknown system: " + arguments[0]);
        };
    ObjectMapper json =
        new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    Fleet fleet = new Fleet(payload, vehicleCount);
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      Trial trial = new Trial(client, fleet, json.readValue(line, Trial.Plan.class));
      System.out.println(json.writeValueAsString(trial.runTrial()));
    }
    System.exit(0);
  }
}
