package dev.weir.server;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Gives the tests of a class one healthy cluster, and each of them a connection to node 0. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class SharedCluster {
  TestCluster cluster;
  HttpTestClient http;
  RespTestClient client;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new TestCluster(directory, Map.of(), getSettings());
    cluster.formRing();
    http = new HttpTestClient(cluster.getPort(0));
  }

  String[] getSettings() {
    return new String[] {"client.output_timeout_ms=1000"};
  }

  @BeforeEach
  void connectClient() throws IOException {
    client = cluster.connect(0);
  }

  @AfterEach
  void closeClient() throws IOException {
    client.close();
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }
}
