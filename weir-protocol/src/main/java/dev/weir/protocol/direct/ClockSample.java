package dev.weir.protocol.direct;

/**
 * The reply of {@code DIRECT.CLOCK}.
 *
 * @param nodeHash a 32-bit hash of the node's name and address
 * @param isDiskSlow whether the node refuses direct writes. Its vote still helps a read.
 * @param isStarved whether the node asks to be left out of the requests that two other replicas can
 *     serve
 */
public record ClockSample(long nodeHash, DirectTime time, boolean isDiskSlow, boolean isStarved) {}
