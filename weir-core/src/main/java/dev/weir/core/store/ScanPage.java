package dev.weir.core.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One step of a scan. It can be empty before the end.
 *
 * @param entries states without values
 * @param nextCursor opaque, and valid for the same range on the same store; null at the end
 * @param readError null unless the page omits the keys of an unreadable block
 */
public record ScanPage(
    List<KeyEntry> entries, byte @Nullable [] nextCursor, @Nullable String readError) {
  public ScanPage(List<KeyEntry> entries, byte @Nullable [] nextCursor) {
    this(entries, nextCursor, /* readError= */ null);
  }

  /** Returns this page, or throws {@link StoreException} if it omits keys. */
  public ScanPage requireComplete() {
    if (readError != null) {
      throw new StoreException(readError);
    }
    return this;
  }
}
