package dev.weir.core.version;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;

/**
 * A source of dots for one key: a client's writer id, or a random id that a coordinator generated
 * for writes without a writer. {@code id} is never modified.
 */
public record Actor(boolean isWriter, byte[] id) implements Comparable<Actor> {
  long getHash() {
    return Key.HASHER.hashBytesToLong(id) + (isWriter ? 1 : 0);
  }

  @Override
  public int compareTo(Actor other) {
    int order = Boolean.compare(isWriter, other.isWriter);
    return order != 0 ? order : Arrays.compareUnsigned(id, other.id);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Actor actor
        && isWriter == actor.isWriter
        && Arrays.equals(id, actor.id);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(id);
  }

  @Override
  public String toString() {
    return isWriter ? new String(id, UTF_8) : "#" + HexFormat.of().formatHex(id);
  }
}
