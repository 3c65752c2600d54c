package dev.weir.core.backup;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.version.BackupSource;
import io.netty.buffer.ByteBuf;

/**
 * The body of a restore request. The source follows the page, where release 0.2.0 ignores it and
 * sends none.
 */
public record RestorePage(BackupPage page, BackupSource source) {
  /** No release writes a larger page. A decoded entry takes many times its encoded size. */
  private static final long MAX_ENTRY_COUNT =
      BackupProtocol.MAX_PAGE_BYTES / BackupPage.KEY_COST_BYTES;

  private static final Codec<RestorePage> CODEC =
      Codec.of(
          (body, output) -> {
            BackupPage.CODEC.encode(body.page, output);
            BackupSource.CODEC.encode(body.source, output);
          },
          input ->
              new RestorePage(
                  decodePage(input),
                  input.isReadable() ? BackupSource.CODEC.decode(input) : BackupSource.UNKNOWN));

  /** As {@link BackupPage#fromBytes}. */
  public static RestorePage fromBytes(byte[] bytes) {
    RestorePage body = BackupPage.decodeBody(CODEC, bytes);
    body.page.entries().forEach(BackupPage::checkLimits);
    return body;
  }

  public byte[] toBytes() {
    return BackupPage.encodeBody(CODEC, this, page.getCostBytes());
  }

  private static BackupPage decodePage(ByteBuf input) {
    int entryCount = Wire.readCount(input.duplicate());
    if (entryCount > MAX_ENTRY_COUNT) {
      throw new IllegalArgumentException(
          "the page has entryCount=%d; the limit is %d".formatted(entryCount, MAX_ENTRY_COUNT));
    }
    return BackupPage.CODEC.decode(input);
  }
}
