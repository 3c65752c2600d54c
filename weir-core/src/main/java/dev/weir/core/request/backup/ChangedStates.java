package dev.weir.core.request.backup;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import java.util.List;

/**
 * A page of the change feed for a backup or a standby, with whole states.
 *
 * @param source describes the cluster at the time of this page
 * @param page has no order and no last key
 * @param largeKeys further changed keys, which must be read in parts
 * @param hasRestart for a probe, see {@link dev.weir.core.request.feed.ProbeCursors#hasRestart}.
 */
public record ChangedStates(
    String cursor, BackupSource source, BackupPage page, List<Key> largeKeys, boolean hasRestart) {
  private static final Codec<List<Key>> KEYS_CODEC = Codec.listOf(Key.CODEC);
  private static final Codec<ChangedStates> CODEC =
      Codec.of(
          (changes, output) -> {
            Wire.writeString(output, changes.cursor);
            BackupSource.CODEC.encode(changes.source, output);
            BackupPage.CODEC.encode(changes.page, output);
            KEYS_CODEC.encode(changes.largeKeys, output);
            output.writeBoolean(changes.hasRestart);
          },
          input ->
              new ChangedStates(
                  Wire.readString(input),
                  BackupSource.CODEC.decode(input),
                  BackupPage.decodeChecked(input),
                  KEYS_CODEC.decode(input),
                  input.readBoolean()));

  public static ChangedStates of(String cursor, BackupSource source, List<KeyEntry> entries) {
    return new ChangedStates(
        cursor,
        source,
        new BackupPage(entries.stream().filter(it -> it.state().isLoaded()).toList(), null),
        entries.stream().filter(it -> !it.state().isLoaded()).map(KeyEntry::key).toList(),
        /* hasRestart= */ false);
  }

  public ChangedStates withRestart(boolean newHasRestart) {
    return new ChangedStates(cursor, source, page, largeKeys, newHasRestart);
  }

  /** As {@link BackupPage#fromBytes}. */
  public static ChangedStates fromBytes(byte[] bytes) {
    return BackupPage.decodeBody(CODEC, bytes);
  }

  public byte[] toBytes() {
    return BackupPage.encodeBody(CODEC, this, page.getCostBytes());
  }
}
