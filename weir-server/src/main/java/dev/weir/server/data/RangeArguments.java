package dev.weir.server.data;

import dev.weir.core.request.range.RangeQuery;
import dev.weir.core.store.KeyBound;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Key;
import dev.weir.protocol.Limits;
import dev.weir.protocol.Slots;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** The unparsed arguments of a range read, over RESP or HTTP. Null means absent. */
public record RangeArguments(
    byte[] tag,
    byte @Nullable [] prefix,
    byte @Nullable [] from,
    byte @Nullable [] to,
    byte @Nullable [] order,
    byte @Nullable [] limit,
    byte @Nullable [] cursor) {
  /** Throws {@link RequestException} if an argument is invalid. */
  public RangeQuery toQuery(ReadScope scope) {
    Key tagKey = parseTag();
    KeyRange range = KeyRange.ofPrefix(tagKey.getOrderHash(), parsePrefix(tagKey), isDescending());
    if (from != null) {
      range = range.raiseLower(KeyBound.below(parseTaggedKey("FROM", from, tagKey)));
    }
    if (to != null) {
      range = range.reduceUpper(KeyBound.above(parseTaggedKey("TO", to, tagKey)));
    }
    if (from != null && to != null && Arrays.compareUnsigned(from, to) > 0) {
      throw new RequestException(
          "FROM %s is above TO %s in byte order; FROM is the lower bound, also with ORDER DESC"
              .formatted(Arguments.quoteArgument(from), Arguments.quoteArgument(to)));
    }
    return new RangeQuery(
        tagKey,
        cursor == null
            ? range
            : range.startAfter(
                parseCursor(
                    scope.decryptCursor(ReadScope.CursorKind.RANGE, cursor), cursor, range)),
        parseLimit(limit),
        scope.getKeys());
  }

  static int parseLimit(byte @Nullable [] limit) {
    long keyCount = limit == null ? Long.MAX_VALUE : Arguments.parseInteger("LIMIT", limit, 1);
    return (int) Math.min(keyCount, Limits.MAX_RANGE_KEY_COUNT);
  }

  /** A tag has the same slot with and without its braces, so cluster clients route both forms. */
  private Key parseTag() {
    boolean hasBraces = tag.length > 1 && tag[0] == '{' && tag[tag.length - 1] == '}';
    byte[] key =
        hasBraces
            ? tag
            : ByteBuffer.allocate(tag.length + 2).put((byte) '{').put(tag).put((byte) '}').array();
    if (Slots.findTagEnd(key) != key.length - 1) {
      throw new RequestException(
          "expected a hash tag such as {17}, but found %s; give a key prefix with PREFIX"
              .formatted(Arguments.quoteArgument(tag)));
    }
    return Arguments.parseKey(key);
  }

  private byte[] parsePrefix(Key tagKey) {
    if (prefix == null) {
      return new byte[0];
    }
    return (Slots.findTagEnd(prefix) < 0
            ? Arguments.parseKey(prefix)
            : parseTaggedKey("PREFIX", prefix, tagKey))
        .getBytes();
  }

  private static Key parseTaggedKey(String name, byte[] bytes, Key tagKey) {
    Key key = Arguments.parseKey(bytes);
    if (!Arrays.equals(key.getTag(), tagKey.getTag())) {
      throw new RequestException(
          "%s must have the hash tag %s, but is %s"
              .formatted(
                  name,
                  Arguments.quoteArgument(tagKey.getBytes()),
                  Arguments.quoteArgument(bytes)));
    }
    return key;
  }

  private boolean isDescending() {
    if (order == null || Arguments.matchesKeyword(order, "ASC")) {
      return false;
    }
    if (!Arguments.matchesKeyword(order, "DESC")) {
      throw new RequestException(
          "ORDER must be ASC or DESC, but is " + Arguments.quoteArgument(order));
    }
    return true;
  }

  /** An error quotes {@code token}, because {@code plainToken} can hold another user's key. */
  private static Key parseCursor(byte[] plainToken, byte[] token, KeyRange range) {
    Key lastKey;
    try {
      lastKey = new Key(Base64.getUrlDecoder().decode(plainToken));
    } catch (IllegalArgumentException e) {
      throw createCursorError(token);
    }
    if (lastKey.getBytes().length > Limits.MAX_KEY_BYTES || !range.contains(lastKey)) {
      throw createCursorError(token);
    }
    return lastKey;
  }

  private static RequestException createCursorError(byte[] token) {
    return new RequestException(
        "CURSOR " + Arguments.quoteArgument(token) + " does not come from a page of this range");
  }
}
