package dev.weir.core.context;

import java.util.HashSet;
import java.util.Set;

/** The names of the blobs with a change that is not durable yet. Event loop only. */
public final class PendingBlobs {
  private final Set<String> names = new HashSet<>();

  public void addBlob(String name) {
    names.add(name);
  }

  public void removeBlob(String name) {
    names.remove(name);
  }

  public boolean isEmpty() {
    return names.isEmpty();
  }
}
