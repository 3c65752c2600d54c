package dev.weir.protocol.direct;

/**
 * The three times of a write, which all its copies must share.
 *
 * @param stampMs the stamp clock
 * @param horizonMs the cluster horizon
 * @param wallMs wall time, from which the TTL counts
 */
public record DirectTime(long stampMs, long horizonMs, long wallMs) {}
