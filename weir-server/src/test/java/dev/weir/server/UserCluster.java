package dev.weir.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.protocol.direct.DirectTime;
import dev.weir.protocol.direct.FrameRecord;
import dev.weir.protocol.direct.Recipients;
import dev.weir.protocol.direct.WriteFrame;
import dev.weir.server.http.HttpReply;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A {@link TestCluster} with all shared passwords. A password is derived from its holder's name.
 */
final class UserCluster implements AutoCloseable {
  static final String CLIENT = "client_password";
  static final String READ_ONLY = "read_only_password";
  static final String OPERATOR = "operator_password";

  final TestCluster nodes;
  final HttpTestClient http;

  UserCluster(Path directory) throws Exception {
    nodes =
        new TestCluster(
            directory,
            Map.of(
                "WEIR_PASSWORD", getPassword(CLIENT),
                "WEIR_READ_ONLY_PASSWORD", getPassword(READ_ONLY),
                "WEIR_OPERATOR_PASSWORD", getPassword(OPERATOR)));
    http = new HttpTestClient(nodes.getPort(0));
    nodes.formRing(() -> connect(CLIENT));
  }

  static String getPassword(String name) {
    return "long-secret-of-" + name;
  }

  static String createHeader(String name) {
    byte[] pair = (name + ":" + getPassword(name)).getBytes(ISO_8859_1);
    return "Authorization: Basic " + Base64.getEncoder().encodeToString(pair);
  }

  /** Returns a connection to node 0, on which {@code AUTH} may have failed. */
  RespTestClient connect(String name) throws IOException {
    RespTestClient client = nodes.connect(0);
    client.call("AUTH", name, getPassword(name));
    return client;
  }

  void addUser(String name, Map<String, Object> attributes) throws Exception {
    Map<String, Object> body = new HashMap<>(attributes);
    body.put("passwords", List.of(getPassword(name)));
    changeUser(name, "add", HttpReply.JSON.writeValueAsString(body));
  }

  /** Returns when every node has stored the change. */
  void changeUser(String name, String action, String body) throws Exception {
    HttpTestClient.Response response = sendChange(name, action, body);
    assertThat(response.status()).as(response.text()).isEqualTo(200);
    long epoch = response.getJson().path("epoch").asLong();
    for (int index = 0; index < TestCluster.NODE_COUNT; index++) {
      WeirServer server = nodes.getServer(index);
      TestSupport.waitUntil(
          "the node has the change",
          () -> server.queryNode(node -> node.getTopology().getDurableView().getEpoch() >= epoch));
    }
  }

  HttpTestClient.Response sendChange(String name, String action, String body) throws IOException {
    return http.send("POST /v1/users/" + name + "/" + action, body, createHeader(OPERATOR));
  }

  /** Returns a frame for node 0 with one record for each {@code key} or {@code key+latestKey}. */
  String encodeFrame(String... keys) throws IOException {
    try (RespTestClient client = connect(CLIENT)) {
      List<?> sample = client.callForList("DIRECT.CLOCK", WriteFrame.PROTOCOL_VERSION);
      var time = new DirectTime((Long) sample.get(1), (Long) sample.get(2), (Long) sample.get(3));
      var recipients = new Recipients(Recipients.NO_FALLBACK, new long[] {(Long) sample.get(0)});
      byte[] text = "direct".getBytes(ISO_8859_1);
      return DirectCommandsTest.encodeFrame(
          Stream.of(keys)
              .map(key -> key.split("\\+"))
              .map(
                  pair ->
                      new FrameRecord(
                          pair[0].getBytes(ISO_8859_1),
                          text,
                          text,
                          0,
                          1,
                          0,
                          time,
                          recipients,
                          pair.length == 1 ? null : pair[1].getBytes(ISO_8859_1)))
              .toArray(FrameRecord[]::new));
    }
  }

  @Override
  public void close() {
    nodes.close();
  }
}
