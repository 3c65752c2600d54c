package dev.weir.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.server.http.Router;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends every command and every route with every kind of credentials. A new one fails this test
 * until it has a row, and needs one row for each key that it names.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class AuthorizationTest {
  private static final String ANONYMOUS = "anonymous";
  private static final String CLIENT = UserCluster.CLIENT;
  private static final String READ_ONLY = UserCluster.READ_ONLY;
  private static final String HIDDEN = "hidden";

  /**
   * The keys {@code a:*} belong to {@code reader} and {@code writer}, and {@code b:*} to {@code
   * other}.
   */
  private static final Map<String, Map<String, Object>> USERS =
      Map.of(
          "nobody", Map.of(),
          "reader", Map.of("read", List.of("c:*", "a:*")),
          "writer", Map.of("write", List.of("a:*")),
          "other", Map.of("read", List.of("b:*"), "write", List.of("b:*")),
          "monitor", Map.of("role", "monitor"),
          "operator", Map.of("role", "operator"));

  /** The credentials that a request is granted to. */
  enum Grantees {
    EVERYONE(
        ANONYMOUS,
        CLIENT,
        READ_ONLY,
        UserCluster.OPERATOR,
        "nobody",
        "reader",
        "writer",
        "other",
        "monitor",
        "operator"),
    AUTHENTICATED(CLIENT, READ_ONLY, "nobody", "reader", "writer", "other", "monitor", "operator"),
    ALL_BUT_READ_ONLY(CLIENT, "nobody", "reader", "writer", "other", "monitor", "operator"),
    READERS_OF_A(CLIENT, READ_ONLY, "reader"),
    READERS_OF_A_AND_B(CLIENT, READ_ONLY),
    ANY_READER(CLIENT, READ_ONLY, "reader", "other"),
    WRITERS_OF_A(CLIENT, "writer"),
    WRITERS_OF_A_AND_B(CLIENT),
    ANY_WRITER(CLIENT, "writer", "other"),
    PROXIES(CLIENT),
    CLIENT_PASSWORD_OR_OPERATOR(CLIENT, "operator"),
    MONITORS(UserCluster.OPERATOR, "monitor", "operator"),
    OPERATORS(UserCluster.OPERATOR, "operator");

    @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable.
    final Set<String> names;

    Grantees(String... names) {
      this.names = Set.of(names);
    }
  }

  record Row(Grantees grantees, String request) {}

  private UserCluster cluster;

  /** {@code FRAME:k1,k2} stands for a frame that writes these keys. */
  static Stream<Row> listCommands() {
    return Stream.of(
            createRows(
                Grantees.EVERYONE,
                "QUIT",
                "AUTH " + UserCluster.getPassword(CLIENT),
                "HELLO 2 AUTH nobody " + UserCluster.getPassword("nobody")),
            createRows(
                Grantees.AUTHENTICATED,
                "HELLO",
                "PING",
                "ECHO x",
                "INFO",
                "COMMAND COUNT",
                "CLIENT ID",
                "CLUSTER SLOTS",
                "SELECT 0",
                "READONLY",
                "READWRITE",
                "MULTI",
                "EXEC",
                "DISCARD",
                "KV.UNORDERED",
                "SLOWLOG GET -1",
                "SLOWLOG LEN",
                "KV.PROXYREPORT x",
                "KV.REPLICAS a:1",
                "DIRECT.CLOCK 0"),
            createRows(Grantees.ALL_BUT_READ_ONLY, "CLIENT LIST", "CLIENT KILL ID 999999"),
            createRows(
                Grantees.READERS_OF_A,
                "GET a:{t}1",
                "KV.GET a:{t}1",
                "KV.GET a:{t}1 STALE",
                "KV.MGET a:{t}1",
                "KV.MGETSTALE a:{t}1",
                "KV.LOCAL a:{t}1",
                "KV.LOCALSEQ a:{t}1",
                "DIRECT.READ a:{t}1 PRIMARY"),
            createRows(
                Grantees.READERS_OF_A_AND_B,
                "KV.MGET b:1 a:{t}1",
                "KV.MGETSTALE b:1 a:{t}1",
                "KV.LOCALSEQ b:1 a:{t}1"),
            createRows(
                Grantees.ANY_READER,
                "KV.RANGE t",
                "KV.SCAN",
                "KV.SCAN MATCH a:*",
                "KV.CHANGES START",
                "KV.HOTKEYS"),
            createRows(
                Grantees.WRITERS_OF_A,
                "KV.PUT a:2 v",
                "KV.DEL a:3 WRITER w SEQ 1",
                "SET a:2 v",
                "DEL a:2",
                "DIRECT.WRITE FRAME:a:4"),
            createRows(
                Grantees.WRITERS_OF_A_AND_B,
                "DIRECT.WRITE FRAME:b:4,a:4",
                "DIRECT.WRITE FRAME:a:{l}1+b:{l}1",
                "KV.PUT a:{l}2 v WRITER w SEQ 1 LATEST b:{l}2"),
            createRows(Grantees.ANY_WRITER, "DIRECT.DICTIONARY x"),
            createRows(Grantees.CLIENT_PASSWORD_OR_OPERATOR, "SLOWLOG RESET"),
            createRows(Grantees.PROXIES, "KV.USERS 0", "KV.AS reader KV.SCAN"))
        .flatMap(List::stream);
  }

  /** A request is a method, a path template, and then optionally a URI and a body. */
  static Stream<Row> listRoutes() {
    return Stream.of(
            createRows(
                Grantees.EVERYONE,
                "GET /healthz",
                "HEAD /healthz",
                "OPTIONS /healthz",
                "GET /readyz",
                "HEAD /readyz",
                "OPTIONS /readyz",
                "GET /readyz/caught-up",
                "HEAD /readyz/caught-up",
                "OPTIONS /readyz/caught-up",
                "GET /",
                "GET /dashboard/style.css",
                "GET /dashboard/icon.svg",
                "GET /dashboard/main.js",
                "GET /dashboard/charts.js",
                "GET /dashboard/cluster.js",
                "GET /dashboard/lookup.js",
                "GET /dashboard/common.js"),
            createRows(
                Grantees.READERS_OF_A,
                "GET /v1/kv/{key} /v1/kv/a:%7Bt%7D1",
                "GET /v1/kv /v1/kv?key=a:%7Bt%7D1"),
            createRows(Grantees.READERS_OF_A_AND_B, "GET /v1/kv /v1/kv?key=b:1&key=a:%7Bt%7D1"),
            createRows(
                Grantees.ANY_READER,
                "GET /v1/range/{tag} /v1/range/t",
                "GET /v1/scan /v1/scan",
                "GET /v1/changes /v1/changes?cursor=START"),
            createRows(
                Grantees.WRITERS_OF_A,
                "PUT /v1/kv/{key} /v1/kv/a:5",
                "POST /v1/kv /v1/kv {\"key\":\"a:7\",\"value\":1}",
                "DELETE /v1/kv/{key} /v1/kv/a:6?writer=w&seq=1"),
            createRows(
                Grantees.WRITERS_OF_A_AND_B,
                "PUT /v1/kv/{key} /v1/kv/a:%7Bl%7D3?writer=w&seq=1&latest=b:%7Bl%7D3",
                "POST /v1/kv /v1/kv {\"key\":\"a:{l}4\",\"value\":1,\"writer\":\"w\",\"seq\":1,\"latest\":\"b:{l}4\"}"),
            createRows(
                Grantees.MONITORS,
                "GET /metrics /metrics",
                "GET /metrics/cluster /metrics/cluster",
                "GET /v1/status /v1/status",
                "GET /v1/node /v1/node",
                "GET /v1/ring /v1/ring",
                "GET /v1/locate",
                "GET /v1/clients /v1/clients",
                "GET /v1/repair/status",
                "GET /v1/transfers",
                "GET /v1/hosts/{id}/nodes",
                "GET /v1/hosts/{id}/can-stop"),
            createRows(
                Grantees.OPERATORS,
                "GET /v1/hot-keys",
                "GET /v1/slow-log",
                "GET /v1/process",
                "POST /v1/process/restart",
                "GET /v1/users",
                "POST /v1/users/{name}/add",
                "POST /v1/users/{name}/update",
                "POST /v1/users/{name}/remove",
                "POST /v1/repair/start",
                "POST /v1/repair/acknowledge-loss",
                "POST /v1/repair/verify",
                "POST /v1/cluster/init",
                "POST /v1/nodes/{name}/add",
                "POST /v1/nodes/{name}/remove",
                "POST /v1/nodes/{name}/replace",
                "POST /v1/hosts/{id}/add",
                "POST /v1/hosts/{id}/remove",
                "POST /v1/hosts/{id}/replace",
                "POST /v1/transfers/{id}/abort",
                "POST /v1/transfers/{id}/force",
                "GET /v1/backup/layout",
                "GET /v1/backup/page",
                "POST /v1/backup/part",
                "GET /v1/backup/changes",
                "POST /v1/backup/delivery",
                "POST /v1/restore/page",
                "POST /v1/restore/check",
                "POST /v1/restore/hold",
                "POST /v1/faults/disk-delay",
                "POST /v1/faults/disk-stall",
                "POST /v1/faults/hang-transfer",
                "POST /v1/faults/clear"))
        .flatMap(List::stream);
  }

  private static List<Row> createRows(Grantees grantees, String... requests) {
    return Stream.of(requests).map(request -> new Row(grantees, request)).toList();
  }

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new UserCluster(directory);
    for (Map.Entry<String, Map<String, Object>> user : USERS.entrySet()) {
      cluster.addUser(user.getKey(), user.getValue());
    }
    try (RespTestClient client = cluster.connect(CLIENT)) {
      for (String key : List.of("a:{t}1", "a:{t}" + HIDDEN)) {
        assertThat(client.callForText("KV.PUT", key, HIDDEN)).startsWith("+");
      }
    }
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @Test
  void hasARowForEveryCommand() throws IOException {
    try (RespTestClient client = cluster.connect(CLIENT)) {
      assertThat(
              listCommands()
                  .map(row -> row.request().split(" ", -1)[0].toLowerCase(Locale.ROOT))
                  .distinct())
          .containsExactlyInAnyOrderElementsOf(
              client.callForList("COMMAND").stream()
                  .map(it -> (String) RespTestClient.asList(it).get(0))
                  .toList());
    }
  }

  @Test
  void hasARowForEveryRoute() {
    assertThat(
            listRoutes()
                .map(row -> row.request().split(" "))
                .map(words -> words[0] + " " + words[1])
                .distinct())
        .containsExactlyInAnyOrderElementsOf(
            cluster.nodes.getServer(0).listEndpoints().stream()
                .map(Router.Endpoint::toString)
                .toList());
  }

  @ParameterizedTest
  @MethodSource("listCommands")
  void grantsACommandOnlyToItsGrantees(Row row) throws IOException {
    String[] arguments = row.request().split(" ", -1);
    if (arguments[0].equals("DIRECT.WRITE")) {
      arguments[1] = cluster.encodeFrame(arguments[1].substring("FRAME:".length()).split(","));
    }
    Set<String> grantedNames = new TreeSet<>();
    for (String name : Grantees.EVERYONE.names) {
      try (RespTestClient client =
          name.equals(ANONYMOUS) ? cluster.nodes.connect(0) : cluster.connect(name)) {
        recordReply(name, String.valueOf(client.call(arguments)), grantedNames);
      }
    }
    assertThat(grantedNames).containsExactlyInAnyOrderElementsOf(row.grantees().names);
  }

  /** An unknown parameter makes a granted action fail without an effect. */
  @ParameterizedTest
  @MethodSource("listRoutes")
  void grantsARouteOnlyToItsGrantees(Row row) throws IOException {
    String[] words = row.request().split(" ", 4);
    String uri = words.length > 2 ? words[2] : words[1].replaceAll("\\{\\w+}", "1") + "?unknown=1";
    Set<String> grantedNames = new TreeSet<>();
    for (String name : Grantees.EVERYONE.names) {
      String header = name.equals(ANONYMOUS) ? "Accept: */*" : UserCluster.createHeader(name);
      HttpTestClient.Response response =
          cluster.http.send(words[0] + " " + uri, words.length > 3 ? words[3] : "", header);
      if (row.grantees() == Grantees.EVERYONE) {
        assertThat(response.status()).isEqualTo(200);
        grantedNames.add(name);
      } else {
        recordReply(name, response.getBody(), grantedNames);
      }
    }
    assertThat(grantedNames).containsExactlyInAnyOrderElementsOf(row.grantees().names);
  }

  private static void recordReply(String name, String reply, Set<String> grantedNames) {
    if (!reply.contains("NOPERM") && !reply.contains("NOAUTH")) {
      grantedNames.add(name);
    }
    if (USERS.containsKey(name)) {
      assertThat(reply).as(name).doesNotContain("NOAUTH");
    }
    if (!Grantees.READERS_OF_A.names.contains(name)) {
      assertThat(reply)
          .as(name)
          .doesNotContain(
              HIDDEN, Base64.getEncoder().encodeToString(HIDDEN.getBytes(StandardCharsets.UTF_8)));
    }
  }
}
