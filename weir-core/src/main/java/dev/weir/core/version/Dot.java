package dev.weir.core.version;

/**
 * The identity of one write to one key.
 *
 * @param sequence the writer's sequence, or the generated actor's counter; not negative
 * @param digest for a writer, the hash of the operation, context and value, which separates two
 *     different writes with one sequence; 0 for a generated actor
 */
public record Dot(Actor actor, long sequence, long digest) implements Comparable<Dot> {
  @Override
  public int compareTo(Dot other) {
    int order = actor.compareTo(other.actor);
    if (order == 0) {
      order = Long.compare(sequence, other.sequence);
    }
    return order != 0 ? order : Long.compare(digest, other.digest);
  }
}
