package dev.weir.core.coordinator;

import dev.weir.core.context.NodeContext;
import dev.weir.core.context.StampClock;
import dev.weir.core.version.ContextToken;
import dev.weir.core.version.Dot;
import dev.weir.core.version.DotGenerator;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Limits;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Validates a client's write and turns it into a delta. The write gets its dot and timestamp here,
 * once, so every copy and hedge of it is the same.
 */
final class DeltaFactory {
  private static final long MAX_TTL_SECONDS = TimeUnit.DAYS.toSeconds(100 * 365);

  private final NodeContext context;
  private final DotGenerator dotGenerator;
  private final long maxContextEntryAgeMs;

  DeltaFactory(NodeContext context) {
    this.context = context;
    this.maxContextEntryAgeMs = context.settings().get(StampClock.GRACE) / 2;
    this.dotGenerator = new DotGenerator(context.loop().getRandom());
  }

  /** Throws {@link RefusedException} for an invalid request. */
  KeyState createDelta(long clusterId, WriteRequest request) {
    validateRequest(request);
    long timestampMs = context.clock().getMillis();
    VersionVector replaced = decodeContext(clusterId, request, timestampMs);
    byte[] value = request.value();
    byte[] writer = request.writer();
    Dot dot =
        writer == null
            ? dotGenerator.generateDot(request.key())
            : DotGenerator.createWriterDot(writer, request.sequence(), value, replaced);
    long seenSequence = replaced.getSequence(dot.actor()).orElse(-1);
    if (seenSequence > dot.sequence()) {
      throw new RefusedException(ErrorCode.SUPERSEDED, describeSuperseded(dot, seenSequence));
    }
    if (value == null) {
      return createState(Version.ofTombstone(dot, timestampMs), replaced);
    }
    long expiresAtMs =
        request.ttlSeconds() == 0
            ? Version.NEVER_EXPIRES
            : timestampMs + TimeUnit.SECONDS.toMillis(request.ttlSeconds());
    return createState(Version.ofValue(dot, timestampMs, expiresAtMs, value), replaced);
  }

  /**
   * Drops the context entries that the watermark may pass before this write has spread. Repair does
   * not carry those, so they would replace a version only on the replicas that the write reached.
   * They describe replacements that the read saw, never the siblings that it returned.
   */
  private KeyState createState(Version version, VersionVector replaced) {
    return KeyState.ofWrite(version, replaced)
        .collect(version.timestampMs() - maxContextEntryAgeMs + KeyState.COLLECTION_DELAY_MS);
  }

  static String describeSuperseded(Dot dot, long currentSequence) {
    String replacement =
        currentSequence > dot.sequence()
            ? "sequence " + currentSequence
            : "a write whose context had seen sequence " + currentSequence;
    return "sequence "
        + dot.sequence()
        + " of writer "
        + dot.actor()
        + " is replaced by "
        + replacement;
  }

  static void checkLength(String name, byte @Nullable [] bytes, int maxBytes) {
    if (bytes != null && bytes.length > maxBytes) {
      throw new RefusedException(
          ErrorCode.TOOLARGE, name + " has " + bytes.length + " bytes; the limit is " + maxBytes);
    }
  }

  private static void validateRequest(WriteRequest request) {
    checkLength("value", request.value(), Limits.MAX_VALUE_BYTES);
    checkLength("writer", request.writer(), Limits.MAX_WRITER_BYTES);
    if (request.writer() != null && request.sequence() < 0) {
      throw new RefusedException(ErrorCode.ERR, "sequence " + request.sequence() + " is negative");
    }
    if (request.ttlSeconds() < 0 || request.ttlSeconds() > MAX_TTL_SECONDS) {
      throw new RefusedException(
          ErrorCode.ERR,
          "TTL " + request.ttlSeconds() + " is outside 1.." + MAX_TTL_SECONDS + " seconds");
    }
    if (request.value() == null && request.writer() == null && request.context() == null) {
      throw new RefusedException(
          ErrorCode.ERR, "a delete needs a writer and sequence, a context, or both");
    }
  }

  private static VersionVector decodeContext(
      long clusterId, WriteRequest request, long timestampMs) {
    byte[] token = request.context();
    if (token == null) {
      return VersionVector.EMPTY;
    }
    try {
      return ContextToken.decode(clusterId, request.key(), token, timestampMs);
    } catch (IllegalArgumentException e) {
      throw new RefusedException(
          ErrorCode.BADCONTEXT,
          "the context is damaged, or comes from another key or cluster; read the key again");
    }
  }
}
