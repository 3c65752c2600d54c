package dev.weir.protocol.direct;

/**
 * The reply of {@code DIRECT.CLOCK}.
 *
 * @param nodeHash a 32-bit hash of the node's name and address
 * @param isDiskSlow whether the node refuses direct writes. Its vote still helps a read.
 */
public record ClockSample(long nodeHash, DirectTime time, boolean isDiskSlow) {}
