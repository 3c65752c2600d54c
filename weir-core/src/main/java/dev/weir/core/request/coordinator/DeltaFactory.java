package dev.weir.core.request.coordinator;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.context.NodeContext;
import dev.weir.core.ring.Topology;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.WriteRule;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.ContextToken;
import dev.weir.core.version.Dot;
import dev.weir.core.version.DotGenerator;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.core.version.WriteTime;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.LatestKeyRule;
import dev.weir.protocol.Limits;
import dev.weir.protocol.direct.CompressedValue;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Validates a client's write and turns it into a delta. The write gets its dot and timestamp here,
 * once, so every copy and hedge of it is the same.
 */
final class DeltaFactory {
  private static final long MAX_TTL_SECONDS = TimeUnit.DAYS.toSeconds(100 * 365);
  private static final byte[] NO_BYTES = {};
  private static final ContextToken.Decoded NO_CONTEXT =
      new ContextToken.Decoded(VersionVector.EMPTY, true);

  private final NodeContext context;
  private final Topology topology;
  private final long graceMs;

  DeltaFactory(NodeContext context, Topology topology) {
    this.context = context;
    this.topology = topology;
    this.graceMs = context.settings().get(ClusterMonotonicClock.GRACE);
  }

  /**
   * Validates {@code request}, and returns its context.
   *
   * @throws RefusedException for an invalid request
   */
  ContextToken.Decoded decodeRequest(long clusterId, WriteRequest request) {
    validateRequest(request);
    byte[] token = request.context();
    return token == null ? NO_CONTEXT : decodeContext(clusterId, request.key(), token);
  }

  /** For a request with a writer. */
  KeyState createDelta(WriteRequest request, VersionVector replaced, WriteTime time) {
    return createDelta(request, replaced, time, createWriterDot(request));
  }

  private static Dot createWriterDot(WriteRequest request) {
    byte[] writer = Objects.requireNonNull(request.writer());
    CompressedValue compressed = request.compressedValue();
    return compressed == null
        ? DotGenerator.createWriterDot(
            writer, request.epoch(), request.sequence(), request.value(), request.context())
        : DotGenerator.deriveWriterDot(
            writer,
            request.epoch(),
            request.sequence(),
            compressed.getValueHash(),
            request.context());
  }

  /**
   * For a request without a writer. The delta has the current times.
   *
   * @throws RefusedException if {@code replaced} covers the generated dot
   */
  KeyState generateDelta(
      WriteRequest request, VersionVector replaced, DotGenerator generator, long scope) {
    WriteTime time = context.stamps().getWriteTime();
    long monotonicMs = updateGenerator(generator, time);
    DotGenerator.Generated generated =
        generator.generateDot(
            request.key(), scope, request.value() == null ? 0 : getTtlMs(request), monotonicMs);
    return createDelta(request, replaced.merge(generated.expired()), time, generated.dot());
  }

  /** As {@link DotGenerator#tryReserveSingleDot}. */
  boolean tryReserveSingleDot(WriteRequest request, DotGenerator generator) {
    return generator.tryReserveSingleDot(
        request.key(),
        request.value() == null ? 0 : getTtlMs(request),
        graceMs,
        TimeUnit.NANOSECONDS.toMillis(context.loop().getNanos()));
  }

  /** As {@link #generateDelta}, with {@link DotGenerator#generateSingleDot}. */
  KeyState generateSingleDelta(
      WriteRequest request, VersionVector replaced, DotGenerator generator) {
    WriteTime time = context.stamps().getWriteTime();
    updateGenerator(generator, time);
    long requestHash =
        Key.HASHER
            .hashStream()
            .putLong(request.key().getHash())
            .putLong(time.stampMs())
            .putLong(replaced.getHash())
            .putLong(request.value() == null ? 0 : getTtlMs(request))
            .putByteArray(Objects.requireNonNullElse(request.value(), NO_BYTES))
            .getAsLong();
    return createDelta(request, replaced, time, generator.generateSingleDot(requestHash));
  }

  /** Returns the monotonic time. */
  private long updateGenerator(DotGenerator generator, WriteTime time) {
    long monotonicMs = TimeUnit.NANOSECONDS.toMillis(context.loop().getNanos());
    generator.followOrigin(Objects.requireNonNull(topology.getView()).getGeneratedOrigin());
    generator.followClocks(time.stampMs() - monotonicMs, time.wallMs() - monotonicMs);
    return monotonicMs;
  }

  private static long getTtlMs(WriteRequest request) {
    return request.ttlSeconds() == 0
        ? Version.NEVER_EXPIRES
        : TimeUnit.SECONDS.toMillis(request.ttlSeconds());
  }

  /**
   * Also builds a delta again after a node refused its times. It keeps its dot, so that a context
   * which saw an earlier copy replaces it. A generated dot must keep its horizon too, because a
   * floor may already cover the earlier one.
   *
   * @throws RefusedException if {@code replaced} covers a generated {@code dot}
   */
  KeyState createDelta(WriteRequest request, VersionVector replaced, WriteTime time, Dot dot) {
    long ttlMs = getTtlMs(request);
    boolean hasTtl = ttlMs != Version.NEVER_EXPIRES;
    long expiresAtMs = hasTtl ? time.wallMs() + ttlMs : ttlMs;
    Version version =
        createVersion(request, dot, time.wallMs(), expiresAtMs)
            .withStamp(time.stampMs(), time.horizonMs())
            .withUnconfirmed(hasTtl && !request.isDelete() && context.stamps().isUnconfirmed(time));
    if (findRefusal(replaced, version) != null) {
      // This delta is only checked, since the write that the context saw may be lost.
      replaced = VersionVector.EMPTY;
    }
    long boundMs = Bounds.computeNewWriteBoundMs(version, graceMs);
    KeyState delta = KeyState.ofDatedWrite(version, boundMs, replaced);
    // No read can have seen the dot that was just generated.
    if (delta.versions().isEmpty()) {
      throw createContextRefusal();
    }
    return delta;
  }

  private static Version createVersion(
      WriteRequest request, Dot dot, long wallMs, long expiresAtMs) {
    CompressedValue compressed = request.compressedValue();
    if (compressed != null) {
      return Version.ofValue(dot, wallMs, expiresAtMs, NO_BYTES).withCompressedValue(compressed);
    }
    byte[] value = request.value();
    return value == null
        ? Version.ofTombstone(dot, wallMs)
        : Version.ofValue(dot, wallMs, expiresAtMs, value);
  }

  /** Returns the refusal of a write whose own context has seen a higher sequence, or else null. */
  static @Nullable ApplyResult findRefusal(VersionVector replaced, Version version) {
    return replaced.isEmpty()
        ? null
        : WriteRule.findRefusal(new KeyState(replaced, List.of()), version);
  }

  static String describeSuperseded(Dot dot, ApplyResult refusal) {
    return describePosition(dot.epoch(), dot.sequence())
        + " of writer "
        + dot.actor()
        + " is replaced by "
        + (refusal.hasHigherPosition(dot) ? "" : "a write that had seen ")
        + describePosition(refusal.currentEpoch(), refusal.currentSequence())
        + refusal.term().getMessageSuffix();
  }

  private static String describePosition(long epoch, long sequence) {
    return "sequence " + sequence + (epoch == 0 ? "" : " in epoch " + epoch);
  }

  static void checkLength(String name, byte @Nullable [] bytes, int maxBytes) {
    checkLength(name, bytes == null ? 0 : bytes.length, maxBytes);
  }

  private static void checkLength(String name, int byteCount, int maxBytes) {
    if (byteCount > maxBytes) {
      throw new RefusedException(
          ErrorCode.TOOLARGE, name + " has " + byteCount + " bytes; the limit is " + maxBytes);
    }
  }

  static void validateRequest(WriteRequest request) {
    checkLength("value", request.getValueLength(), Limits.MAX_VALUE_BYTES);
    checkLength("writer", request.writer(), Limits.MAX_WRITER_BYTES);
    if (request.writer() != null && request.sequence() < 0) {
      throw new RefusedException(ErrorCode.ERR, "sequence " + request.sequence() + " is negative");
    }
    if (request.epoch() < 0) {
      throw new RefusedException(ErrorCode.ERR, "epoch " + request.epoch() + " is negative");
    }
    if (request.ttlSeconds() < 0 || request.ttlSeconds() > MAX_TTL_SECONDS) {
      throw new RefusedException(
          ErrorCode.ERR,
          "TTL " + request.ttlSeconds() + " is outside 1.." + MAX_TTL_SECONDS + " seconds");
    }
    if (request.isDelete() && request.writer() == null && request.context() == null) {
      throw new RefusedException(
          ErrorCode.ERR, "a delete needs a writer and sequence, a context, or both");
    }
    if (request.latestKey() != null) {
      validateLatestKey(request, request.latestKey().getBytes());
    }
  }

  /** A context and a generated dot belong to one key, so neither can serve a second one. */
  private static void validateLatestKey(WriteRequest request, byte[] latestKey) {
    checkLength("the LATEST key", latestKey, Limits.MAX_KEY_BYTES);
    String violation =
        request.isDelete() || request.writer() == null || request.context() != null
            ? "LATEST needs a put with WRITER and SEQ, and without CONTEXT"
            : LatestKeyRule.findViolation(request.key().getBytes(), latestKey);
    if (violation != null) {
      throw new RefusedException(ErrorCode.ERR, violation);
    }
  }

  private ContextToken.Decoded decodeContext(long clusterId, Key key, byte[] token) {
    ContextToken.Decoded decoded;
    try {
      decoded =
          ContextToken.decode(
              clusterId, key, token, context.stamps().getMillis(), context.network());
    } catch (IllegalArgumentException e) {
      throw createContextRefusal();
    }
    int entryCount = decoded.context().countEntries();
    if (entryCount > Limits.MAX_CONTEXT_ENTRY_COUNT) {
      throw new RefusedException(
          ErrorCode.TOOLARGE,
          "the context has %d entries; the limit is %d"
              .formatted(entryCount, Limits.MAX_CONTEXT_ENTRY_COUNT));
    }
    return decoded;
  }

  private static RefusedException createContextRefusal() {
    return new RefusedException(
        ErrorCode.BADCONTEXT,
        "the context is damaged, or comes from another key or cluster; read the key again");
  }
}
