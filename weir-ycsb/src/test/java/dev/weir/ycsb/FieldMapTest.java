package dev.weir.ycsb;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.client.Sibling;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FieldMapTest {
  @Test
  void concurrentUpdatesOfDifferentFieldsSurviveInEitherOrder() {
    Sibling original = updateField(List.of(updateField(List.of(), "a", "old")), "b", "old");
    Sibling first = updateField(List.of(original), "a", "new a");
    Sibling second = updateField(List.of(original), "b", "new b");

    Map<String, String> expected = Map.of("a", "new a", "b", "new b");
    assertThat(readFields(first, second)).isEqualTo(expected);
    assertThat(readFields(second, first)).isEqualTo(expected);
  }

  @Test
  void concurrentUpdatesOfOneFieldResolveAlikeInEitherOrder() {
    Sibling first = updateField(List.of(), "a", "first");
    Sibling second = updateField(List.of(), "a", "second");

    assertThat(readFields(first, second)).isEqualTo(readFields(second, first));
  }

  private static Sibling updateField(List<Sibling> siblings, String name, String value) {
    FieldMap fields = FieldMap.mergeSiblings(siblings);
    fields.setField(name, value.getBytes(UTF_8));
    return new Sibling(fields.toBytes(), null, Sibling.NO_SEQUENCE, 0);
  }

  private static Map<String, String> readFields(Sibling... siblings) {
    Map<String, String> fields = new HashMap<>();
    FieldMap.mergeSiblings(List.of(siblings))
        .forEachField((name, bytes) -> fields.put(name, new String(bytes, UTF_8)));
    return fields;
  }
}
