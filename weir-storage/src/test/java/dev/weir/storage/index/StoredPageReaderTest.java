package dev.weir.storage.index;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.KeyRange;
import dev.weir.core.store.PageLimit;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.storage.Writes;
import dev.weir.storage.io.ReadErrors;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoredPageReaderTest {
  private static final int KEY_COUNT = 300_000;
  private static final List<Integer> LIVE_NUMBERS = List.of(9, 100_000, 100_001, 250_000);

  @Test
  void pagesThroughLongRunsOfDeletedRows(@TempDir Path directory) throws IOException {
    assertPagesAreShort(directory, "vehicle:{17}:%d", null);
  }

  @Test
  void pagesThroughDeletedRowsOfKeysThatEndWithTheirTag(@TempDir Path directory)
      throws IOException {
    assertPagesAreShort(directory, "%d:vehicle:{17}", Key.of("{17}"));
  }

  private static void assertPagesAreShort(Path directory, String keyFormat, Key tagKey)
      throws IOException {
    IntFunction<Key> keyFactory =
        number ->
            Key.of(keyFormat.replace("%d", Long.toString(1_800_000_000_000L + 137L * number)));
    byte[] state = KeyStateCodec.WITH_LOCATIONS.toBytes(Writes.createPut("writer", 1));
    try (var database =
        new IndexDatabase(
            directory.resolve("index"), 1 << 20, new ReadErrors(() -> List.of(() -> true)))) {
      for (boolean deletes : List.of(false, true)) {
        database.ingestRows(
            writer -> {
              for (int number = 0; number < KEY_COUNT; number++) {
                byte[] rowKey = Rows.encodeStateKey(0, keyFactory.apply(number));
                if (!deletes) {
                  writer.put(rowKey, state);
                } else if (!LIVE_NUMBERS.contains(number)) {
                  writer.delete(rowKey);
                }
              }
            },
            () -> {});
      }
      for (boolean isReversed : List.of(false, true)) {
        KeyRange range =
            KeyRange.ofPrefix(keyFactory.apply(0).getOrderHash(), new byte[0], isReversed)
                .withTagKey(tagKey);
        var keys = new ArrayList<Key>();
        Key lastKey = null;
        int pageCount = 0;
        do {
          var states = new LinkedHashMap<Key, KeyState>();
          lastKey =
              new StoredPageReader(database, 0)
                  .copyStates(range.startAfter(lastKey), PageLimit.ofKeyCount(100), states::put);
          keys.addAll(states.keySet());
          pageCount++;
        } while (lastKey != null);
        assertThat(keys)
            .isEqualTo(
                LIVE_NUMBERS.stream().map(keyFactory::apply).sorted(range.getScanOrder()).toList());
        assertThat(pageCount).isBetween(3, 10);
      }
    }
  }
}
