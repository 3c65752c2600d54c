package dev.weir.core.store;

import dev.weir.core.codec.Codec;
import dev.weir.core.version.EarlyRestarts;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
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

  /**
   * Merges replicas' pages that start at one position. The result ends where the shortest does,
   * because only so far has every replica reported.
   */
  public static KeyPage mergePages(List<KeyPage> pages, Comparator<Key> scanOrder) {
    Key lastKey =
        pages.stream().map(KeyPage::lastKey).filter(Objects::nonNull).min(scanOrder).orElse(null);
    var statesByKey = new TreeMap<Key, KeyState>(scanOrder);
    for (KeyPage page : pages) {
      for (KeyEntry entry : page.entries) {
        if (lastKey == null || scanOrder.compare(entry.key(), lastKey) <= 0) {
          statesByKey.merge(entry.key(), entry.state(), EarlyRestarts::mergeCopies);
        }
      }
    }
    List<KeyEntry> entries = new ArrayList<>();
    statesByKey.forEach((key, state) -> entries.add(new KeyEntry(key, state)));
    return new KeyPage(entries, lastKey);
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
