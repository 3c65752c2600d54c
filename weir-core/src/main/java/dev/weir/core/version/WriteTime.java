package dev.weir.core.version;

/**
 * The times that a coordinator gives to one write.
 *
 * @param stampMs the coordinator's stamp clock
 * @param horizonMs the cluster horizon that the coordinator knows; at most {@code stampMs}
 * @param wallMs wall time, for display and expiry
 */
public record WriteTime(long stampMs, long horizonMs, long wallMs) {}
