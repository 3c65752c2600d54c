package dev.weir.protocol.direct;

import org.jspecify.annotations.Nullable;

/**
 * One node's copy of a direct write. It refers to its arrays without copying them.
 *
 * @param value null for a delete
 * @param ttlSeconds 0 for no expiry
 */
public record FrameRecord(
    byte[] key,
    byte @Nullable [] value,
    byte[] writer,
    long epoch,
    long sequence,
    long ttlSeconds,
    DirectTime time,
    Recipients recipients) {}
