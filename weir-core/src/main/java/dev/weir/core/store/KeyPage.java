package dev.weir.core.store;

import dev.weir.core.codec.Codec;
import dev.weir.core.version.Key;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every key from the start of a {@link KeyRange} through {@code lastKey}, in scan order.
 *
 * @param lastKey null if the page ends the range; otherwise it need not be among {@code entries}
 */
public record KeyPage(List<KeyEntry> entries, @Nullable Key lastKey) {
  /** Part of the backup format. */
  public static final Codec<KeyPage> VALUES_CODEC = createCodec(KeyEntry.VALUES_CODEC);

  public static final Codec<KeyPage> METADATA_CODEC = createCodec(KeyEntry.METADATA_CODEC);

  private static Codec<KeyPage> createCodec(Codec<KeyEntry> entryCodec) {
    Codec<List<KeyEntry>> entriesCodec = Codec.listOf(entryCodec);
    return Codec.of(
        (page, output) -> {
          entriesCodec.encode(page.entries, output);
          writeOptionalKey(page.lastKey, output);
        },
        input -> new KeyPage(entriesCodec.decode(input), readOptionalKey(input)));
  }

  public static void writeOptionalKey(@Nullable Key key, ByteBuf output) {
    output.writeBoolean(key != null);
    if (key != null) {
      Key.CODEC.encode(key, output);
    }
  }

  public static @Nullable Key readOptionalKey(ByteBuf input) {
    return input.readBoolean() ? Key.CODEC.decode(input) : null;
  }
}
