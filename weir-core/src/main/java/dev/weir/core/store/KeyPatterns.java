package dev.weir.core.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The keys that match at least one of several {@link Glob}s. Immutable. */
public final class KeyPatterns {
  public static final KeyPatterns NONE = new KeyPatterns(List.of());
  public static final KeyPatterns ALL = new KeyPatterns(List.of(new Glob(new byte[] {'*'})));

  private static final Codec<List<Glob>> GLOBS_CODEC =
      Codec.listOf(
          Codec.of(
              (glob, output) -> Wire.writeBytes(output, glob.getPattern()),
              input -> new Glob(Wire.readBytes(input))));

  /** {@link #ALL} takes one byte, and no table on the receiver. */
  public static final Codec<KeyPatterns> CODEC =
      Codec.of(
          (patterns, output) ->
              GLOBS_CODEC.encodeNullable(patterns.isAll() ? null : List.of(patterns.globs), output),
          input -> {
            List<Glob> globs = GLOBS_CODEC.decodeNullable(input);
            return globs == null ? ALL : new KeyPatterns(globs);
          });

  private final Glob[] globs;

  private KeyPatterns(List<Glob> globs) {
    this.globs = globs.toArray(Glob[]::new);
  }

  /** Throws {@link IllegalArgumentException} if a pattern is invalid. */
  public static KeyPatterns compilePatterns(List<String> patterns) {
    var compiled = new KeyPatterns(patterns.stream().map(KeyPatterns::compileGlob).toList());
    return patterns.contains("*") ? ALL : compiled;
  }

  private static Glob compileGlob(String pattern) {
    try {
      return new Glob(pattern.getBytes(UTF_8));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("'" + pattern + "' is invalid: " + e.getMessage(), e);
    }
  }

  public boolean matches(byte[] key) {
    if (isAll()) {
      return true;
    }
    for (Glob glob : globs) {
      if (glob.matches(key)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the parts of {@code range} whose keys start with the literal prefix of a pattern. They
   * are disjoint and in scan order. {@code range} lies within {@code orderHash}.
   */
  public List<KeyRange> narrowRange(KeyRange range, long orderHash) {
    if (isAll()) {
      return List.of(range);
    }
    List<KeyRange> parts = new ArrayList<>();
    KeyRange remainder = range;
    for (byte[] prefix :
        Stream.of(globs).map(Glob::getLiteralPrefix).sorted(Arrays::compareUnsigned).toList()) {
      KeyBound upper = KeyBound.abovePrefix(orderHash, prefix);
      KeyRange part = remainder.raiseLower(new KeyBound(orderHash, prefix)).reduceUpper(upper);
      if (part.lower().isBelow(part.upper())) {
        parts.add(part);
      }
      remainder = remainder.raiseLower(upper);
    }
    if (range.isReversed()) {
      Collections.reverse(parts);
    }
    return parts;
  }

  public boolean isEmpty() {
    return globs.length == 0;
  }

  private boolean isAll() {
    return this == ALL;
  }
}
