package dev.weir.core.store;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class GlobTest {
  private record Element(String glob, String regex) {}

  private static final List<Element> ELEMENTS =
      List.of(
          new Element("a", "a"),
          new Element("ÿ", "ÿ"),
          new Element("*", ".*"),
          new Element("?", "."),
          new Element("\\*", "\\*"),
          new Element("[a-b]", "[ab]"),
          new Element("[^a]", "[^a]"),
          new Element("[a-]", "[a\\-]"),
          new Element("[\\]*]", "[\\]*]"));

  private static boolean matches(String pattern, String input) {
    return new Glob(pattern.getBytes(ISO_8859_1)).matches(input.getBytes(ISO_8859_1));
  }

  @Test
  void agreesWithRegularExpressions() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 20_000; round++) {
      var glob = new StringBuilder();
      var regex = new StringBuilder();
      var input = new StringBuilder();
      for (int index : random.ints(random.nextInt(6), 0, ELEMENTS.size()).toArray()) {
        glob.append(ELEMENTS.get(index).glob());
        regex.append(ELEMENTS.get(index).regex());
      }
      random.ints(random.nextInt(6), 0, 6).forEach(index -> input.append("ab*-]ÿ".charAt(index)));
      assertThat(matches(glob.toString(), input.toString()))
          .as("%s on %s", glob, input)
          .isEqualTo(input.toString().matches(regex.toString()));
      if (!input.isEmpty() && input.toString().matches(regex.toString())) {
        byte lastByte = (byte) input.charAt(input.length() - 1);
        assertThat(new Glob(glob.toString().getBytes(ISO_8859_1)).acceptsLastByte(lastByte))
            .as("%s on %s", glob, input)
            .isTrue();
      }
    }
  }

  @Test
  void rejectsAHistoryKeyByItsLastByte() {
    assertThat(new Glob("vehicle:*:status".getBytes(ISO_8859_1)).acceptsLastByte((byte) '7'))
        .isFalse();
  }

  /** A backtracking matcher would not finish. */
  @Test
  void matchesPatternsWithManyStarsAcrossWords() {
    String pattern = "*a".repeat(127) + "b";
    assertThat(matches(pattern, "a".repeat(1024))).isFalse();
    assertThat(matches(pattern, "a".repeat(126) + "b")).isFalse();
    assertThat(matches(pattern, "a".repeat(127) + "b")).isTrue();
    assertThat(matches("?".repeat(256), "a".repeat(256))).isTrue();
    assertThat(matches("?".repeat(256), "a".repeat(257))).isFalse();
  }
}
