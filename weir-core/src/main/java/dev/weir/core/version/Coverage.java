package dev.weir.core.version;

import java.util.Arrays;
import java.util.stream.LongStream;

/** The set of one actor's dots that a {@link VersionVector} has seen. Immutable. */
sealed interface Coverage {
  boolean covers(Dot dot);

  /** Returns the union with {@code other}, which belongs to the same actor. */
  Coverage merge(Coverage other);

  static Coverage of(Dot dot) {
    return dot.actor().isWriter()
        ? new Prefix(dot.sequence(), new long[] {dot.digest()})
        : new Ranges(new long[] {dot.sequence(), dot.sequence()});
  }

  /**
   * A writer's dots: all below {@code sequence}, and those at it with the sorted {@code digests}.
   */
  record Prefix(long sequence, long[] digests) implements Coverage {
    @Override
    public boolean covers(Dot dot) {
      return dot.sequence() < sequence
          || (dot.sequence() == sequence && Arrays.binarySearch(digests, dot.digest()) >= 0);
    }

    @Override
    public Coverage merge(Coverage other) {
      var prefix = (Prefix) other;
      if (sequence != prefix.sequence) {
        return sequence > prefix.sequence ? this : prefix;
      }
      if (Arrays.equals(digests, prefix.digests)) {
        return this;
      }
      LongStream union = LongStream.concat(Arrays.stream(digests), Arrays.stream(prefix.digests));
      return new Prefix(sequence, union.sorted().distinct().toArray());
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Prefix prefix
          && sequence == prefix.sequence
          && Arrays.equals(digests, prefix.digests);
    }

    @Override
    public int hashCode() {
      return 31 * Long.hashCode(sequence) + Arrays.hashCode(digests);
    }

    @Override
    public String toString() {
      return ".." + sequence + Arrays.toString(digests);
    }
  }

  /**
   * A generated actor's dots, exactly: its writes do not replace each other, so a gap matters.
   *
   * @param bounds inclusive first and last counters of sorted ranges that do not touch
   */
  record Ranges(long[] bounds) implements Coverage {
    @Override
    public boolean covers(Dot dot) {
      int index = Arrays.binarySearch(bounds, dot.sequence());
      return index >= 0 || (-index - 1) % 2 == 1;
    }

    @Override
    public Coverage merge(Coverage other) {
      long[] otherBounds = ((Ranges) other).bounds;
      long[] union = new long[bounds.length + otherBounds.length];
      int length = 0;
      int index = 0;
      int otherIndex = 0;
      while (index < bounds.length || otherIndex < otherBounds.length) {
        long first;
        long last;
        if (otherIndex == otherBounds.length
            || (index < bounds.length && bounds[index] <= otherBounds[otherIndex])) {
          first = bounds[index++];
          last = bounds[index++];
        } else {
          first = otherBounds[otherIndex++];
          last = otherBounds[otherIndex++];
        }
        if (length > 0 && first - 1 <= union[length - 1]) {
          union[length - 1] = Math.max(union[length - 1], last);
        } else {
          union[length++] = first;
          union[length++] = last;
        }
      }
      return new Ranges(Arrays.copyOf(union, length));
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Ranges ranges && Arrays.equals(bounds, ranges.bounds);
    }

    @Override
    public int hashCode() {
      return Arrays.hashCode(bounds);
    }

    @Override
    public String toString() {
      return Arrays.toString(bounds);
    }
  }
}
