package dev.weir.server;

import static dev.weir.server.RespTestClient.asList;
import static dev.weir.server.UserCluster.CLIENT;
import static dev.weir.server.UserCluster.OPERATOR;
import static dev.weir.server.UserCluster.createHeader;
import static dev.weir.server.UserCluster.getPassword;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.protocol.CursorFlags;
import dev.weir.protocol.Reply;
import dev.weir.protocol.direct.WriteFrameReply;
import dev.weir.server.auth.AuditFile;
import dev.weir.server.http.HttpReply;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The life cycle of users, and the requests that select keys by a user's patterns. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(120)
class UsersTest {
  private static final Map<String, Object> TEAM =
      Map.of("read", List.of("team:*"), "write", List.of("team:*"));

  /** More than one page of a range read examines. */
  private static final int FOREIGN_KEY_COUNT = 9_000;

  private Path directory;
  private UserCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path temporaryDirectory) throws Exception {
    directory = temporaryDirectory;
    cluster = new UserCluster(directory);
    cluster.addUser("team", TEAM);
    // Without a literal prefix, its range reads examine foreign keys too.
    cluster.addUser("pager", Map.of("read", List.of("?age:*")));
    try (RespTestClient client = cluster.connect(CLIENT)) {
      for (int batch = 0; batch < FOREIGN_KEY_COUNT / 500; batch++) {
        for (int index = 0; index < 500; index++) {
          client.appendCommand("KV.PUT", "foreign:{p}" + batch + ":" + index, "v");
        }
        client.flush();
        for (int index = 0; index < 500; index++) {
          assertThat((String) client.readReply()).startsWith("+");
        }
      }
      for (String key : List.of("page:{p}1", "page:{p}2")) {
        assertThat(client.callForText("KV.PUT", key, "v")).startsWith("+");
      }
    }
  }

  @AfterAll
  void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "KV.RANGE p, KV.RANGE p CURSOR ?",
    "KV.SCAN, KV.SCAN CURSOR ?",
    "KV.CHANGES START, KV.CHANGES ?"
  })
  void pagesHoldNoForeignKeyEvenInTheirCursors(String firstCommand, String nextCommand)
      throws IOException {
    List<Object> keys = new ArrayList<>();
    List<String> cursors = new ArrayList<>();
    // Each page may go to another node, or through a proxy.
    try (RespTestClient user = cluster.nodes.connect(1);
        RespTestClient proxy = cluster.connect(CLIENT);
        RespTestClient other = cluster.connect("team")) {
      user.call("AUTH", "pager", getPassword("pager"));
      for (String command = firstCommand; command != null; ) {
        List<?> page =
            cursors.size() % 2 == 0
                ? user.callForList(command.split(" "))
                : proxy.callForList(("KV.AS pager " + command).split(" "));
        asList(page.get(1)).forEach(entry -> keys.add(asList(entry).get(0)));
        String cursor = (String) page.get(0);
        boolean isEnd =
            cursor == null || (command.contains("CHANGES") && CursorFlags.isCaughtUp(cursor));
        command = isEnd ? null : nextCommand.replace("?", cursor);
        if (!isEnd) {
          cursors.add(cursor);
        }
      }
      for (String cursor : cursors) {
        assertThat(decodeAtAllOffsets(cursor)).doesNotContain("foreign");
        if (cursor.contains("~")) {
          assertThat(other.callForText(nextCommand.replace("?", cursor).split(" ")))
              .contains("belongs to another user");
        }
      }
    }
    assertThat(keys).containsOnly("page:{p}1", "page:{p}2");
    if (!firstCommand.contains("CHANGES")) {
      assertThat(cursors).anyMatch(cursor -> cursor.contains("~"));
    }
  }

  /** Otherwise a binary search over {@code TO} recovers a foreign key from the ends of pages. */
  @ParameterizedTest
  @CsvSource({"ASC", "DESC"})
  void rangeOfForeignKeysEqualsAnEmptyRange(String order) throws IOException {
    try (RespTestClient user = cluster.connect("team")) {
      assertThat(user.call("KV.RANGE", "p", "TO", "foreign:{p}5", "LIMIT", "1", "ORDER", order))
          .isEqualTo(user.call("KV.RANGE", "p", "TO", "foreign:{p}", "LIMIT", "1", "ORDER", order));
    }
  }

  @Test
  @ExpectedToFail("CL-85: the end of a page depends on the unreadable keys that it examined")
  void rangeOfForeignKeysEqualsAnEmptyRangeForAPatternWithoutAPrefix() throws IOException {
    try (RespTestClient user = cluster.connect("pager")) {
      assertThat(user.call("KV.RANGE", "p", "TO", "foreign:{p}5", "LIMIT", "1"))
          .isEqualTo(user.call("KV.RANGE", "p", "TO", "foreign:{p}", "LIMIT", "1"));
    }
  }

  @Test
  void rangeReturnsEachKeyOfOverlappingPatternsOnceAndInOrder() throws Exception {
    cluster.addUser("overlap", Map.of("read", List.of("z:*", "m:{o}1*", "m:*", "a:*2", "e:*")));
    try (RespTestClient client = cluster.connect(CLIENT);
        RespTestClient user = cluster.connect("overlap")) {
      for (String key : "a:{o}1 a:{o}2 b:{o}1 m:{o}0 m:{o}1 m:{o}2 n:{o}1 z:{o}1".split(" ", -1)) {
        assertThat(client.callForText("KV.PUT", key, "v")).isEqualTo("+OK");
      }
      for (int limit : new int[] {1, 2, 4, 100}) {
        assertThat(readRangeKeys(user, "KV.RANGE o LIMIT " + limit))
            .containsExactly("a:{o}2", "m:{o}0", "m:{o}1", "m:{o}2", "z:{o}1");
        assertThat(readRangeKeys(user, "KV.RANGE o TO m:{o}1 ORDER DESC LIMIT " + limit))
            .containsExactly("m:{o}1", "m:{o}0", "a:{o}2");
      }
    }
  }

  private static List<Object> readRangeKeys(RespTestClient user, String firstCommand)
      throws IOException {
    List<Object> keys = new ArrayList<>();
    for (String command = firstCommand; command != null; ) {
      List<?> page = user.callForList(command.split(" "));
      asList(page.get(1)).forEach(entry -> keys.add(asList(entry).get(0)));
      command = page.get(0) == null ? null : firstCommand + " CURSOR " + page.get(0);
    }
    return keys;
  }

  /** Otherwise a search over {@code PREFIX} recovers the cursor's bytes from the errors. */
  @Test
  void rangeRefusesTheEncryptedCursorOfAScan() throws IOException {
    try (RespTestClient user = cluster.connect("team")) {
      String cursor = (String) user.callForList("KV.SCAN").get(0);
      while (!cursor.contains("~")) {
        cursor = (String) user.callForList("KV.SCAN", "CURSOR", cursor).get(0);
      }
      assertThat(user.call("KV.RANGE", "p", "CURSOR", cursor).toString())
          .contains("belongs to another user or command");
    }
  }

  private static String decodeAtAllOffsets(String cursor) {
    var text = new StringBuilder();
    String digits = cursor.replace("~", "");
    for (int offset = 0; offset < 4; offset++) {
      int length = (digits.length() - offset) / 4 * 4;
      text.append(
          new String(
              Base64.getUrlDecoder().decode(digits.substring(offset, offset + length)),
              ISO_8859_1));
    }
    return text.toString();
  }

  @Test
  void feedDeliversOnlyReadableChanges() throws IOException {
    try (RespTestClient user = cluster.connect("team");
        RespTestClient client = cluster.connect(CLIENT)) {
      String cursor = (String) user.callForList("KV.CHANGES", "NOW").get(0);
      client.call("KV.PUT", "foreign:change", "v");
      client.call("KV.PUT", "team:change", "v");
      List<Object> keys = new ArrayList<>();
      while (!keys.contains("team:change") || !CursorFlags.isCaughtUp(cursor)) {
        List<?> page = user.callForList("KV.CHANGES", cursor, "BLOCK", "100");
        cursor = (String) page.get(0);
        asList(page.get(1)).forEach(entry -> keys.add(asList(entry).get(0)));
      }
      assertThat(keys).allMatch(key -> ((String) key).startsWith("team:"));
    }
  }

  @Test
  void deniedRecordOfAFrameFailsAlone() throws IOException {
    String[] keys = {"x:0", "team:r1", "x:2", "x:3", "team:r4", "x:5"};
    try (RespTestClient user = cluster.connect("team");
        RespTestClient client = cluster.connect(CLIENT)) {
      String reply = user.callForText("DIRECT.WRITE", cluster.encodeFrame(keys));
      Reply[] results = WriteFrameReply.decodeResults(reply.getBytes(ISO_8859_1), keys.length);
      for (int index = 0; index < keys.length; index++) {
        List<String> values = RespTestClient.getValues(client.call("KV.LOCAL", keys[index]));
        if (keys[index].startsWith("team:")) {
          assertThat(results[index]).isInstanceOf(Reply.Int.class);
          assertThat(values).containsExactly("direct");
        } else {
          assertThat(((Reply.SimpleError) results[index]).text())
              .startsWith("NOPERM")
              .contains(keys[index]);
          assertThat(values).isEmpty();
        }
      }
    }
  }

  @Test
  void userSeesAndClosesOnlyItsOwnConnections() throws IOException {
    try (RespTestClient user = cluster.connect("team");
        RespTestClient other = cluster.connect("pager")) {
      assertThat(user.callForText("CLIENT", "LIST").lines())
          .isNotEmpty()
          .allMatch(line -> line.contains(" user=team "));
      assertThat(user.call("CLIENT", "KILL", "ID", other.call("CLIENT", "ID").toString()))
          .isEqualTo(0L);
      user.call("CLIENT", "KILL", "TYPE", "normal");
      assertThat(other.call("PING")).isEqualTo("+PONG");
    }
  }

  @Test
  void openConnectionsFollowUpdatesAndEndWithTheirPassword() throws Exception {
    cluster.addUser("changing", TEAM);
    String oldPassword = getPassword("changing");
    String newPassword = "the-second-long-password";
    try (RespTestClient old = cluster.connect("changing");
        RespTestClient rotated = cluster.nodes.connect(2)) {
      cluster.changeUser(
          "changing",
          "update",
          "{\"write\":[],\"passwords\":[\"%s\",\"%s\"]}".formatted(oldPassword, newPassword));
      TestSupport.waitUntil(
          "the write is denied", () -> old.callForText("KV.DEL", "team:u").startsWith("-NOPERM"));
      assertThat(old.call("GET", "team:u")).isNull();
      assertThat(rotated.call("AUTH", "changing", newPassword)).isEqualTo("+OK");

      cluster.changeUser("changing", "update", "{\"passwords\":[\"%s\"]}".formatted(newPassword));
      assertIsClosedWithin5Seconds(old);
      assertThat(rotated.call("GET", "team:u")).isNull();

      cluster.changeUser("changing", "remove", "");
      assertIsClosedWithin5Seconds(rotated);
    }
    assertThat(cluster.http.get("/v1/kv/team:u", createHeader("changing")).getOutcome())
        .isEqualTo("401 NOAUTH");
  }

  private static void assertIsClosedWithin5Seconds(RespTestClient client) throws IOException {
    client.socket.setSoTimeout(5_000);
    assertThatThrownBy(client::readReply).isInstanceOf(EOFException.class);
  }

  @ParameterizedTest
  @CsvSource({"remove, ''", "update, '{\"read\":[\"none\"]}'"})
  void eventStreamEndsWhenItsUserChanges(String action, String body) throws Exception {
    String name = "streaming-" + action;
    cluster.addUser(name, TEAM);
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), cluster.nodes.getPort(0) + 1)) {
      socket.setSoTimeout(5_000);
      String request =
          HttpTestClient.formatRequest(
              "GET /v1/changes?cursor=NOW", "", createHeader(name), "Accept: text/event-stream");
      socket.getOutputStream().write(request.getBytes(ISO_8859_1));
      var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), ISO_8859_1));
      assertThat(reader.readLine()).contains("200");

      cluster.changeUser(name, action, body);

      assertThat(reader.lines()).contains("event: failure");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "new | add | {\"passwords\":[\"too-short\"]} | 400 | needs 16 to 512",
        "new | add | {\"passwords\":[\"long-secret-of-client_password\"]} | 400 | shared secrets",
        "new | add | {\"passwords\":[long-secret-without-quotes]} | 400 | must be a JSON object",
        "new | add | {\"passwords\":[null]} | 400 | 1 to 8 passwords",
        "new | add | {} | 400 | needs passwords",
        "new | add | null | 400 | must be a JSON object",
        "default | add | {} | 400 | reserved",
        "a:b | add | {} | 400 | a user name has",
        "team | add | {\"passwords\":[\"long-secret-of-nobody\"]} | 409 | weir user update",
        "team | update | {\"read\":[\"a[\"]} | 400 | without a ]",
        "team | update | {\"write\":[\"\"]} | 400 | empty pattern",
        "team | update | {\"reads\":[\"*\"]} | 400 | must be a JSON object",
        "absent | update | {\"role\":\"monitor\"} | 400 | no user is named absent"
      })
  void refusesAnInvalidChange(String name, String action, String body, int status, String text)
      throws IOException {
    HttpTestClient.Response response = cluster.sendChange(name, action, body);

    assertThat(response.status()).isEqualTo(status);
    assertThat(response.getBody()).contains(text).doesNotContain("long-secret", "too-short");
  }

  @Test
  void repeatedAddChangesNothing() throws Exception {
    String before = cluster.http.get("/v1/users", createHeader(OPERATOR)).getBody();

    cluster.addUser("team", TEAM);

    assertThat(cluster.http.get("/v1/users", createHeader(OPERATOR)).getBody())
        .isEqualTo(before)
        .contains(
            "{\"name\":\"team\",\"read\":[\"team:*\"],\"write\":[\"team:*\"],\"role\":\"none\",\"password_count\":1}");
  }

  @Test
  void passwordSelectsNoOtherUser() throws IOException {
    try (RespTestClient client = cluster.nodes.connect(0)) {
      assertThat(client.callForText("AUTH", "pager", getPassword("team"))).startsWith("-NOAUTH");
      assertThat(client.callForText("AUTH", getPassword("team"))).startsWith("-NOAUTH");
      assertThat(client.callForText("AUTH", "team", getPassword(CLIENT))).isEqualTo("+OK");
      assertThat(client.callForText("CLIENT", "LIST", "ID", client.call("CLIENT", "ID").toString()))
          .contains(" user=default ");
    }
  }

  @Test
  void proxiesGetNoHashOfAnOperator() throws Exception {
    cluster.addUser("administrator", Map.of("role", "operator"));
    try (RespTestClient proxy = cluster.connect(CLIENT)) {
      assertThat(proxy.callForText("KV.USERS", "0"))
          .contains("pager")
          .doesNotContain("administrator");
      assertThat(proxy.call("KV.USERS", "1000000")).isNull();
      assertThat(proxy.callForText("KV.AS", "team", "KV.PUT", "k", "v"))
          .startsWith("-ERR KV.AS runs only");
      assertThat(proxy.callForText("KV.AS", "absent", "KV.SCAN")).startsWith("-NOPERM");
    }
  }

  @Test
  void auditLogNamesTheUserAndNoPassword() throws Exception {
    cluster.addUser("audited", Map.of("read", List.of("audited:*")));
    cluster.addUser("auditor", Map.of("role", "operator"));
    try (RespTestClient user = cluster.connect("audited")) {
      user.call("AUTH", "audited", "long-secret-but-wrong");
      user.call("AUTH", "long-secret-as-the-name", "audited");
      user.call("KV.PUT", "foreign:\"\n", "v");
      user.call("KV.SCAN", "LIMIT", "1");
    }
    cluster.http.get("/v1/backup/page", createHeader("auditor"));
    cluster.http.send("POST /v1/users/audited/remove", "", createHeader("auditor"));
    Path file = directory.resolve("n0").resolve(AuditFile.NAME);
    TestSupport.waitUntil(
        "the last event is written",
        () -> Files.exists(file) && Files.readString(file).contains("removed user audited"));

    List<String> events = new ArrayList<>();
    for (String line : Files.readAllLines(file)) {
      JsonNode event = HttpReply.JSON.readTree(line);
      assertThat(event.path("host").asText()).isEqualTo("127.0.0.1");
      events.add(
          String.join(
              " ",
              Stream.of("event", "user", "action").map(it -> event.path(it).asText()).toList()));
    }
    assertThat(events)
        .contains(
            "operation default-operator /v1/users/{name}/add name=audited",
            "login_failed audited RESP",
            "login_failed  RESP",
            "denied audited write",
            "export audited KV.SCAN",
            "backup auditor GET /v1/backup/page",
            "operation auditor /v1/users/{name}/remove name=audited",
            "operation_result auditor /v1/users/{name}/remove name=audited");
    assertThat(Files.readString(file)).contains("read=[audited:*]").doesNotContain("long-secret");
  }

  @Test
  @Order(Integer.MAX_VALUE)
  void restartedNodeAuthenticatesUsersWithoutAnyPeer() throws Exception {
    cluster.nodes.stopNode(1);
    cluster.nodes.stopNode(2);
    cluster.nodes.restartNode(0);

    try (RespTestClient user = cluster.connect("pager")) {
      assertThat(RespTestClient.getValues(user.call("KV.LOCAL", "page:{p}1"))).containsExactly("v");
      assertThat(user.callForText("KV.LOCAL", "foreign:{p}0:0")).startsWith("-NOPERM");
    }
    cluster.nodes.stopNode(0);
    try (Stream<Path> files = Files.walk(directory.resolve("n0"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        assertThat(Files.readString(file, ISO_8859_1).contains("long-secret"))
            .as(file.toString())
            .isFalse();
      }
    }
  }
}
