package dev.weir.server.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.range.RangeResult;
import dev.weir.core.version.Version;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The option {@code FIELDS a,b.c}. Immutable. A projection parses the whole value, so it must not
 * run on a node's event loop.
 *
 * <p>Invariant: a projection is one line of UTF-8, and each of its scalars has the bytes that it
 * has in the value.
 */
public final class FieldSelection {
  static final int MAX_LIST_BYTES = 1024;

  /** A name of one byte and its separator become a {@link Member} with its map. */
  private static final int HEAP_BYTES_PER_LIST_BYTE = 192;

  private static final JsonFactory FACTORY = new JsonFactory();
  private static final int INITIAL_OUTPUT_BYTES = 128;

  private static final class Member {
    /** The name as JSON, with its colon. */
    final byte[] prefix;

    /** By the UTF-8 of their names. */
    final Map<ByteBuffer, Member> children = new HashMap<>();

    /** Has a bit for the length of each child's name, modulo 64, which spares most lookups. */
    long lengthBits;

    /** Whether a path ends here, which also selects all members below. */
    boolean isSelected;

    /** That path's index among the distinct ones. */
    int pathIndex;

    Member(String name) {
      prefix =
          ('"' + new String(JsonStringEncoder.getInstance().quoteAsString(name)) + "\":")
              .getBytes(UTF_8);
    }

    Member addChild(String name) {
      byte[] bytes = name.getBytes(UTF_8);
      lengthBits |= 1L << bytes.length;
      return children.computeIfAbsent(ByteBuffer.wrap(bytes), unused -> new Member(name));
    }

    @Nullable Member findChild(JsonScanner scanner) {
      if (scanner.hasEscapeInName()) {
        return children.get(unescapeName(scanner.getRawName()));
      }
      return (lengthBits & (1L << scanner.getRawNameLength())) == 0
          ? null
          : children.get(scanner.getRawName());
    }

    /** Returns an empty name, which no member has, if the text is not Unicode. */
    private static ByteBuffer unescapeName(ByteBuffer rawName) {
      try (JsonParser parser = FACTORY.createParser("\"" + UTF_8.decode(rawName) + "\"")) {
        parser.nextToken();
        return UTF_8.newEncoder().encode(CharBuffer.wrap(parser.getText()));
      } catch (IOException e) {
        return ByteBuffer.allocate(0);
      }
    }
  }

  private final Member root = new Member("");

  private int pathCount;

  private FieldSelection(byte[] list) {
    if (list.length > MAX_LIST_BYTES) {
      throw new IllegalArgumentException(
          "the list has " + list.length + " bytes; the limit is " + MAX_LIST_BYTES);
    }
    if (!ByteBufUtil.isText(Unpooled.wrappedBuffer(list), UTF_8)) {
      throw new IllegalArgumentException("the list is not UTF-8");
    }
    for (String path : new String(list, UTF_8).split(",", -1)) {
      Member member = root;
      for (String name : path.split("\\.", -1)) {
        if (name.isEmpty() || !name.equals(name.strip())) {
          throw new IllegalArgumentException(
              "a name is empty or has a space at an end; expected a list such as a,b.c");
        }
        member = member.addChild(name);
      }
      member.pathIndex = member.isSelected ? member.pathIndex : pathCount++;
      member.isSelected = true;
    }
  }

  /** Returns null for an absent option. Throws {@link RequestException} if it is invalid. */
  public static @Nullable FieldSelection parseOption(byte @Nullable [] list) {
    return list == null ? null : ScanArguments.parseOption("FIELDS", list, FieldSelection::new);
  }

  /** Returns an upper estimate of the heap that the option in {@code arguments} takes, if any. */
  public static int estimateHeapBytes(byte[][] arguments) {
    int listBytes = 0;
    for (int index = 1; index + 1 < arguments.length; index++) {
      if (Arguments.matchesKeyword(arguments[index], "FIELDS")) {
        listBytes = Math.max(listBytes, arguments[index + 1].length);
      }
    }
    return HEAP_BYTES_PER_LIST_BYTE * Math.min(listBytes, MAX_LIST_BYTES);
  }

  public List<RangeResult.Entry> projectEntries(List<RangeResult.Entry> entries) {
    return entries.stream()
        .map(entry -> new RangeResult.Entry(entry.key(), projectResult(entry.result())))
        .toList();
  }

  /** A sibling that is not JSON gets a null value. */
  public ReadResult projectResult(ReadResult result) {
    List<Version> siblings = new ArrayList<>(result.siblings().size());
    for (Version sibling : result.siblings()) {
      byte[] fields = projectValue(Objects.requireNonNull(sibling.value()));
      siblings.add(sibling.withPayload(fields == null ? 0 : fields.length, fields, 0));
    }
    return new ReadResult(result.context(), siblings, result.source(), result.time());
  }

  /**
   * Returns an object with the selected fields that {@code value} has, or null if it is not JSON.
   */
  public byte @Nullable [] projectValue(byte[] value) {
    var scanner = new JsonScanner(value);
    ByteBuf output = Unpooled.buffer(INITIAL_OUTPUT_BYTES).writeByte('{');
    try {
      if (scanner.tryEnterObject()) {
        copyMembers(scanner, root, output);
      } else {
        scanner.skipValue();
      }
      scanner.requireEnd();
    } catch (JsonScanner.SyntaxException e) {
      return null;
    }
    return ByteBufUtil.getBytes(output.writeByte('}'));
  }

  /**
   * Returns the JSON of each distinct path in the order of the list, with null for an absent one.
   * All are absent if {@code value} is not a JSON object.
   */
  public byte[][] findValues(byte[] value) {
    byte[][] values = new byte[pathCount][];
    try {
      findValues(new JsonScanner(value), root, value, values);
      return values;
    } catch (JsonScanner.SyntaxException e) {
      return new byte[pathCount][];
    }
  }

  private static void findValues(
      JsonScanner scanner, @Nullable Member member, byte[] json, byte[][] values)
      throws JsonScanner.SyntaxException {
    int startIndex = scanner.getIndex();
    if (member != null && scanner.tryEnterObject()) {
      for (boolean isFirst = true; scanner.nextMember(isFirst); isFirst = false) {
        findValues(scanner, member.findChild(scanner), json, values);
      }
    } else {
      scanner.skipValue();
    }
    if (member != null && member.isSelected) {
      values[member.pathIndex] = Arrays.copyOfRange(json, startIndex, scanner.getIndex());
    }
  }

  /** Reads to the end of the current object, and returns whether it has a selected field. */
  private static boolean copyMembers(JsonScanner scanner, Member parent, ByteBuf output)
      throws JsonScanner.SyntaxException {
    boolean hasField = false;
    for (boolean isFirst = true; scanner.nextMember(isFirst); isFirst = false) {
      Member member = parent.findChild(scanner);
      if (member == null || (!member.isSelected && !scanner.tryEnterObject())) {
        scanner.skipValue();
        continue;
      }
      int startIndex = output.writerIndex();
      if (hasField) {
        output.writeByte(',');
      }
      output.writeBytes(member.prefix);
      if (member.isSelected) {
        scanner.copyValue(output);
        hasField = true;
      } else if (copyMembers(scanner, member, output.writeByte('{'))) {
        output.writeByte('}');
        hasField = true;
      } else {
        output.writerIndex(startIndex);
      }
    }
    return hasField;
  }
}
