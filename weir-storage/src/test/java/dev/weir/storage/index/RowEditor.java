package dev.weir.storage.index;

import dev.weir.core.version.Key;
import java.io.IOException;

/** Stores rows that no checkpoint would write. */
public final class RowEditor {
  private RowEditor() {}

  /** Replaces the row of {@code key} in partition 0. */
  public static void replaceStateRow(IndexDatabase database, Key key, byte[] value)
      throws IOException {
    database.ingestRows(writer -> writer.put(Rows.encodeStateKey(0, key), value), () -> {});
  }
}
