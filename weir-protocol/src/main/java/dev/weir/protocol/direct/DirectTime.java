package dev.weir.protocol.direct;

/**
 * The four times of a write, which all its copies must share.
 *
 * @param stampMs the stamp clock
 * @param horizonMs the cluster horizon
 * @param maxStampMs an estimate of the highest stamp clock, from which the write's bound counts
 * @param wallMs wall time, from which the TTL counts
 */
public record DirectTime(long stampMs, long horizonMs, long maxStampMs, long wallMs) {}
