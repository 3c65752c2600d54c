package dev.weir.core.request.backup;

import dev.weir.core.codec.Codec;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.request.restore.RestoreRule;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.KeyStateCodec;
import java.util.List;

/**
 * Asks for the values that a restore of {@code entries} would remove without an exact record of
 * their replacement: see {@link RestoreRule#listPresumedReplacedValues}. It encodes only metadata.
 *
 * @param savedEntries values that the reply omits, in one entry for each key
 */
public record RestoreCheck(
    BackupSource source, List<KeyEntry> entries, List<KeyEntry> savedEntries) {
  private static final Codec<RestoreCheck> CODEC =
      Codec.of(
          (check, output) -> {
            BackupSource.CODEC.encode(check.source, output);
            BackupProtocol.METADATA.encode(check.entries, output);
            BackupProtocol.METADATA.encode(check.savedEntries, output);
          },
          input ->
              new RestoreCheck(
                  BackupSource.CODEC.decode(input),
                  BackupPage.decodeEntries(KeyStateCodec.METADATA, input),
                  BackupPage.decodeEntries(KeyStateCodec.METADATA, input)));

  /** As {@link BackupPage#fromBytes}. */
  public static RestoreCheck fromBytes(byte[] bytes) {
    return BackupPage.decodeBody(CODEC, bytes);
  }

  public byte[] toBytes() {
    return BackupPage.encodeBody(CODEC, this, /* expectedBytes= */ 0);
  }
}
