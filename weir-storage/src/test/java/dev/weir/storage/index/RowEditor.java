package dev.weir.storage.index;

import dev.weir.core.version.Key;
import java.io.IOException;
import java.util.Arrays;

/** Stores rows that no checkpoint would write. */
public final class RowEditor {
  private RowEditor() {}

  /** Replaces the row of {@code key} in partition 0. */
  public static void replaceStateRow(IndexDatabase database, Key key, byte[] value)
      throws IOException {
    database.ingestRows(writer -> writer.put(Rows.encodeStateKey(0, key), value), () -> {});
  }

  /**
   * Cuts off what formats 3 and 4 added to a manifest of under 128 segments and no withheld state.
   */
  public static void convertManifestToFormat2(IndexDatabase database) throws IOException {
    int columnBytes = 1 + Long.BYTES * Manifest.loadFromDatabase(database).segments().size();
    byte[] row = database.readValue(Rows.MANIFEST_KEY);
    byte[] prefix = Arrays.copyOf(row, row.length - 1 - 4 * columnBytes);
    database.ingestRows(writer -> writer.put(Rows.MANIFEST_KEY, prefix), () -> {});
  }
}
