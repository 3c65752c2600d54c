package dev.weir.core.backup;

import dev.weir.core.codec.Codec;
import dev.weir.core.version.BackupSource;

/**
 * The body of a restore request. The source follows the page, where release 0.2.0 ignores it and
 * sends none.
 */
public record RestorePage(BackupPage page, BackupSource source) {
  private static final Codec<RestorePage> CODEC =
      Codec.of(
          (body, output) -> {
            BackupPage.CODEC.encode(body.page, output);
            BackupSource.CODEC.encode(body.source, output);
          },
          input ->
              new RestorePage(
                  BackupPage.decodeChecked(input),
                  input.isReadable() ? BackupSource.CODEC.decode(input) : BackupSource.UNKNOWN));

  /** As {@link BackupPage#fromBytes}. */
  public static RestorePage fromBytes(byte[] bytes) {
    return BackupPage.decodeBody(CODEC, bytes);
  }

  public byte[] toBytes() {
    return BackupPage.encodeBody(CODEC, this, page.getCostBytes());
  }
}
