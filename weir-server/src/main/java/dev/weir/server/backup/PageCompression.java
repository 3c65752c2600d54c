package dev.weir.server.backup;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import dev.weir.core.backup.BackupPage;

/** Converts an encoded {@link BackupPage} to one Zstandard frame that states its size, and back. */
public final class PageCompression {
  private static final int COMPRESSION_LEVEL = 1;

  private PageCompression() {}

  public static byte[] compressPage(byte[] page) {
    return Zstd.compress(page, COMPRESSION_LEVEL);
  }

  /**
   * Checks the stated size before it allocates the page.
   *
   * @throws IllegalArgumentException if {@code frame} is invalid or its page is too large
   */
  public static byte[] decompressPage(byte[] frame) {
    long pageBytes = frame.length == 0 ? -1 : Zstd.getFrameContentSize(frame);
    if (pageBytes < 0 || pageBytes > BackupPage.MAX_ENCODED_BYTES) {
      throw new IllegalArgumentException("a compressed page states pageBytes=" + pageBytes);
    }
    try {
      return Zstd.decompress(frame, (int) pageBytes);
    } catch (ZstdException e) {
      throw new IllegalArgumentException("decompression failed: " + e.getMessage(), e);
    }
  }
}
