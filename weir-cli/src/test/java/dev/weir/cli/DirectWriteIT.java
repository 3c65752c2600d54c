package dev.weir.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weir.cli.local.Ports;
import dev.weir.client.Sibling;
import dev.weir.client.WeirClient;
import dev.weir.client.WriteOptions;
import dev.weir.server.ServerOptions;
import dev.weir.server.WeirServer;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Java client's frames reach three real nodes. They span many TLS records. */
@Timeout(120)
class DirectWriteIT {
  private static final int WRITE_COUNT = 600;

  @TempDir Path directory;
  private final int basePort = Ports.findBasePort(3);
  private final List<WeirServer> servers = new ArrayList<>();

  @AfterEach
  void stopCluster() {
    servers.forEach(WeirServer::close);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyReplicaStoresEveryRecord(boolean usesTls) throws InterruptedException {
    try (WeirClient client = startCluster(usesTls)) {
      // A node that has just started may serve no direct request.
      int sequence = 0;
      long directCount;
      do {
        directCount = client.getStats().directCount();
        writeValues(client, ++sequence);
      } while (client.getStats().directCount() < directCount + WRITE_COUNT);

      for (InetSocketAddress node : client.getNodeAddresses()) {
        for (int index = 0; index < WRITE_COUNT; index++) {
          Sibling sibling = waitForSequence(client, node, index, sequence);
          assertThat(sibling.value()).isEqualTo(createValue(index, sequence));
          assertThat(sibling.writer()).asString(UTF_8).isEqualTo("vehicle-" + index);
        }
      }
    }
  }

  private static byte[] createKey(int index) {
    return ("vehicle:{" + index + "}:status").getBytes(UTF_8);
  }

  private static byte[] createValue(int index, int sequence) {
    var value = new byte[index % 10 == 9 ? 16 << 10 : index];
    new Random((long) sequence * WRITE_COUNT + index).nextBytes(value);
    return value;
  }

  private static void writeValues(WeirClient client, int sequence) {
    IntStream.range(0, WRITE_COUNT)
        .mapToObj(
            index ->
                client.put(
                    createKey(index),
                    createValue(index, sequence),
                    WriteOptions.ofWriter("vehicle-" + index, sequence)))
        .toList()
        .forEach(CompletableFuture::join);
  }

  /** The third copy of a write can follow its acknowledgement. */
  private static Sibling waitForSequence(
      WeirClient client, InetSocketAddress node, int index, int sequence)
      throws InterruptedException {
    while (true) {
      List<Sibling> siblings = client.getLocal(node, createKey(index)).join().siblings();
      if (siblings.size() == 1 && siblings.get(0).sequence() == sequence) {
        return siblings.get(0);
      }
      Thread.sleep(20);
    }
  }

  private WeirClient startCluster(boolean usesTls) {
    Path certificate = directory.resolve("node.pem");
    List<String> overrides = List.of();
    if (usesTls) {
      assumeTrue(Programs.isInstalled("openssl"));
      Programs.generateCertificate(directory.resolve("node"));
      overrides =
          List.of(
              "tls.certificate_file=" + certificate,
              "tls.key_file=" + directory.resolve("node.key"));
    }
    String seed = "127.0.0.1:" + basePort;
    for (int index = 0; index < 3; index++) {
      String address = "127.0.0.1:" + (basePort + 10 * index);
      servers.add(
          WeirServer.start(
              ServerOptions.builder(directory.resolve("n" + index), "n" + index, address)
                  .seeds(List.of(seed))
                  .overrides(overrides)
                  .environment(Map.of())
                  .build()));
    }
    String script = "\"$0\" cluster init --expect-nodes 3 --partitions 8 --host " + seed;
    Programs.Result result =
        Programs.runProgram(
            usesTls ? Map.of("WEIR_TRUST_FILE", certificate.toString()) : Map.of(),
            List.of("sh", "-c", script, Programs.LAUNCHER.toString()));
    assertThat(result.exitStatus()).as(result.stderr()).isZero();
    return WeirClient.builder()
        .seeds(seed)
        .trustFile(usesTls ? certificate : null)
        .timeout(Duration.ofSeconds(30))
        .build();
  }
}
