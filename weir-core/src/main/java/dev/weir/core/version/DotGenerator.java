package dev.weir.core.version;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Gives each write its dot, on the coordinator, with no disk or network access.
 *
 * <p>Invariant: a generated dot is never reused on one key. Actors and counters live only in this
 * object. Consecutive counters keep the vector of a read-modify-write chain at one range per
 * coordinator.
 *
 * <p>Invariant: an actor has few gaps, because no floor reduces an actor that is in use. A key
 * whose counter was evicted therefore gets a new actor, unless its TTL is short. It then keeps the
 * actor, so that its next writes cover the expired values, and with them the gap.
 *
 * <p>Thread ownership: the event loop.
 */
public final class DotGenerator {
  /**
   * A new dot.
   *
   * @param expired earlier writes of its actor that have expired or were refused, for the new write
   *     to replace. A key that gets a stream of such writes then stays small without any
   *     collection.
   */
  public record Generated(Dot dot, VersionVector expired) {}

  /** How a write with a generated dot ended. */
  public enum Outcome {
    STORED,
    REFUSED,
    UNKNOWN
  }

  /** The scope of the dots that no other node confirms. */
  public static final long DEFAULT_SCOPE = 0;

  private static final int MAX_COUNTER_COUNT = 16_384;

  /**
   * With a longer TTL, the sibling limit admits too few values in the default grace period to reach
   * the metadata limit.
   */
  private static final long MAX_SHARED_TTL_MS = (1 << 18) - 1;

  /** Per key and coordinator, within the grace period plus the TTL of a short-lived value. */
  private static final int MAX_SINGLE_DOT_COUNT = 8;

  /** Each run of writes with an unknown outcome may leave a gap that no write may cover. */
  private static final int MAX_UNKNOWN_RANGE_COUNT = 16;

  /** Makes a collision among the actors of one key negligible. */
  private static final int ACTOR_ID_BYTES = 10;

  /** Part of the stored digests. */
  private static final long EMPTY_CONTEXT_HASH = Key.HASHER.hashStream().getAsLong();

  /** The writes of one actor, to any key. Those below {@code expiredCount} have expired. */
  private static final class ActorState {
    final Actor actor;

    /** Exceeds every counter that the actor has used. */
    long count;

    long latestExpiryMs = Long.MIN_VALUE;
    long expiredCount;

    /** The writes below this count have all expired at {@link #pendingExpiryMs}. */
    long pendingCount;

    long pendingExpiryMs = Long.MIN_VALUE;

    ActorState(Actor actor) {
      this.actor = actor;
    }

    void recordExpiry(long ttlMs, long monotonicMs) {
      if (pendingExpiryMs <= monotonicMs) {
        expiredCount = pendingCount;
        pendingCount = count;
        pendingExpiryMs = latestExpiryMs;
      }
      latestExpiryMs =
          ttlMs == Version.NEVER_EXPIRES
              ? Version.NEVER_EXPIRES
              : Math.max(latestExpiryMs, monotonicMs + ttlMs);
    }
  }

  /** The writes of one actor to one key. */
  private static final class Counter {
    final ActorState actorState;
    final Actor actor;
    long count;

    /** The refused writes and skipped counters that no stored write covers yet. */
    @Nullable RangeCoverage refused;

    /** The writes with an unknown outcome that no stored write covers yet. */
    @Nullable RangeCoverage unknown;

    Counter(ActorState actorState) {
      this.actorState = actorState;
      actor = actorState.actor;
      count = actorState.count;
    }

    RangeCoverage addRange(@Nullable RangeCoverage ranges, long first, long last) {
      var added = new RangeCoverage(actor, new long[] {first, last}, 0, 0);
      return ranges == null ? added : ranges.merge(added);
    }
  }

  private final RandomGenerator random;

  /** By a hash of the key, the scope and the TTL. */
  private final Map<Long, Counter> counters = new LinkedHashMap<>(16, 0.75f, true);

  /** By the scope plus the number of leading zeros of the TTL. */
  private final Map<Long, ActorState> sharedActors = new LinkedHashMap<>(16, 0.75f, true);

  /** By key hash, the monotonic time from which a write may take a single dot. */
  private final Map<Long, Long> nextSingleDotTimesMs = new LinkedHashMap<>(16, 0.75f, true);

  private long stampOffsetMs;
  private long wallOffsetMs;
  private ClusterOrigin origin = ClusterOrigin.LOCAL;

  public DotGenerator(RandomGenerator random) {
    this.random = random;
  }

  /** Returns the same dot for the same operation on every node. A null value is a delete. */
  public static Dot createWriterDot(
      byte[] writer,
      long epoch,
      long sequence,
      byte @Nullable [] value,
      byte @Nullable [] context) {
    long valueHash = value == null ? 0 : Key.HASHER.hashBytesToLong(value);
    return deriveWriterDot(writer, epoch, sequence, valueHash, context);
  }

  /** As {@link #createWriterDot}, for a value whose hash is known. */
  public static Dot deriveWriterDot(
      byte[] writer, long epoch, long sequence, long valueHash, byte @Nullable [] context) {
    long contextHash = context == null ? EMPTY_CONTEXT_HASH : Key.HASHER.hashBytesToLong(context);
    long digest = Key.HASHER.hashLongLongToLong(valueHash, contextHash);
    return new Dot(new Actor(true, writer), epoch, sequence, digest);
  }

  /** Returns the only dot of an actor that every node derives from {@code version} alike. */
  public static Dot deriveDot(Version version) {
    Dot dot = version.dot();
    long timeHash =
        Key.HASHER.hashLongLongLongToLong(
            version.timestampMs(), version.horizonMs(), version.writtenAtMs());
    long hash = Key.HASHER.hashLongLongLongToLong(dot.actor().getHash(), dot.getHash(), timeHash);
    return new Dot(
        new Actor(false, ByteBuffer.allocate(ACTOR_ID_BYTES).putLong(hash).array()), 0, 0);
  }

  /**
   * Returns the dot of the tombstone that stands in for {@code version} after a merge has absorbed
   * it. It differs from {@link #deriveDot}, which release 0.4.1 stored for another purpose.
   */
  public static Dot deriveAbsorbedWriteDot(Version version) {
    return deriveDot(version.withDot(deriveDot(version)));
  }

  /** Returns the dot under which a restore saves the value of {@code version}. */
  public static Dot deriveSavedValueDot(Version version) {
    return deriveDot(version.withDot(deriveAbsorbedWriteDot(version)));
  }

  /** As the other overload, in {@link #DEFAULT_SCOPE}. */
  public Generated generateDot(Key key, long ttlMs, long monotonicMs) {
    return generateDot(key, DEFAULT_SCOPE, ttlMs, monotonicMs);
  }

  /**
   * An actor's writes share one bound, so it takes TTLs within a factor of two only.
   *
   * @param scope no actor serves two scopes, even if the random numbers repeat
   * @param ttlMs 0 for a delete, and {@link Version#NEVER_EXPIRES} for a value without a TTL
   * @param monotonicMs this process's monotonic time, which no clock error advances
   */
  public Generated generateDot(Key key, long scope, long ttlMs, long monotonicMs) {
    Counter counter =
        counters.computeIfAbsent(
            computeCounterId(key, scope, ttlMs), unused -> new Counter(selectActor(scope, ttlMs)));
    evictExcessEntry(counters);
    evictExcessEntry(sharedActors);
    ActorState actorState = counter.actorState;
    actorState.recordExpiry(ttlMs, monotonicMs);
    if (counter.count < actorState.pendingCount) {
      counter.refused =
          counter.addRange(counter.refused, counter.count, actorState.pendingCount - 1);
      counter.count = actorState.pendingCount;
    }
    actorState.count = Math.max(actorState.count, counter.count + 1);
    RangeCoverage replaced =
        actorState.expiredCount == 0
            ? counter.refused
            : counter.addRange(counter.refused, 0, actorState.expiredCount - 1);
    return new Generated(
        new Dot(counter.actor, counter.count++, 0),
        replaced == null ? VersionVector.EMPTY : VersionVector.of(replaced));
  }

  /**
   * Returns the only dot of a new actor. A process that resumes from a memory snapshot repeats it
   * only for the same {@code requestHash}, so it needs no confirmation.
   */
  public Dot generateSingleDot(long requestHash) {
    return new Dot(createActor(requestHash), 0, 0);
  }

  /**
   * Returns whether a write may call {@link #generateSingleDot}. The actor of such a dot outlasts
   * its value, whether that expires or is replaced, so a stream of them would reach the key's
   * metadata limit.
   *
   * @param ttlMs as for {@link #generateDot}
   */
  public boolean tryReserveSingleDot(Key key, long ttlMs, long graceMs, long monotonicMs) {
    if (monotonicMs < nextSingleDotTimesMs.getOrDefault(key.getHash(), Long.MIN_VALUE)) {
      return false;
    }
    long periodMs = Math.min(ttlMs, MAX_SHARED_TTL_MS) + graceMs;
    nextSingleDotTimesMs.put(key.getHash(), monotonicMs + periodMs / MAX_SINGLE_DOT_COUNT);
    evictExcessEntry(nextSingleDotTimesMs);
    return true;
  }

  private static void evictExcessEntry(Map<Long, ?> cache) {
    if (cache.size() > MAX_COUNTER_COUNT) {
      cache.remove(cache.keySet().iterator().next());
    }
  }

  private ActorState selectActor(long scope, long ttlMs) {
    return ttlMs == 0 || ttlMs > MAX_SHARED_TTL_MS
        ? new ActorState(createActor(scope))
        : sharedActors.computeIfAbsent(
            scope + Long.numberOfLeadingZeros(ttlMs), unused -> new ActorState(createActor(scope)));
  }

  /** As the other overload, in {@link #DEFAULT_SCOPE}. */
  public void finishWrite(Key key, KeyState write, Outcome outcome) {
    finishWrite(key, DEFAULT_SCOPE, write, outcome);
  }

  /** Takes the outcome of {@code write}, whose dot came from {@link #generateDot}. */
  public void finishWrite(Key key, long scope, KeyState write, Outcome outcome) {
    Version version = write.versions().get(0);
    long counterId =
        computeCounterId(
            key, scope, version.kind() == Version.Kind.TOMBSTONE ? 0 : version.getTtlMs());
    Counter counter = counters.get(counterId);
    if (counter == null || !counter.actor.equals(version.dot().actor())) {
      return;
    }
    long sequence = version.dot().sequence();
    switch (outcome) {
      case STORED -> {
        var stored =
            (RangeCoverage) Objects.requireNonNull(write.vector().findCoverage(counter.actor));
        counter.refused = counter.refused == null ? null : counter.refused.removeRanges(stored);
        counter.unknown = counter.unknown == null ? null : counter.unknown.removeRanges(stored);
      }
      case REFUSED -> counter.refused = counter.addRange(counter.refused, sequence, sequence);
      case UNKNOWN -> {
        counter.unknown = counter.addRange(counter.unknown, sequence, sequence);
        if (counter.unknown.getEntryCount() > MAX_UNKNOWN_RANGE_COUNT) {
          counters.remove(counterId);
        }
      }
    }
  }

  private static long computeCounterId(Key key, long scope, long ttlMs) {
    return key.getHash() + scope + Long.numberOfLeadingZeros(ttlMs);
  }

  /**
   * Takes each clock's lead over monotonic time. After a jump of either, the process may have
   * resumed from a memory snapshot, whose counters and random numbers have been used already.
   */
  public void followClocks(long newStampOffsetMs, long newWallOffsetMs) {
    if (Math.abs(newStampOffsetMs - stampOffsetMs) > Version.MAX_CLOCK_SKEW_MS
        || Math.abs(newWallOffsetMs - wallOffsetMs) > Version.MAX_CLOCK_SKEW_MS) {
      stampOffsetMs = newStampOffsetMs;
      wallOffsetMs = newWallOffsetMs;
      dropActors();
    }
  }

  /** Takes the origin of the current loss epoch, which no actor outlives. */
  public void followOrigin(ClusterOrigin newOrigin) {
    if (!newOrigin.equals(origin)) {
      origin = newOrigin;
      dropActors();
    }
  }

  /** Gives every later dot a new actor. */
  public void dropActors() {
    counters.clear();
    sharedActors.clear();
  }

  private Actor createActor(long scope) {
    byte[] id = new byte[ACTOR_ID_BYTES];
    random.nextBytes(id);
    ByteBuffer buffer = ByteBuffer.wrap(id);
    buffer.putLong(
        0,
        buffer.getLong(0) ^ Key.HASHER.hashLongLongLongToLong(stampOffsetMs, wallOffsetMs, scope));
    return new Actor(false, id, origin);
  }
}
