package dev.weir.server.data;

import dev.weir.core.request.range.ScanCursor;
import dev.weir.core.request.range.ScanQuery;
import dev.weir.core.store.Glob;
import dev.weir.core.store.ScanFilter;
import dev.weir.protocol.Slots;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The unparsed arguments of a scan, over RESP or HTTP. Null means absent. */
public record ScanArguments(
    byte @Nullable [] firstSlot,
    byte @Nullable [] lastSlot,
    byte @Nullable [] match,
    boolean isPersistentOnly,
    byte @Nullable [] cursor,
    byte @Nullable [] limit) {
  private static final Glob ANY_KEY = new Glob(new byte[] {'*'});
  private static final int MAX_SLOT = Slots.SLOT_COUNT - 1;

  /**
   * A node's entry in a feed cursor has at least 17 characters, and about 130 bytes when parsed.
   */
  private static final int CURSOR_EXPANSION_FACTOR = 8;

  /** Returns an upper estimate of the heap that {@code token} takes when it is parsed. */
  public static int estimateCursorBytes(byte[] token) {
    return CURSOR_EXPANSION_FACTOR * token.length;
  }

  /** Throws {@link RequestException} if an argument is invalid. */
  public ScanQuery toQuery(ReadScope scope) {
    long first = firstSlot == null ? 0 : Arguments.parseInteger("SLOTS", firstSlot, 0);
    long last = lastSlot == null ? MAX_SLOT : Arguments.parseInteger("SLOTS", lastSlot, 0);
    if (first > last || last > MAX_SLOT) {
      throw new RequestException(
          "SLOTS needs first <= last <= " + MAX_SLOT + ", but got " + first + " and " + last);
    }
    Glob glob = match == null ? ANY_KEY : parseOption("MATCH", match, Glob::new);
    var filter = new ScanFilter((int) first, (int) last, glob, isPersistentOnly, scope.getKeys());
    return new ScanQuery(
        filter,
        cursor == null
            ? null
            : parseOption(
                "CURSOR",
                cursor,
                token ->
                    ScanCursor.parseToken(
                        scope.decryptCursor(ReadScope.CursorKind.SCAN, token), filter)),
        RangeArguments.parseLimit(limit));
  }

  static <T> T parseOption(String name, byte[] value, Function<byte[], T> parser) {
    try {
      return parser.apply(value);
    } catch (IllegalArgumentException e) {
      throw new RequestException(
          name + " " + Arguments.quoteArgument(value) + " is invalid: " + e.getMessage());
    }
  }
}
