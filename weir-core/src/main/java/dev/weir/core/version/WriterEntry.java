package dev.weir.core.version;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a key remembers of one write of a writer. The write is <em>current</em> if the state has its
 * {@link Version}, and <em>superseded</em> otherwise. Within its origin, the entry covers the
 * writer's lower positions whose {@link Version#horizonMs} is at most {@code coverBoundMs}. {@link
 * CrossOriginRule} has its effect on other origins.
 *
 * @param timestampMs the stamp of the earliest attempt that has {@code boundMs}
 * @param localBoundMs the time by which it is collected; {@code boundMs} unless it was imported
 * @param expiresAtMs the wall time at which its value expires, or {@link #NO_EXPIRY_TIME}
 * @param coverBoundMs equals {@code boundMs} unless a restore of release 0.4 has lowered it
 * @param copiedAtMs {@link #NO_COPY_TIME} unless a restore of release 0.4.1 has set it
 * @param removedUntilMs if the state lacks the entry's version, the highest {@link
 *     Version#horizonMs} of the attempts that are superseded. Otherwise it is {@code coverBoundMs},
 *     which a context of that state applies.
 * @param lifetime that of a superseded write, if a later attempt could still inherit it
 */
public record WriterEntry(
    Dot dot,
    long timestampMs,
    long boundMs,
    long localBoundMs,
    long expiresAtMs,
    long coverBoundMs,
    long copiedAtMs,
    long removedUntilMs,
    @Nullable Lifetime lifetime) {
  /** The write has no TTL, or its coordinator's release did not record the time. */
  public static final long NO_EXPIRY_TIME = 0;

  public static final long NO_COPY_TIME = Long.MAX_VALUE;

  public WriterEntry(Dot dot, long timestampMs, long boundMs) {
    this(dot, timestampMs, boundMs, boundMs, NO_EXPIRY_TIME);
  }

  public WriterEntry(Dot dot, long timestampMs, long boundMs, long localBoundMs, long expiresAtMs) {
    this(dot, timestampMs, boundMs, localBoundMs, expiresAtMs, boundMs);
  }

  public WriterEntry(
      Dot dot,
      long timestampMs,
      long boundMs,
      long localBoundMs,
      long expiresAtMs,
      long coverBoundMs) {
    this(dot, timestampMs, boundMs, localBoundMs, expiresAtMs, coverBoundMs, NO_COPY_TIME);
  }

  WriterEntry(
      Dot dot,
      long timestampMs,
      long boundMs,
      long localBoundMs,
      long expiresAtMs,
      long coverBoundMs,
      long copiedAtMs) {
    this(
        dot,
        timestampMs,
        boundMs,
        localBoundMs,
        expiresAtMs,
        coverBoundMs,
        copiedAtMs,
        /* removedUntilMs= */ coverBoundMs,
        /* lifetime= */ null);
  }

  /** Returns whether an attempt within this entry's bound can become current. */
  boolean isPartlyRemoved() {
    return removedUntilMs < coverBoundMs;
  }

  /** Drops a lifetime that ends by the removal time, since every later attempt has a higher one. */
  WriterEntry withRemoval(long newRemovedUntilMs, @Nullable Lifetime newLifetime) {
    long untilMs = Math.min(Math.max(0, newRemovedUntilMs), coverBoundMs);
    Lifetime retained =
        newLifetime != null && untilMs < Math.min(coverBoundMs, newLifetime.getExpiryStampMs())
            ? newLifetime
            : null;
    return untilMs == removedUntilMs && Objects.equals(retained, lifetime)
        ? this
        : new WriterEntry(
            dot,
            timestampMs,
            boundMs,
            localBoundMs,
            expiresAtMs,
            coverBoundMs,
            copiedAtMs,
            untilMs,
            retained);
  }

  /**
   * Returns this entry as superseded until the bound of {@code copy}, a superseded entry of the
   * same write. Returns null unless the limited cover bound of {@code copy} ends that removal
   * early.
   */
  public @Nullable WriterEntry extendRemoval(WriterEntry copy) {
    return copy.hasLimitedCoverBound()
            && !copy.isPartlyRemoved()
            && copy.coverBoundMs < coverBoundMs
        ? withRemoval(copy.boundMs, /* newLifetime= */ null)
        : null;
  }

  public WriterEntry withExpiryTime(long newExpiresAtMs) {
    return new WriterEntry(
        dot,
        timestampMs,
        boundMs,
        localBoundMs,
        newExpiresAtMs,
        coverBoundMs,
        copiedAtMs,
        removedUntilMs,
        lifetime);
  }

  public WriterEntry withLocalBound(long newLocalBoundMs) {
    return new WriterEntry(
        dot,
        timestampMs,
        boundMs,
        newLocalBoundMs,
        expiresAtMs,
        coverBoundMs,
        copiedAtMs,
        removedUntilMs,
        lifetime);
  }

  boolean hasCopyTime() {
    return copiedAtMs != NO_COPY_TIME;
  }

  boolean hasLimitedCoverBound() {
    return coverBoundMs < boundMs;
  }

  /** This is a total order, which keeps the pruning of entries associative. */
  boolean outlasts(WriterEntry other) {
    return coverBoundMs == other.coverBoundMs
        ? boundMs > other.boundMs
        : coverBoundMs > other.coverBoundMs;
  }

  /** Joins the entries of two attempts of one write, as if both were superseded. */
  WriterEntry merge(WriterEntry other) {
    boolean keepsLifetime =
        other.lifetime == null || (lifetime != null && lifetime.compareTo(other.lifetime) >= 0);
    return mergeBounds(other)
        .withRemoval(
            Math.max(removedUntilMs, other.removedUntilMs),
            keepsLifetime ? lifetime : other.lifetime);
  }

  private WriterEntry mergeBounds(WriterEntry other) {
    if (boundMs != other.boundMs || coverBoundMs != other.coverBoundMs) {
      return other.outlasts(this) ? other : this;
    }
    return timestampMs <= other.timestampMs
            && localBoundMs == other.localBoundMs
            && expiresAtMs == other.expiresAtMs
            && copiedAtMs == other.copiedAtMs
        ? this
        : new WriterEntry(
            dot,
            Math.min(timestampMs, other.timestampMs),
            boundMs,
            Math.max(localBoundMs, other.localBoundMs),
            Math.max(expiresAtMs, other.expiresAtMs),
            coverBoundMs,
            Math.min(copiedAtMs, other.copiedAtMs));
  }

  /** Omits the wall times, which replicas can differ in for a write during an upgrade. */
  long getHash() {
    return Key.HASHER.hashLongLongLongToLong(
        dot.getHash() + (boundMs - coverBoundMs),
        timestampMs
            + Long.reverse(coverBoundMs - removedUntilMs)
            + (lifetime == null ? 0 : lifetime.getHash()),
        boundMs + Bounds.hashLocalBound(boundMs, localBoundMs));
  }
}
