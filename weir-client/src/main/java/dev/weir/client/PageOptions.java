package dev.weir.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.protocol.FieldsKeyword;
import dev.weir.protocol.Slots;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/** The options of a query for pages. Immutable. */
record PageOptions(Map<String, List<byte[]>> valuesByName) {
  static final PageOptions NONE = new PageOptions(Map.of());

  PageOptions withOption(String name, byte[]... values) {
    var changed = new LinkedHashMap<>(valuesByName);
    changed.put(name, Stream.of(values).map(byte[]::clone).toList());
    return new PageOptions(changed);
  }

  PageOptions withSlots(int first, int last) {
    if (first < 0 || first > last || last >= Slots.SLOT_COUNT) {
      throw new IllegalArgumentException(
          "slots need 0 <= first <= last < "
              + Slots.SLOT_COUNT
              + ", got "
              + first
              + " and "
              + last);
    }
    return withOption(
        "SLOTS", Integer.toString(first).getBytes(UTF_8), Integer.toString(last).getBytes(UTF_8));
  }

  /** Returns one of the selected slots at random. Its replicas have part of a page themselves. */
  int selectSlot() {
    List<byte[]> slots = valuesByName.get("SLOTS");
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return slots == null
        ? random.nextInt(Slots.SLOT_COUNT)
        : random.nextInt(parseSlot(slots.get(0)), parseSlot(slots.get(1)) + 1);
  }

  private static int parseSlot(byte[] digits) {
    return Integer.parseInt(new String(digits, UTF_8));
  }

  PageOptions withFields(String... paths) {
    return withOption(FieldsKeyword.NAME, joinFieldPaths(paths));
  }

  static byte[] joinFieldPaths(String... paths) {
    if (paths.length == 0) {
      throw new IllegalArgumentException("paths must have at least one field");
    }
    return String.join(",", paths).getBytes(UTF_8);
  }

  PageOptions withLimit(long keyCount) {
    if (keyCount < 1) {
      throw new IllegalArgumentException("the limit must be at least 1, got " + keyCount);
    }
    return withOption("LIMIT", Long.toString(keyCount).getBytes(UTF_8));
  }

  /** {@code firstArguments} starts with the command name. */
  ClientCommand<RangePage> createCommand(byte[]... firstArguments) {
    List<byte[]> arguments = new ArrayList<>(List.of(firstArguments));
    valuesByName.forEach(
        (name, values) -> {
          arguments.add(name.getBytes(UTF_8));
          arguments.addAll(values);
        });
    return new QueryCommand<>(arguments, Replies::parseRangePage, false, 0);
  }
}
