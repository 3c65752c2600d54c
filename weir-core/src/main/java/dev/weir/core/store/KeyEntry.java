package dev.weir.core.store;

import dev.weir.core.codec.Codec;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import java.util.List;
import java.util.stream.IntStream;

/** A key with its state. */
public record KeyEntry(Key key, KeyState state) {
  public static final Codec<KeyEntry> METADATA_CODEC = createCodec(KeyStateCodec.METADATA);
  public static final Codec<KeyEntry> VALUES_CODEC = createCodec(KeyStateCodec.WITH_VALUES);

  /** Pairs {@code states} with the first {@code keys}. */
  public static List<KeyEntry> listEntries(List<Key> keys, List<KeyState> states) {
    return IntStream.range(0, states.size())
        .mapToObj(i -> new KeyEntry(keys.get(i), states.get(i)))
        .toList();
  }

  private static Codec<KeyEntry> createCodec(KeyStateCodec stateCodec) {
    return Codec.of(
        (entry, output) -> {
          Key.CODEC.encode(entry.key, output);
          stateCodec.encode(entry.state, output);
        },
        input -> new KeyEntry(Key.CODEC.decode(input), stateCodec.decode(input)));
  }
}
