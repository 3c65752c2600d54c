package dev.weir.core.replication.watermark;

/**
 * This node durably refuses writes with a stamp below {@code stampMs}. At {@code syncedNanos}, its
 * store held all such writes that it had accepted.
 */
public record StampFloor(long stampMs, long syncedNanos) {}
