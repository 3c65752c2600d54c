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
  private static final Codec<List<KeyEntry>> ENTRIES = Codec.listOf(KeyEntry.VALUES_CODEC);

  /** Part of the backup format. */
  public static final Codec<KeyPage> VALUES_CODEC =
      Codec.of(
          (page, output) -> {
            ENTRIES.encode(page.entries, output);
            writeOptionalKey(page.lastKey, output);
          },
          input -> new KeyPage(ENTRIES.decode(input), readOptionalKey(input)));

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
