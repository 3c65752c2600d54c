package dev.weir.cli.backup;

import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.request.restore.StateImport;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Bounds;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;

/**
 * Dates the pages of one file of an increment, which can repeat a key. A page was read after every
 * write in the earlier pages, so its markers replace the lower sequences among those.
 */
final class PageStamps {
  private long earlierPagesStampMs = Bounds.NONE;

  /** Returns {@code state}, which is in the current page, with the cover bounds of that page. */
  KeyState limitWriters(KeyState state, BackupSource source) {
    return source.stampOffsetMs() != BackupSource.NO_OFFSET
            && earlierPagesStampMs > source.startedAtMs() + source.stampOffsetMs()
        ? StateImport.limitWriters(state, earlierPagesStampMs)
        : state;
  }

  void finishPage(BackupPage page) {
    for (KeyEntry entry : page.entries()) {
      for (Version version : entry.state().versions()) {
        if (!version.dot().actor().origin().isForeign()) {
          earlierPagesStampMs = Math.max(earlierPagesStampMs, version.timestampMs());
        }
      }
    }
  }
}
