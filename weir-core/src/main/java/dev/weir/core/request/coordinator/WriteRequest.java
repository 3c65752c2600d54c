package dev.weir.core.request.coordinator;

import dev.weir.core.version.Key;
import dev.weir.protocol.WritePriority;
import dev.weir.protocol.direct.CompressedValue;
import org.jspecify.annotations.Nullable;

/**
 * A client's put or delete. The coordinator checks the limits, and keeps the arrays.
 *
 * @param value null for a delete
 * @param epoch ignored without a {@code writer}
 * @param sequence ignored without a {@code writer}
 * @param context the token of an earlier read
 * @param ttlSeconds 0 for no expiry
 * @param hasEarlierCopy whether a node may have stored an earlier attempt, for which a refusal must
 *     hold too
 * @param latestKey a second key that gets the value without a TTL, or null
 * @param compressedValue the value of a direct write, in place of {@code value}
 */
public record WriteRequest(
    Key key,
    byte @Nullable [] value,
    byte @Nullable [] writer,
    long epoch,
    long sequence,
    byte @Nullable [] context,
    long ttlSeconds,
    boolean hasEarlierCopy,
    @Nullable Key latestKey,
    @Nullable CompressedValue compressedValue,
    WritePriority priority) {
  /** The error of a write with a writer whose context has seen a write that no quorum holds. */
  public static final String UNREPLICATED_CONTEXT_MESSAGE =
      "the context has seen a write that is on no quorum of the replicas; read the key again";

  /** A first attempt of one key. */
  public WriteRequest(
      Key key,
      byte @Nullable [] value,
      byte @Nullable [] writer,
      long epoch,
      long sequence,
      byte @Nullable [] context,
      long ttlSeconds) {
    this(
        key,
        value,
        writer,
        epoch,
        sequence,
        context,
        ttlSeconds,
        /* hasEarlierCopy= */ false,
        /* latestKey= */ null);
  }

  /** A request whose value is not compressed. */
  public WriteRequest(
      Key key,
      byte @Nullable [] value,
      byte @Nullable [] writer,
      long epoch,
      long sequence,
      byte @Nullable [] context,
      long ttlSeconds,
      boolean hasEarlierCopy,
      @Nullable Key latestKey) {
    this(
        key,
        value,
        writer,
        epoch,
        sequence,
        context,
        ttlSeconds,
        hasEarlierCopy,
        latestKey,
        /* compressedValue= */ null,
        WritePriority.NORMAL);
  }

  /** A first attempt in epoch 0. */
  public WriteRequest(
      Key key,
      byte @Nullable [] value,
      byte @Nullable [] writer,
      long sequence,
      byte @Nullable [] context,
      long ttlSeconds) {
    this(key, value, writer, 0, sequence, context, ttlSeconds);
  }

  /** Decompresses a {@link #compressedValue}. */
  @Override
  public byte @Nullable [] value() {
    return compressedValue == null ? value : compressedValue.decompress();
  }

  public boolean isDelete() {
    return value == null && compressedValue == null;
  }

  /** Returns 0 for a delete. */
  public int getValueLength() {
    if (compressedValue != null) {
      return compressedValue.getPlainLength();
    }
    return value == null ? 0 : value.length;
  }

  public WriteRequest withEarlierCopy() {
    return new WriteRequest(
        key,
        value,
        writer,
        epoch,
        sequence,
        context,
        ttlSeconds,
        /* hasEarlierCopy= */ true,
        latestKey,
        compressedValue,
        priority);
  }

  public WriteRequest withLatestKey(@Nullable Key newLatestKey) {
    return new WriteRequest(
        key,
        value,
        writer,
        epoch,
        sequence,
        context,
        ttlSeconds,
        hasEarlierCopy,
        newLatestKey,
        compressedValue,
        priority);
  }

  public WriteRequest withPriority(WritePriority newPriority) {
    return new WriteRequest(
        key,
        value,
        writer,
        epoch,
        sequence,
        context,
        ttlSeconds,
        hasEarlierCopy,
        latestKey,
        compressedValue,
        newPriority);
  }

  /** Fails {@code callback} and returns false if every coordinator would refuse this request. */
  public boolean checkLimits(ResultCallback<?> callback) {
    try {
      DeltaFactory.validateRequest(this);
      return true;
    } catch (RefusedException e) {
      callback.onFailure(e.code, e.reason);
      return false;
    }
  }
}
