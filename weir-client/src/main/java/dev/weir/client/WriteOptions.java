package dev.weir.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.weir.protocol.WritePriority;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What a write replaces, and when it expires. Immutable.
 *
 * <p>A write replaces the earlier sequences of its own writer and the versions that its context had
 * seen. Every other version stays as a sibling. Only a write with a writer is hedged and retried.
 */
public final class WriteOptions {
  /** Replaces nothing and never expires. */
  public static final WriteOptions NONE =
      new WriteOptions(null, 0, 0, null, 0, null, null, null, WritePriority.NORMAL);

  final byte @Nullable [] writer;
  final long epoch;
  final long sequence;
  final @Nullable String context;

  /** 0 means no expiry. */
  final long ttlSeconds;

  final byte @Nullable [] latestKey;

  /** Null if the timeout starts at the call. */
  final @Nullable Long startNanos;

  /** Null if the age counts from the start of the timeout. */
  final @Nullable Long receivedNanos;

  final WritePriority priority;

  private WriteOptions(
      byte @Nullable [] writer,
      long epoch,
      long sequence,
      @Nullable String context,
      long ttlSeconds,
      byte @Nullable [] latestKey,
      @Nullable Long startNanos,
      @Nullable Long receivedNanos,
      WritePriority priority) {
    this.priority = priority;
    this.writer = writer;
    this.epoch = epoch;
    this.sequence = sequence;
    this.context = context;
    this.ttlSeconds = ttlSeconds;
    this.latestKey = latestKey;
    this.startNanos = startNanos;
    this.receivedNanos = receivedNanos;
  }

  /**
   * Replaces the versions of {@code writer} below {@code sequence}.
   *
   * @param writer the writer id
   * @param sequence 0 or more, rising with each write of this writer to the key; gaps are allowed
   */
  public static WriteOptions ofWriter(byte[] writer, long sequence) {
    if (sequence < 0) {
      throw new IllegalArgumentException("sequence must be 0 or more, got " + sequence);
    }
    return new WriteOptions(
        requireNonNull(writer, "writer").clone(),
        0,
        sequence,
        null,
        0,
        null,
        null,
        null,
        WritePriority.NORMAL);
  }

  /** As {@link #ofWriter(byte[], long)}, with {@code writer} encoded as UTF-8. */
  public static WriteOptions ofWriter(String writer, long sequence) {
    return ofWriter(writer.getBytes(UTF_8), sequence);
  }

  /** Replaces the siblings of the {@link ReadResult} that {@code context} came from. */
  public static WriteOptions ofContext(String context) {
    return NONE.withContext(context);
  }

  /** Returns a copy that also replaces the siblings that {@code context} had seen. */
  public WriteOptions withContext(String context) {
    return new WriteOptions(
        writer,
        epoch,
        sequence,
        requireNonNull(context, "context"),
        ttlSeconds,
        latestKey,
        startNanos,
        receivedNanos,
        priority);
  }

  /**
   * Returns a copy that replaces the writer's versions of earlier epochs, whatever their sequences.
   * Raise the epoch, which is 0 by default, when a writer has lost its counter.
   */
  public WriteOptions withEpoch(long newEpoch) {
    if (writer == null) {
      throw new IllegalStateException("an epoch needs a writer");
    }
    if (newEpoch < 0) {
      throw new IllegalArgumentException("epoch must be 0 or more, got " + newEpoch);
    }
    return new WriteOptions(
        writer,
        newEpoch,
        sequence,
        context,
        ttlSeconds,
        latestKey,
        startNanos,
        receivedNanos,
        priority);
  }

  /** Returns a copy whose value expires after {@code ttl}, rounded up to whole seconds. */
  public WriteOptions withTtl(Duration ttl) {
    if (ttl.isNegative() || ttl.isZero()) {
      throw new IllegalArgumentException("ttl must be positive, got " + ttl);
    }
    return new WriteOptions(
        writer,
        epoch,
        sequence,
        context,
        ttl.plusSeconds(1).minusNanos(1).toSeconds(),
        latestKey,
        startNanos,
        receivedNanos,
        priority);
  }

  /**
   * Returns a copy that also stores the value under {@code newLatestKey}, without a TTL. That key
   * keeps a higher sequence if it has one, and the write still succeeds. It needs the hash tag of
   * the write's key, a writer and no context; otherwise the write fails with {@code ERR}.
   */
  public WriteOptions withLatestKey(byte[] newLatestKey) {
    return new WriteOptions(
        writer,
        epoch,
        sequence,
        context,
        ttlSeconds,
        newLatestKey.clone(),
        startNanos,
        receivedNanos,
        priority);
  }

  /**
   * Returns a copy with {@code newPriority}. A {@link WritePriority#LOW} write waits while its
   * replicas have no spare capacity, and fails with {@code OVERLOADED} after half of the timeout.
   */
  public WriteOptions withPriority(WritePriority newPriority) {
    return new WriteOptions(
        writer,
        epoch,
        sequence,
        context,
        ttlSeconds,
        latestKey,
        startNanos,
        receivedNanos,
        requireNonNull(newPriority, "priority"));
  }

  /**
   * Returns a copy whose timeout starts at {@code newStartNanos}, a recent result of {@link
   * System#nanoTime}. It is meant for proxies: a pause between their own check of a request's age
   * and the call must not renew the request.
   */
  public WriteOptions withStartNanos(long newStartNanos) {
    return new WriteOptions(
        writer,
        epoch,
        sequence,
        context,
        ttlSeconds,
        latestKey,
        newStartNanos,
        receivedNanos,
        priority);
  }

  /**
   * Returns a copy whose age counts from {@code newReceivedNanos}, the {@link System#nanoTime} at
   * which a proxy received the request. No write is sent that is older than the cluster's {@code
   * tombstone.grace_ms}, or that was queued during a pause of 5 s. The timeout does not change.
   */
  public WriteOptions withReceivedNanos(long newReceivedNanos) {
    return new WriteOptions(
        writer,
        epoch,
        sequence,
        context,
        ttlSeconds,
        latestKey,
        startNanos,
        newReceivedNanos,
        priority);
  }
}
