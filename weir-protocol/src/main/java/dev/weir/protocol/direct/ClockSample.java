package dev.weir.protocol.direct;

/** The reply of {@code DIRECT.CLOCK}: a hash of the node's name, and its times. */
public record ClockSample(long nodeHash, DirectTime time) {}
