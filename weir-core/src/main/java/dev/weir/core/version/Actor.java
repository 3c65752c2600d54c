package dev.weir.core.version;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;

/**
 * A source of dots for one key: a client's writer id, or a random id that a coordinator generated
 * for writes without a writer. {@code id} is never modified. The origins of one id are adjacent in
 * the order of actors.
 */
public record Actor(boolean isWriter, byte[] id, ClusterOrigin origin)
    implements Comparable<Actor> {
  public Actor(boolean isWriter, byte[] id) {
    this(isWriter, id, ClusterOrigin.LOCAL);
  }

  public Actor withOrigin(ClusterOrigin newOrigin) {
    return newOrigin.equals(origin) ? this : new Actor(isWriter, id, newOrigin);
  }

  boolean hasSameId(Actor other) {
    return isWriter == other.isWriter && Arrays.equals(id, other.id);
  }

  public long getHash() {
    return Key.HASHER.hashBytesToLong(id) + (isWriter ? 1 : 0) + origin.getHash();
  }

  @Override
  public int compareTo(Actor other) {
    int order = Boolean.compare(isWriter, other.isWriter);
    if (order == 0) {
      order = Arrays.compareUnsigned(id, other.id);
    }
    return order != 0 ? order : origin.compareTo(other.origin);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof Actor actor && hasSameId(actor) && Objects.equals(origin, actor.origin);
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
