package dev.weir.storage.index;

import dev.weir.core.codec.Wire;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/**
 * Encodes key states with their locations, and keeps the last result: a write usually stores the
 * same state in the log and in the cache. Event loop only.
 */
public final class StateEncoder {
  private final ByteBuf encoded = Wire.createBuffer(256);
  private @Nullable KeyState lastState;

  /** Returns a heap buffer that the caller must not change, valid until the next call. */
  @SuppressWarnings("ReferenceEquality") // Equal states may differ in their locations.
  public ByteBuf encodeState(KeyState state) {
    if (state != lastState) {
      lastState = null; // The encoding may throw.
      KeyStateCodec.WITH_LOCATIONS.encode(state, encoded.clear());
      lastState = state;
    }
    return encoded;
  }
}
