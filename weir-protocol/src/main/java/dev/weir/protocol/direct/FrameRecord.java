package dev.weir.protocol.direct;

import org.jspecify.annotations.Nullable;

/**
 * One node's copy of a direct write. It refers to its arrays without copying them.
 *
 * @param value null for a delete
 * @param ttlSeconds 0 for no expiry
 * @param latestKey a second key that gets the value without a TTL, or null
 * @param compressedValue what the decoder gives in place of {@code value}
 */
public record FrameRecord(
    byte[] key,
    byte @Nullable [] value,
    byte[] writer,
    long epoch,
    long sequence,
    long ttlSeconds,
    DirectTime time,
    Recipients recipients,
    byte @Nullable [] latestKey,
    @Nullable CompressedValue compressedValue) {
  /** A write of one key. */
  public FrameRecord(
      byte[] key,
      byte @Nullable [] value,
      byte[] writer,
      long epoch,
      long sequence,
      long ttlSeconds,
      DirectTime time,
      Recipients recipients) {
    this(key, value, writer, epoch, sequence, ttlSeconds, time, recipients, /* latestKey= */ null);
  }

  /** A record for the encoder. */
  public FrameRecord(
      byte[] key,
      byte @Nullable [] value,
      byte[] writer,
      long epoch,
      long sequence,
      long ttlSeconds,
      DirectTime time,
      Recipients recipients,
      byte @Nullable [] latestKey) {
    this(
        key,
        value,
        writer,
        epoch,
        sequence,
        ttlSeconds,
        time,
        recipients,
        latestKey,
        /* compressedValue= */ null);
  }

  /** Decompresses a {@link #compressedValue}. */
  @Override
  public byte @Nullable [] value() {
    return compressedValue == null ? value : compressedValue.decompress();
  }
}
