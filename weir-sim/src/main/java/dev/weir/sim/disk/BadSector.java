package dev.weir.sim.disk;

import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.ScanPage;
import dev.weir.core.store.StoreException;
import dev.weir.core.version.Key;
import java.util.List;
import java.util.Set;

/** The keys that listings omit, and those whose values fail the reads of a repair. */
public record BadSector(Set<Key> unreadableKeys, Set<Key> unreadableValueKeys) {
  public static final BadSector NONE = new BadSector(Set.of(), Set.of());

  private static final String ERROR = StoreException.UNREADABLE_BLOCK_ERROR + "simulated";

  ScanPage omitKeys(ScanPage page) {
    List<KeyEntry> readable =
        page.entries().stream().filter(entry -> !unreadableKeys.contains(entry.key())).toList();
    return readable.size() == page.entries().size()
        ? page
        : new ScanPage(readable, page.nextCursor(), ERROR);
  }

  void checkValues(List<Key> keys) {
    if (keys.stream().anyMatch(unreadableValueKeys::contains)) {
      throw new StoreException(ERROR);
    }
  }
}
