package dev.weir.server.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FieldSelectionTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final List<String> NAMES = List.of("a", "b", "é\"", "c d");
  private static final List<String> TEXTS = List.of("", " x y ", "\\", "\"", "\\\" }", "\n😀é");

  private static String projectValue(String list, byte[] value) {
    byte[] result = FieldSelection.parseOption(list.getBytes(UTF_8)).projectValue(value);
    return result == null ? null : new String(result, UTF_8);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          a,b.c | {"b":{"d":1,"c":2},"x":{"a":3},"a":4}       | {"b":{"c":2},"a":4}
          a,b,c | {"a":1.10, "b": -0.0e+00 ,"c":9007199254740993} | {"a":1.10,"b":-0.0e+00,"c":9007199254740993}
          a     | {"\\u0061": "\\u00e9\\/ é \\ud800"}         | {"a":"\\u00e9\\/ é \\ud800"}
          a,a.b | {"a": {"b": [1, {"c": null}], "c": true}}   | {"a":{"b":[1,{"c":null}],"c":true}}
          a.b   | {"a":{"c":1},"b":2}                         | {}
          a.b   | {"a":[{"b":1}]}                             | {}
          a     | {"a":1,"a":2}                               | {"a":1,"a":2}
          a     | [{"a":1}]                                   | {}
          a     | 17                                          | {}
          a     | \uFEFF{"a":1}                               | {"a":1}
          """)
  void copiesTheSelectedFieldsInTheirExactForm(String list, String value, String expected) {
    assertThat(projectValue(list, value.getBytes(UTF_8))).isEqualTo(expected);
  }

  @Test
  void copiesALongNumber() {
    String value = "{\"a\":" + "7".repeat(100_000) + "}";
    assertThat(projectValue("a", value.getBytes(UTF_8))).isEqualTo(value);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        " ",
        "speed=40",
        "{\"a\":1",
        "{\"a\":1} 2",
        "{\"a\":1,\"b\":[}",
        "{\"a\":NaN}",
        "\"open",
        "{\"a\":\"\u00ff\"}",
        "{\"a\":\"\u00c0\u0080\"}"
      })
  void marksAValueThatIsNotJson(String latin1Value) {
    assertThat(projectValue("a", latin1Value.getBytes(ISO_8859_1))).isNull();
  }

  @Test
  void marksUtf16AndDeepNesting() {
    assertThat(projectValue("a", "{\"a\":1}".getBytes(UTF_16))).isNull();
    assertThat(projectValue("a", "[".repeat(1 << 20).getBytes(UTF_8))).isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "a,", "a..b", ".a", "a, b"})
  void refusesAnInvalidList(String list) {
    assertThatThrownBy(() -> projectValue(list, new byte[0]))
        .isInstanceOf(RequestException.class)
        .hasMessageContaining("FIELDS");
  }

  @Test
  void equalsTheSelectionFromATreeAndAcceptsWhatJacksonAccepts() throws IOException {
    var random = new Random(1);
    for (int round = 0; round < 5_000; round++) {
      ObjectNode document = createObject(random, 3);
      ObjectNode expected = JSON.createObjectNode();
      List<String> paths = new ArrayList<>();
      for (int count = 0; count < 3; count++) {
        List<String> names = random.ints(1 + random.nextInt(3), 0, 4).mapToObj(NAMES::get).toList();
        paths.add(String.join(".", names));
        JsonNode field = document.at("/" + String.join("/", names));
        if (!field.isMissingNode()) {
          ObjectNode parent = expected;
          for (String name : names.subList(0, names.size() - 1)) {
            parent = parent.withObjectProperty(name);
          }
          parent.set(names.get(names.size() - 1), field.deepCopy());
        }
      }
      String list = String.join(",", paths);
      byte[] value = document.toPrettyString().getBytes(UTF_8);
      String projected = projectValue(list, value);
      assertThat(projected).doesNotContain("\n");
      assertThat(JSON.readTree(projected)).as("%s of %s", list, document).isEqualTo(expected);

      for (int count = 0; count < 10; count++) {
        byte[] damaged = damageValue(JSON.writeValueAsBytes(document), random);
        String result = projectValue(list, damaged);
        assertThat(result != null).as(new String(damaged, UTF_8)).isEqualTo(isJson(damaged));
        assertThat(result == null || JSON.readTree(result).isObject()).isTrue();
      }
    }
  }

  private static byte[] damageValue(byte[] value, Random random) {
    String syntax = "{}[]\",:\\ \t-+.0eEu";
    int index = random.nextInt(value.length);
    value[index] =
        (byte)
            (random.nextBoolean()
                ? random.nextInt()
                : syntax.charAt(random.nextInt(syntax.length())));
    return random.nextInt(10) == 0 ? Arrays.copyOf(value, index) : value;
  }

  private static boolean isJson(byte[] value) {
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(value)).toString();
      return !JSON.reader(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .readTree(text)
          .isMissingNode();
    } catch (IOException e) {
      return false;
    }
  }

  private static ObjectNode createObject(Random random, int depth) {
    ObjectNode object = JSON.createObjectNode();
    random.ints(4, 0, 4).forEach(index -> object.set(NAMES.get(index), createValue(random, depth)));
    return object;
  }

  private static JsonNode createValue(Random random, int depth) {
    JsonNodeFactory nodes = JsonNodeFactory.instance;
    return switch (random.nextInt(depth == 0 ? 4 : 8)) {
      case 0 -> nodes.numberNode(random.nextInt());
      case 1 -> nodes.numberNode(random.nextGaussian());
      case 2 -> nodes.textNode(TEXTS.get(random.nextInt(TEXTS.size())));
      case 3 -> random.nextBoolean() ? nodes.nullNode() : nodes.booleanNode(false);
      case 4 -> new ArrayNode(nodes).add(createValue(random, depth - 1)).add(1);
      default -> createObject(random, depth - 1);
    };
  }
}
