package dev.weir.core.version;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Gives each write its dot, on the coordinator, with no disk or network access.
 *
 * <p>Invariant: a generated dot is never reused. A key's counter lives only in this object, and a
 * key without one gets a new random actor. Consecutive counters keep the vector of a
 * read-modify-write chain at one range per coordinator.
 *
 * <p>Thread ownership: the event loop.
 */
public final class DotGenerator {
  private static final int MAX_COUNTER_COUNT = 16_384;

  /** Makes a collision among the actors of one key negligible. */
  private static final int ACTOR_ID_BYTES = 10;

  private static final long EMPTY_CONTEXT_HASH = VersionVector.EMPTY.getHash();

  private final RandomGenerator random;

  /** By key hash. Two keys that share a counter only leave gaps in each other's ranges. */
  private final Map<Long, Dot> lastDots = new LinkedHashMap<>(16, 0.75f, true);

  public DotGenerator(RandomGenerator random) {
    this.random = random;
  }

  /** Returns the same dot for the same operation on every node. A null value is a delete. */
  public static Dot createWriterDot(
      byte[] writer, long sequence, byte @Nullable [] value, VersionVector context) {
    long valueHash = value == null ? 0 : Key.HASHER.hashBytesToLong(value);
    long contextHash = context.getActorCount() == 0 ? EMPTY_CONTEXT_HASH : context.getHash();
    long digest = Key.HASHER.hashLongLongToLong(valueHash, contextHash);
    return new Dot(new Actor(true, writer), sequence, digest);
  }

  public Dot generateDot(Key key) {
    Dot last = lastDots.get(key.getHash());
    Dot next =
        last == null ? new Dot(createActor(), 0, 0) : new Dot(last.actor(), last.sequence() + 1, 0);
    lastDots.put(key.getHash(), next);
    if (lastDots.size() > MAX_COUNTER_COUNT) {
      lastDots.remove(lastDots.keySet().iterator().next());
    }
    return next;
  }

  private Actor createActor() {
    byte[] id = new byte[ACTOR_ID_BYTES];
    random.nextBytes(id);
    return new Actor(false, id);
  }
}
