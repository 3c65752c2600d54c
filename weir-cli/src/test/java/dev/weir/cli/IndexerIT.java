package dev.weir.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weir.cli.api.Polling;
import dev.weir.cli.local.LocalCluster;
import dev.weir.cli.local.Ports;
import dev.weir.client.WeirClient;
import dev.weir.client.WriteOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An indexer with TLS in front of three nodes with passwords and users. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(120)
class IndexerIT {
  private static final Map<String, String> PASSWORDS =
      Map.of("WEIR_PASSWORD", "client-password", "WEIR_OPERATOR_PASSWORD", "operator-password");
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String CLIENT = "-u any:client-password";
  private static final String REDIS_CLIENT = "--pass client-password";
  private static final String USER_PASSWORD = "a-password-of-a-user";

  private final int nodePort = Ports.findBasePort(4);
  private final int indexerPort = nodePort + 30;
  private final String url = "https://127.0.0.1:" + (indexerPort + 1) + "/";
  private Path directory;
  private LocalCluster cluster;
  private WeirClient client;
  private Process indexer;
  private long sequence;

  @BeforeAll
  @Timeout(180)
  void startClusterAndIndexer(@TempDir Path temporaryDirectory) throws IOException {
    assumeTrue(Stream.of("redis-cli", "curl", "openssl").allMatch(Programs::isInstalled));
    directory = temporaryDirectory;
    cluster = new LocalCluster(directory.resolve("cluster"), TIMEOUT, null, true);
    Programs.generateCertificate(directory.resolve("indexer"));
    Files.writeString(directory.resolve("password"), USER_PASSWORD + "\n");
    runScript("$WEIR cluster start --small --partitions 16 --dir cluster --base-port " + nodePort);
    runScript("$WEIR user add north --password-file password --read 'car:north*' --host $NODE");
    runScript("$WEIR user add prometheus --password-file password --role monitor --host $NODE");
    client =
        WeirClient.builder().seeds("127.0.0.1:" + nodePort).password("client-password").build();
    putPosition("car:north", 179.9, 60, "3");
    putPosition("car:south", -179.9, -60, "\"3\"");
    putPosition("car:other", 179.8, 0, "\"M\\u00fcnchen\"");
    putPosition("bus:1", 179.9, 0, "3");
    putValue("car:text", "parked", WriteOptions.NONE).join();
    List<CompletableFuture<?>> writes = new ArrayList<>();
    for (int id = 0; id < 6_000; id++) {
      writes.add(
          putValue(
              "car:grid" + id,
              formatValue(10 + id % 100 * 0.01, 50 + Math.floorDiv(id, 100) * 0.01, "" + id % 2),
              WriteOptions.NONE));
      if (id % 100 == 0) {
        writes.forEach(CompletableFuture::join);
      }
    }
    writes.forEach(CompletableFuture::join);
    indexer =
        Programs.startServer(
            Map.of("WEIR_PASSWORD", "client-password"),
            directory.resolve("indexer.log"),
            ("indexer --name cars --match car:* --geo lon,lat --field depot --host 127.0.0.1:%d --listen 127.0.0.1:%d"
                    + " --set tls.certificate_file=%3$s.pem --set tls.key_file=%3$s.key")
                .formatted(nodePort, indexerPort, directory.resolve("indexer"))
                .split(" "));
    waitForBody("", "readyz", "\"ready\"");
  }

  @AfterAll
  void stopProcesses() {
    if (indexer != null) {
      indexer.destroyForcibly();
    }
    if (client != null) {
      client.close();
    }
    if (cluster != null) {
      cluster.destroy();
    }
  }

  private static String formatValue(double longitude, double latitude, String depot) {
    return "{\"lon\": %s, \"speed\": 1.50, \"lat\": %s, \"depot\": %s}"
        .formatted(longitude, latitude, depot);
  }

  private CompletableFuture<?> putValue(String key, String value, WriteOptions options) {
    return client.put(key.getBytes(UTF_8), value.getBytes(UTF_8), options);
  }

  private void putPosition(String key, double longitude, double latitude, String depot) {
    putValue(key, formatValue(longitude, latitude, depot), WriteOptions.ofWriter("w", ++sequence))
        .join();
  }

  private String runScript(String script) {
    Map<String, String> environment = new HashMap<>(PASSWORDS);
    environment.put("WEIR", Programs.LAUNCHER.toString());
    environment.put("NODE", "127.0.0.1:" + nodePort);
    Programs.Result result =
        Programs.runProgram(
            environment, List.of("sh", "-c", "cd \"$0\" && " + script, directory.toString()));
    assertThat(result.exitStatus()).as(result.toString()).isZero();
    return result.stdout();
  }

  private String getBody(String login, String path) {
    return runScript(
        "curl -sS --cacert indexer.pem -w ' %{http_code}' " + login + " '" + url + path + "'");
  }

  private void waitForBody(String login, String path, String expectedText) {
    Polling.waitUntil(TIMEOUT, () -> getBody(login, path).contains(expectedText));
    assertThat(getBody(login, path)).contains(expectedText);
  }

  private List<String> listKeys(String login, String query) {
    String body = getBody(login, "v1/indexes/cars?" + query);
    assertThat(body).endsWith(" 200");
    return Pattern.compile("\"key\":\"car:(\\w+)")
        .matcher(body)
        .results()
        .map(it -> it.group(1))
        .sorted()
        .toList();
  }

  private String runRedis(String login, String command) {
    return runScript(
        "redis-cli --tls --cacert indexer.pem --no-auth-warning -p %d %s %s"
            .formatted(indexerPort, login, command));
  }

  @Test
  void answersBoxQueriesAcrossTheAntimeridian() {
    String box = "box=179,-70,-179,70";
    assertThat(listKeys(CLIENT, box)).containsExactly("north", "other", "south");
    assertThat(listKeys(CLIENT, box + "&depot=3")).containsExactly("north", "south");
    assertThat(listKeys(CLIENT, box + "&depot=M%C3%BCnchen&older_than_ms=1"))
        .containsExactly("other");
    assertThat(listKeys(CLIENT, box + "&older_than_ms=3600000")).isEmpty();
    assertThat(getBody(CLIENT, "v1/indexes/cars?limit=2&" + box)).contains("\"truncated\":true");
    assertThat(getBody(CLIENT, "v1/indexes/cars/density?grid=2x2&" + box))
        .contains("\"counts\":[1,0,1,1]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "?box=1,2,3",
        "?box=0,5,1,4",
        "?box=NaN,0,1,1",
        "?speed=1",
        "?limit=0",
        "?limit=100001",
        "/density?grid=513x1"
      })
  void refusesABadQuery(String query) {
    assertThat(getBody(CLIENT, "v1/indexes/cars" + query)).endsWith(" 400");
  }

  @Test
  void answersRedisClients() {
    assertThat(runRedis(REDIS_CLIENT, "GEOSEARCH cars FROMLONLAT 180 1 BYRADIUS 7000 km ASC"))
        .isEqualTo("car:other\ncar:north\ncar:south\n");
    assertThat(runRedis(REDIS_CLIENT, "-3 GEOPOS cars car:south"))
        .isEqualTo("-179.89999920129776\n-59.99999923259345\n");
    assertThat(runRedis(REDIS_CLIENT, "GEOPOS buses bus:1")).contains("has the index 'cars'");
    assertThat(runRedis(REDIS_CLIENT, "GEOSEARCH cars FROMLONLAT 10 50 BYRADIUS 500 km").lines())
        .hasSize(6_000);
  }

  @Test
  void appliesTheClustersPasswordAndUsers() {
    String north = "-u north:" + USER_PASSWORD;
    String redisNorth = "--user north --pass " + USER_PASSWORD;
    assertThat(getBody("", "v1/indexes/cars")).endsWith(" 401");
    assertThat(runRedis("", "GEOPOS cars car:north")).startsWith("NOAUTH");
    assertThat(listKeys(north, "")).containsExactly("north");
    assertThat(getBody(north, "v1/indexes/cars/density?grid=1x1")).contains("\"total\":1,");
    assertThat(runRedis(redisNorth, "GEOSEARCH cars FROMLONLAT 180 0 BYRADIUS 9000 km"))
        .isEqualTo("car:north\n");
    assertThat(runRedis(redisNorth, "GEOPOS cars car:north car:south")).startsWith("NOPERM");
    assertThat(runRedis(redisNorth, "GEOSEARCH cars FROMMEMBER car:south BYRADIUS 1 m"))
        .startsWith("NOPERM");
    assertThat(getBody("", "metrics")).endsWith(" 401");
    assertThat(getBody(north, "metrics")).endsWith(" 403");
    assertThat(getBody("-u prometheus:" + USER_PASSWORD, "v1/indexes/cars")).endsWith(" 403");
    assertThat(getBody("-u prometheus:" + USER_PASSWORD, "metrics"))
        .containsPattern("weir_index_invalid_values_total\\{index=\"cars\"} [1-9]");
  }

  @Test
  void streamsEntriesChangesAndExits() throws IOException {
    Process curl =
        new ProcessBuilder(
                "curl",
                "-sN",
                "-m",
                "100",
                "--cacert",
                directory + "/indexer.pem",
                "-u",
                "any:client-password",
                "-H",
                "Accept: text/event-stream",
                url + "v1/indexes/cars?box=-21,-21,-19,-19")
            .start();
    try {
      Consumer<String> awaitLine =
          text ->
              assertThat(curl.inputReader().lines().anyMatch(line -> line.contains(text)))
                  .as(text)
                  .isTrue();
      String key = "\":[{\"key\":\"car:moving\"";
      awaitLine.accept("\"entries\":[]");
      putPosition("car:moving", -20, -20, "1");
      awaitLine.accept("entered" + key + ",\"lon\":-20.0");
      putPosition("car:moving", -20.5, -20, "1");
      awaitLine.accept("changed" + key + ",\"lon\":-20.5");
      putPosition("car:moving", -22, -20, "1");
      awaitLine.accept("exited" + key);
      putValue(
              "car:moving",
              formatValue(-20, -20, "1"),
              WriteOptions.NONE.withTtl(Duration.ofSeconds(5)))
          .join();
      awaitLine.accept("entered" + key);
      awaitLine.accept("exited" + key);
      waitForBody(CLIENT, "v1/indexes/cars?box=-23,-21,-21,-19", "car:moving");
      client.delete("car:moving".getBytes(UTF_8), WriteOptions.ofWriter("w", ++sequence)).join();
      waitForBody(CLIENT, "v1/indexes/cars?box=-23,-21,-21,-19", "\"entries\":[]");
    } finally {
      curl.destroyForcibly();
    }
  }

  @Test
  void printsFieldsOnTheCommandLine() {
    String options = " --fields speed --host $NODE";
    assertThat(runScript("$WEIR get bus:1" + options)).isEqualTo("{\"speed\":1.50}\n");
    assertThat(runScript("$WEIR scan --match car:text" + options)).contains("[{\"fields\":null,");
    assertThat(
            runScript(
                "$WEIR changes --cursor START --persistent --until-caught-up --match 'bus:*'"
                    + options))
        .contains("[{\"fields\":{\"speed\":1.50},");
  }

  @Test
  void mapWorksInChromium() {
    Path script = Path.of("src/test/clients/map-test.js").toAbsolutePath();
    assumeTrue(Programs.isInstalled("chromium"));
    assumeTrue(Files.exists(script.resolveSibling("node_modules/playwright-core")));
    runScript(
        "node %s %s http://127.0.0.1:%d/ \"$(command -v chromium)\" %s"
            .formatted(script, url, nodePort + 1, Path.of("target").toAbsolutePath()));
  }
}
