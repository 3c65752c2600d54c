package dev.weir.core.store;

import dev.weir.core.codec.Codec;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;

/** A key with its state. */
public record KeyEntry(Key key, KeyState state) {
  public static final Codec<KeyEntry> METADATA_CODEC = createCodec(KeyStateCodec.METADATA);
  public static final Codec<KeyEntry> VALUES_CODEC = createCodec(KeyStateCodec.WITH_VALUES);

  private static Codec<KeyEntry> createCodec(KeyStateCodec stateCodec) {
    return Codec.of(
        (entry, output) -> {
          Key.CODEC.encode(entry.key, output);
          stateCodec.encode(entry.state, output);
        },
        input -> new KeyEntry(Key.CODEC.decode(input), stateCodec.decode(input)));
  }
}
