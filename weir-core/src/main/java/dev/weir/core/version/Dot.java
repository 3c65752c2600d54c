package dev.weir.core.version;

/**
 * The identity of one write to one key.
 *
 * @param epoch raised by a writer that restarts its sequences; 0 for a generated actor
 * @param sequence the writer's sequence, or the generated actor's counter; not negative
 * @param digest for a writer, the hash of the operation, context and value, which separates two
 *     different writes with one sequence; 0 for a generated actor
 */
public record Dot(Actor actor, long epoch, long sequence, long digest) implements Comparable<Dot> {
  public Dot(Actor actor, long sequence, long digest) {
    this(actor, 0, sequence, digest);
  }

  public Dot withOrigin(ClusterOrigin origin) {
    return new Dot(actor.withOrigin(origin), epoch, sequence, digest);
  }

  /** Orders two dots of one writer: a later one replaces an earlier one. */
  public int comparePosition(Dot other) {
    int order = Long.compare(epoch, other.epoch);
    return order != 0 ? order : Long.compare(sequence, other.sequence);
  }

  int compareWithinActor(Dot other) {
    int order = comparePosition(other);
    return order != 0 ? order : Long.compare(digest, other.digest);
  }

  /** Returns a hash of all but the actor. */
  public long getHash() {
    return Key.HASHER.hashLongLongLongToLong(epoch, sequence, digest);
  }

  @Override
  public int compareTo(Dot other) {
    int order = actor.compareTo(other.actor);
    return order != 0 ? order : compareWithinActor(other);
  }
}
