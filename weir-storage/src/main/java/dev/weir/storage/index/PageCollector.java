package dev.weir.storage.index;

import dev.weir.core.store.PageLimit;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Decodes the states that a scan offers, until they reach a limit. */
final class PageCollector {
  private final PageLimit.Counter counter;
  private final BiConsumer<Key, KeyState> consumer;
  private @Nullable Key lastKey;
  private boolean hasRefusedState;

  PageCollector(PageLimit limit, BiConsumer<Key, KeyState> consumer) {
    this.counter = new PageLimit.Counter(limit);
    this.consumer = consumer;
  }

  /** Returns false, and adds nothing, if the page is full. */
  boolean offerState(Key key, byte[] encodedState) {
    hasRefusedState = counter.isFull();
    if (!hasRefusedState) {
      KeyState state = Rows.decodeState(encodedState);
      counter.addKey(key, state);
      consumer.accept(key, state);
      lastKey = key;
    }
    return !hasRefusedState;
  }

  boolean offerRow(Rows.LazyRow row) {
    return offerState(Rows.decodeStateKey(row.key()), row.value());
  }

  @Nullable Key getLastAddedKey() {
    return lastKey;
  }

  /** Returns the key at which the page was cut, or null if it took every state. */
  @Nullable Key getLastKey() {
    return hasRefusedState ? lastKey : null;
  }
}
