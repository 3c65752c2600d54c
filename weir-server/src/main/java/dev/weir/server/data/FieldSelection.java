package dev.weir.server.data;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.range.RangeResult;
import dev.weir.core.version.Version;
import dev.weir.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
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
  private static final int HEAP_BYTES_PER_LIST_BYTE = 160;

  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(UTF_8);

  /** No number is converted, so none is too long. Colliding names only reset the symbol table. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNumberLength(Limits.MAX_VALUE_BYTES).build())
          .build();

  private static final class Member {
    final byte[] quotedName;
    final Map<String, Member> children = new HashMap<>();

    /** Whether a path ends here, which also selects all members below. */
    boolean isSelected;

    Member(String name) {
      quotedName = JsonStringEncoder.getInstance().quoteAsUTF8(name);
    }
  }

  private final Member root = new Member("");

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
        member = member.children.computeIfAbsent(name, Member::new);
      }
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
    int markBytes = BYTE_ORDER_MARK.length;
    byte[] json =
        value.length > markBytes
                && Arrays.equals(value, 0, markBytes, BYTE_ORDER_MARK, 0, markBytes)
            ? Arrays.copyOfRange(value, markBytes, value.length)
            : value;
    ByteBuf output = Unpooled.buffer();
    try (JsonParser parser = FACTORY.createParser(json)) {
      JsonToken first = parser.nextToken();
      output.writeByte('{');
      if (first == JsonToken.START_OBJECT) {
        copyMembers(parser, json, root, output);
      } else {
        parser.skipChildren();
      }
      output.writeByte('}');
      // Jackson accepts overlong sequences and encoded surrogates.
      return first != null && parser.nextToken() == null && ByteBufUtil.isText(output, UTF_8)
          ? ByteBufUtil.getBytes(output)
          : null;
    } catch (IOException e) {
      return null;
    }
  }

  /** Reads to the end of the current object, and returns whether it has a selected field. */
  private static boolean copyMembers(JsonParser parser, byte[] json, Member parent, ByteBuf output)
      throws IOException {
    boolean hasField = false;
    for (String name; (name = parser.nextFieldName()) != null; ) {
      Member member = parent.children.get(name);
      JsonToken token = parser.nextToken();
      if (member == null || (!member.isSelected && token != JsonToken.START_OBJECT)) {
        parser.skipChildren();
        continue;
      }
      int startIndex = output.writerIndex();
      if (hasField) {
        output.writeByte(',');
      }
      output.writeByte('"').writeBytes(member.quotedName).writeByte('"').writeByte(':');
      if (member.isSelected) {
        copyValue(parser, json, output);
        hasField = true;
      } else if (copyMembers(parser, json, member, output.writeByte('{'))) {
        output.writeByte('}');
        hasField = true;
      } else {
        output.writerIndex(startIndex);
      }
    }
    return hasField;
  }

  /** Copies the bytes of the current value, without the whitespace between its tokens. */
  private static void copyValue(JsonParser parser, byte[] json, ByteBuf output) throws IOException {
    int index = (int) parser.currentTokenLocation().getByteOffset();
    parser.skipChildren().finishToken();
    int endIndex = (int) parser.currentLocation().getByteOffset();
    for (boolean isInString = false; index < endIndex; index++) {
      byte next = json[index];
      if (isInString || next > ' ') {
        output.writeByte(next);
      }
      if (next == '\\') {
        output.writeByte(json[++index]);
      }
      isInString ^= next == '"';
    }
  }
}
