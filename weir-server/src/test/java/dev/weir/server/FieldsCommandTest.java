package dev.weir.server;

import static dev.weir.server.RespTestClient.asList;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FieldsCommandTest extends SharedCluster {
  private static final String FIELDS = "{\"lat\":50.10,\"engine\":{\"rpm\":[1e3,2]}}";

  @BeforeAll
  void writeValues() throws IOException {
    try (RespTestClient writer = cluster.connect(0)) {
      String value = "{\"id\":1,\"lat\":50.10,\"engine\":{\"on\":true,\"rpm\":[1e3,\n2]}}";
      assertThat(writer.call("KV.PUT", "{t}a", value)).isEqualTo("+OK");
      assertThat(writer.call("KV.PUT", "{t}b", "speed=40")).isEqualTo("+OK");
      assertThat(writer.call("KV.PUT", "fields", "a key")).isEqualTo("+OK");
    }
  }

  private static Object getFirstValue(Object result) {
    return asList(asList(asList(result).get(1)).get(0)).get(0);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"KV.RANGE t", "KV.SCAN MATCH {t}*", "KV.CHANGES START MATCH {t}* WITHEXPIRY"})
  void projectsAPage(String command) throws IOException {
    List<?> page = client.callForList((command + " fields lat,engine.rpm").split(" "));

    assertThat(asList(page.get(1)).stream().map(it -> getFirstValue(asList(it).get(1))))
        .containsExactly(FIELDS, null);
    assertThat(client.callForText((command + " FIELDS a,").split(" "))).contains("ERR FIELDS");
  }

  @Test
  void projectsAMultiRead() throws IOException {
    List<?> results =
        client.callForList("KV.MGET", "{t}a", "{t}b", "absent", "FIELDS", "lat,engine.rpm");

    assertThat(results).hasSize(3);
    assertThat(getFirstValue(results.get(0))).isEqualTo(FIELDS);
    assertThat(getFirstValue(results.get(1))).isNull();
    assertThat(asList(asList(results.get(2)).get(1))).isEmpty();
  }

  @Test
  void readsOtherSpellingsOfTheKeywordAsKeys() throws IOException {
    List<?> results = client.callForList("KV.MGET", "{t}a", "fields", "{t}b");

    assertThat(getFirstValue(results.get(1))).isEqualTo("a key");
    assertThat(client.callForList("KV.MGET", "FIELDS", "{t}b")).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "/v1/kv?key=%7Bt%7Da&key=%7Bt%7Db",
        "/v1/range/t?order=asc",
        "/v1/scan?match=%7Bt%7D*",
        "/v1/changes?cursor=START&match=%7Bt%7D*"
      })
  void embedsTheFieldsInAnHttpReply(String uri) throws IOException {
    assertThat(http.get(uri + "&fields=lat,engine.rpm").getBody())
        .containsSubsequence("{\"fields\":" + FIELDS + ",\"writer\":", "{\"fields\":null,")
        .doesNotContain("\"value\"");
    assertThat(http.get(uri + "&fields=").status()).isEqualTo(400);
  }
}
