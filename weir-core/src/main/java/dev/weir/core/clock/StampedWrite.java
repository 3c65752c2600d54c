package dev.weir.core.clock;

import dev.weir.core.version.WriteFingerprint;

/** One write's stamp and {@link WriteFingerprint}. */
record StampedWrite(long stampMs, long fingerprint) {}
