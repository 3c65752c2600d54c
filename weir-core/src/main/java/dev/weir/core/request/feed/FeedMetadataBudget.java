package dev.weir.core.request.feed;

import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.feed.PageReads.KeyRead;
import dev.weir.core.version.Key;
import java.util.HashSet;
import java.util.Set;

/**
 * Admits the keys of one page until their metadata reaches a limit. A listing has only the sizes of
 * values, so contexts and writers are counted after the reads.
 */
final class FeedMetadataBudget {
  private static final long MAX_METADATA_BYTES = 1 << 20;

  /** Keeps a backup's page at a quarter of the entries that {@code BackupPage} decodes. */
  private static final long BYTES_PER_STATE_ENTRY = 16;

  private final PageReads reads;
  private final Set<Key> admittedKeys = new HashSet<>();
  private long metadataBytes;

  FeedMetadataBudget(PageReads reads) {
    this.reads = reads;
  }

  /** Returns whether {@code key} has a read and is in the page. The first one always fits. */
  boolean admitKey(Key key) {
    KeyRead read = reads.findRead(key);
    if (read != null && metadataBytes < MAX_METADATA_BYTES && admittedKeys.add(key)) {
      ReadResult result = read.result();
      metadataBytes +=
          result == null
              ? BYTES_PER_STATE_ENTRY * read.merged().state().countMetadataEntries()
              : result.getContentBytes() - result.getValueBytes();
    }
    return admittedKeys.contains(key);
  }
}
