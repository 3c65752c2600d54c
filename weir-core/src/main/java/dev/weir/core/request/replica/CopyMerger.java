package dev.weir.core.request.replica;

import dev.weir.core.version.KeyState;
import java.util.List;

/** Joins the copies of a quorum read. */
public final class CopyMerger {
  private CopyMerger() {}

  public static KeyState mergeCopies(List<ReplicaCopy> copies) {
    KeyState joined = KeyState.EMPTY;
    for (int i = 0; i < copies.size(); i++) {
      joined = joined.merge(copies.get(i).state());
    }
    return joined;
  }
}
