package dev.weir.core.user;

import dev.weir.core.store.KeyPatterns;
import java.util.List;

/** What a user may do: the globs of the keys that it may read and write, and its role. */
public record Grants(List<String> read, List<String> write, Role role) {
  public static final Grants NONE = new Grants(List.of(), List.of(), Role.NONE);

  /** Bounds the time of a check, and the size of a scan's request to a replica. */
  public static final int MAX_PATTERN_COUNT = 16;

  public Grants {
    read = List.copyOf(read);
    write = List.copyOf(write);
  }

  /** Throws {@link IllegalArgumentException} unless a user may have {@code patterns}. */
  public static void checkPatterns(String name, List<String> patterns) {
    if (patterns.size() > MAX_PATTERN_COUNT) {
      throw new IllegalArgumentException(
          "%s has %d patterns; the limit is %d"
              .formatted(name, patterns.size(), MAX_PATTERN_COUNT));
    }
    if (patterns.stream().anyMatch(pattern -> pattern == null || pattern.isEmpty())) {
      throw new IllegalArgumentException(name + " has an empty pattern");
    }
    KeyPatterns.compilePatterns(patterns);
  }

  @Override
  public String toString() {
    return "read=%s write=%s role=%s".formatted(read, write, role.getLowerCaseName());
  }
}
