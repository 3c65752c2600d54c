package dev.weir.core.request.range;

import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.StateParts;
import dev.weir.core.version.Version;
import java.util.HashMap;
import java.util.Map;

/** The values that replicas have sent to one {@link QuorumScan}. */
final class ReceivedValues {
  private record WriteId(Key key, Dot dot) {}

  private final Map<WriteId, Version> versions = new HashMap<>();

  void addPage(KeyPage page) {
    for (KeyEntry entry : page.entries()) {
      for (Version version : entry.state().versions()) {
        if (version.value() != null) {
          versions.put(new WriteId(entry.key(), version.dot()), version);
        }
      }
    }
  }

  /** Returns {@code page} with those of its values that have arrived. */
  KeyPage attachValues(KeyPage page) {
    return new KeyPage(page.entries().stream().map(this::attachValues).toList(), page.lastKey());
  }

  private KeyEntry attachValues(KeyEntry entry) {
    return new KeyEntry(
        entry.key(),
        StateParts.attachValues(entry.state(), dot -> versions.get(new WriteId(entry.key(), dot))));
  }

  static boolean hasAllValues(KeyPage page) {
    return page.entries().stream()
        .flatMap(entry -> entry.state().versions().stream())
        .allMatch(version -> version.kind() != Version.Kind.VALUE || version.value() != null);
  }
}
