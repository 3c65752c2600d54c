package dev.weir.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.NodeAddress;
import dev.weir.cli.local.ClusterOptions;
import dev.weir.cli.local.Ports;
import dev.weir.client.WeirClient;
import dev.weir.client.WeirClientBuilder;
import dev.weir.client.WriteOptions;
import dev.weir.protocol.credential.PasswordFile;
import dev.weir.server.ServerOptions;
import dev.weir.server.WeirServer;
import dev.weir.storage.state.StorageSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.DoublePredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the rotation steps of docs/security.md on three nodes under load. */
class RotationIT {
  private static final int NODE_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final List<String> SECRET_NAMES =
      List.of("password", "read_only_password", "operator_password", "peer_secret");

  /** Writes NAME-ca.pem, and NAME.pem and NAME.key that it signs for DAYS days. */
  private static final String CERTIFICATE_SCRIPT =
      """
      cd "$0" && name=$1 days=$2 key="-nodes -newkey $3" &&
      openssl req -x509 $key -days 99 -subj /CN=$name-ca -keyout $name-ca.key -out $name-ca.pem &&
      echo subjectAltName=IP:127.0.0.1 > extensions &&
      openssl req $key -subj /CN=node -keyout $name.key |
        openssl x509 -req -CA $name-ca.pem -CAkey $name-ca.key -set_serial 1 -days $days \
          -extfile extensions -out $name.pem
      """;

  @TempDir Path directory;
  private final int basePort = Ports.findBasePort(NODE_COUNT);
  private final List<WeirServer> servers = new ArrayList<>();
  private final List<CompletableFuture<Void>> loads = new ArrayList<>();
  private final AtomicLong writtenKeyCount = new AtomicLong();
  private volatile boolean isStopping;

  @AfterEach
  void stopNodes() {
    isStopping = true;
    servers.forEach(WeirServer::close);
  }

  @Test
  void rotationOfEveryCredentialAndTheCaFailsNoRequest() throws Exception {
    assumeTrue(Programs.isInstalled("openssl"));
    generateCredentials("old", 30, "ec -pkeyopt ec_paramgen_curve:P-256");
    generateCredentials("new", 60, "rsa:2048");
    installSecretsAndTrust("client", "old");
    for (int index = 0; index < NODE_COUNT; index++) {
      installSecretsAndTrust("n" + index, "old");
      installCertificate(index, "old");
      servers.add(startNode(index));
    }
    servers.get(0).queryNode(node -> node.getOperations().initCluster(NODE_COUNT, 8, false)).join();
    waitUntilHealthy();

    try (WeirClient writer = configureClient("password").build();
        WeirClient reader = configureClient("read_only_password").build()) {
      writeKey(writer);
      startLoad(() -> writeKey(writer));
      startLoad(() -> readLastKey(reader));
      startLoad(this::useNewConnections);
      rotateCredentials();
      isStopping = true;
      loads.forEach(CompletableFuture::join);
      for (int index = 0; index < NODE_COUNT; index++) {
        assertThat(readMetricSum(index, "weir_auth_failures_total")).isZero();
        assertThat(readMetricSum(index, "weir_peer_handshake_failures_total")).isZero();
        assertThat(readMetricSum(index, "weir_peer_lost_connections_total")).isZero();
      }
      assertOldCredentialsAreRefused();

      // Only new connections show that the peers and the running clients trust the new CA.
      for (int index = 0; index < NODE_COUNT; index++) {
        servers.get(index).close();
        servers.set(index, startNode(index));
        waitUntilHealthy();
      }
      writeKey(writer);
      readLastKey(reader);
    }
  }

  private void rotateCredentials() throws Exception {
    installOnAllNodes("old", "new");
    installSecretsAndTrust("client", "new", "old");
    for (int index = 0; index < NODE_COUNT; index++) {
      String metricName = "weir_tls_certificate_expiry_timestamp_seconds";
      double oldExpirySeconds = readMetricSum(index, metricName);
      installCertificate(index, "new");
      waitForMetric(index, metricName, seconds -> seconds > oldExpirySeconds);
    }
    installSecretsAndTrust("client", "new");
    installOnAllNodes("new");
    long minKeyCount = writtenKeyCount.get() + 100;
    waitUntil("100 more keys are written", () -> writtenKeyCount.get() >= minKeyCount);
  }

  private void assertOldCredentialsAreRefused() {
    for (String name : List.of("password", "read_only_password")) {
      assertThatThrownBy(
              configureClient(name).passwordFile(directory.resolve("old-" + name))::build)
          .hasMessageContaining("invalid password");
    }
    assertThatThrownBy(
            configureClient("password").trustFile(directory.resolve("old-ca.pem"))::build)
        .hasMessageContaining("PKIX");
    assertThatThrownBy(() -> createAdminClient(0, "old").get("/v1/status"))
        .hasMessageContaining("refused the password");
  }

  private void generateCredentials(String generation, int days, String keyOptions)
      throws IOException {
    List<String> command =
        List.of("sh", "-c", CERTIFICATE_SCRIPT, "" + directory, generation, "" + days, keyOptions);
    Programs.Result result = Programs.runProgram(Map.of(), command);
    assertThat(result.exitStatus()).as(result.stderr()).isZero();
    for (String name : SECRET_NAMES) {
      Files.writeString(directory.resolve(generation + "-" + name), generation + name + " \r\n");
    }
  }

  private void installOnAllNodes(String... generations) throws Exception {
    int expectedCount = generations.length * SECRET_NAMES.size();
    for (int index = 0; index < NODE_COUNT; index++) {
      installSecretsAndTrust("n" + index, generations);
      waitForMetric(index, "weir_auth_accepted_values", count -> count == expectedCount);
    }
  }

  private void installSecretsAndTrust(String owner, String... generations) throws IOException {
    installFile(owner, "-ca.pem", generations);
    for (String name : SECRET_NAMES) {
      installFile(owner, "-" + name, generations);
    }
  }

  private void installCertificate(int index, String generation) throws IOException {
    installFile("n" + index, ".pem", generation);
    installFile("n" + index, ".key", generation);
  }

  private void installFile(String owner, String suffix, String... generations) throws IOException {
    var text = new StringBuilder();
    for (String generation : generations) {
      text.append(Files.readString(directory.resolve(generation + suffix)));
    }
    Path temporaryFile = Files.writeString(directory.resolve("temporary"), text);
    Files.move(temporaryFile, directory.resolve(owner + suffix), StandardCopyOption.ATOMIC_MOVE);
  }

  private WeirServer startNode(int index) {
    Path prefix = directory.resolve("n" + index);
    List<String> overrides = new ArrayList<>();
    StorageSettings.SMALL_FOOTPRINT.forEach((name, value) -> overrides.add(name + "=" + value));
    SECRET_NAMES.forEach(name -> overrides.add("auth.%s_file=%s-%s".formatted(name, prefix, name)));
    overrides.add("tls.certificate_file=" + prefix + ".pem");
    overrides.add("tls.key_file=" + prefix + ".key");
    overrides.add("tls.trust_file=" + prefix + "-ca.pem");
    return WeirServer.start(
        ServerOptions.builder(prefix, "n" + index, getAddress(index).toString())
            .seeds(List.of(getAddress(0).toString()))
            .overrides(overrides)
            .environment(Map.of())
            .build());
  }

  private NodeAddress getAddress(int index) {
    return new NodeAddress("127.0.0.1", basePort + index * ClusterOptions.PORT_STRIDE);
  }

  private WeirClientBuilder configureClient(String secretName) {
    return WeirClient.builder()
        .seeds(getAddress(0).toString())
        .eventLoopThreadCount(1)
        .passwordFile(directory.resolve("client-" + secretName))
        .trustFile(directory.resolve("client-ca.pem"));
  }

  private AdminClient createAdminClient(int index, String owner) {
    Path passwordFile = directory.resolve(owner + "-operator_password");
    return new AdminClient(getAddress(index), TIMEOUT, PasswordFile.readFirstPassword(passwordFile))
        .withTrustFile(directory.resolve("client-ca.pem"));
  }

  private void startLoad(Runnable request) {
    Runnable loop =
        () -> {
          while (!isStopping) {
            request.run();
          }
        };
    loads.add(CompletableFuture.runAsync(loop, task -> new Thread(task).start()));
  }

  /** The client does not retry a write without a writer, so a retry cannot hide a failure. */
  private void writeKey(WeirClient client) {
    byte[] key = ("key" + (writtenKeyCount.get() + 1)).getBytes(UTF_8);
    client.put(key, key, WriteOptions.NONE).join();
    writtenKeyCount.incrementAndGet();
  }

  private void readLastKey(WeirClient client) {
    byte[] key = ("key" + writtenKeyCount.get()).getBytes(UTF_8);
    assertThat(client.get(key).join().siblings())
        .singleElement()
        .satisfies(sibling -> assertThat(sibling.value()).isEqualTo(key));
  }

  private void useNewConnections() {
    try (WeirClient client = configureClient("read_only_password").build()) {
      readLastKey(client);
    }
    for (int index = 0; index < NODE_COUNT; index++) {
      createAdminClient(index, "client").get("/v1/status");
    }
  }

  private double readMetricSum(int index, String name) {
    return new String(createAdminClient(index, "client").getBytes("/metrics", Map.of()), UTF_8)
        .lines()
        .filter(line -> line.startsWith(name))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' '))))
        .reduce(Double::sum)
        .orElseThrow();
  }

  private void waitForMetric(int index, String name, DoublePredicate condition) throws Exception {
    waitUntil(name + " changes on n" + index, () -> condition.test(readMetricSum(index, name)));
  }

  private void waitUntilHealthy() throws Exception {
    for (int index = 0; index < NODE_COUNT; index++) {
      AdminClient client = createAdminClient(index, "client");
      waitUntil("the cluster is healthy", () -> client.get("/v1/status").get("health").isEmpty());
    }
  }

  private void waitUntil(String description, BooleanSupplier condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      loads.stream().filter(CompletableFuture::isDone).forEach(CompletableFuture::join);
      assertThat(deadlineNanos - System.nanoTime()).as("time until " + description).isPositive();
      TimeUnit.MILLISECONDS.sleep(100);
    }
  }
}
