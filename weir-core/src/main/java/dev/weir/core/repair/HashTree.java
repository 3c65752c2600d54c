package dev.weir.core.repair;

/** The hash tree of one partition. */
public final class HashTree {}
