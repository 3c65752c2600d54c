package dev.weir.storage.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.RunPage;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.storage.Writes;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReceivedPageTest {
  private static final List<Key> KEYS = Stream.of("a", "b", "c").map(Key::of).sorted().toList();

  /** The page has a valid checksum whatever the order of {@code keyIndexes}. */
  private static RunPage writePage(int... keyIndexes) {
    var writer = new PageWriter();
    for (int keyIndex : keyIndexes) {
      KeyStateCodec.METADATA.encode(
          Writes.createPut("writer", 1), writer.startEntry(KEYS.get(keyIndex)));
      writer.finishEntry(PageWriter.NO_BLOCK, 0);
    }
    return writer.finishPage(null);
  }

  @Test
  void acceptsSortedKeysWithARepetition() throws IOException {
    assertThat(new ReceivedPage(writePage(0, 1, 1, 2)).getEntries())
        .extracting(KeyEntry::key)
        .containsExactly(KEYS.get(0), KEYS.get(1), KEYS.get(1), KEYS.get(2));
  }

  /** A run of such entries would hide keys from its binary search. */
  @Test
  void refusesKeysOutOfOrder() {
    for (RunPage page : List.of(writePage(1, 0, 2), writePage(0, 2, 1))) {
      assertThatThrownBy(() -> new ReceivedPage(page))
          .isInstanceOf(IOException.class)
          .hasMessage("malformed page: invalid key order");
    }
  }
}
