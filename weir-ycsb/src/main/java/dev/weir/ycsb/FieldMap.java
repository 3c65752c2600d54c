package dev.weir.ycsb;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.client.Sibling;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;

/**
 * A YCSB record as one value. Each field counts its updates, so siblings merge field by field, and
 * concurrent updates of different fields all survive.
 *
 * <pre>
 * value = (name length:i32, name, update count:i64, length:i32, bytes)...
 * </pre>
 */
final class FieldMap {
  private record Field(long updateCount, byte[] bytes) {}

  /** The bytes break a tie, so that every reader resolves the siblings alike. */
  private static final BinaryOperator<Field> SELECT_LATER =
      BinaryOperator.maxBy(
          Comparator.comparingLong(Field::updateCount)
              .thenComparing(Field::bytes, Arrays::compare));

  private final Map<String, Field> fields = new TreeMap<>();

  static FieldMap mergeSiblings(List<Sibling> siblings) {
    var merged = new FieldMap();
    for (Sibling sibling : siblings) {
      ByteBuffer input = ByteBuffer.wrap(sibling.value());
      while (input.hasRemaining()) {
        String name = new String(readBytes(input), UTF_8);
        merged.fields.merge(name, new Field(input.getLong(), readBytes(input)), SELECT_LATER);
      }
    }
    return merged;
  }

  void setField(String name, byte[] bytes) {
    Field previous = fields.get(name);
    fields.put(name, new Field(previous == null ? 0 : previous.updateCount() + 1, bytes));
  }

  void retainFields(Set<String> names) {
    fields.keySet().retainAll(names);
  }

  void forEachField(BiConsumer<String, byte[]> action) {
    fields.forEach((name, field) -> action.accept(name, field.bytes()));
  }

  byte[] toBytes() {
    int byteCount = 0;
    for (Map.Entry<String, Field> entry : fields.entrySet()) {
      byteCount += 2 * Integer.BYTES + Long.BYTES;
      byteCount += entry.getKey().getBytes(UTF_8).length + entry.getValue().bytes().length;
    }
    ByteBuffer output = ByteBuffer.allocate(byteCount);
    fields.forEach(
        (name, field) -> {
          byte[] nameBytes = name.getBytes(UTF_8);
          output.putInt(nameBytes.length).put(nameBytes).putLong(field.updateCount());
          output.putInt(field.bytes().length).put(field.bytes());
        });
    return output.array();
  }

  private static byte[] readBytes(ByteBuffer input) {
    byte[] bytes = new byte[input.getInt()];
    input.get(bytes);
    return bytes;
  }
}
