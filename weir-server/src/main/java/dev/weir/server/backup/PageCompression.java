package dev.weir.server.backup;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.github.luben.zstd.util.Native;
import dev.weir.core.request.backup.BackupPage;
import java.io.File;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Converts an encoded {@link BackupPage} to one Zstandard frame that states its size, and back. */
public final class PageCompression {
  private static final int COMPRESSION_LEVEL = 1;

  private PageCompression() {}

  /** The library unpacks its native code to a file, which a {@code noexec} mount cannot load. */
  private static void loadLibrary() throws IOException {
    if (!Native.isLoaded()) {
      loadFromAnyDirectory(Native::load);
    }
  }

  static void loadFromAnyDirectory(Consumer<File> loader) throws IOException {
    List<String> failures = new ArrayList<>();
    for (String property : List.of("java.io.tmpdir", "user.home")) {
      String directory = System.getProperty(property);
      try {
        loader.accept(new File(directory));
        return;
      } catch (LinkageError e) {
        failures.add(
            "%s=%s (%s)"
                .formatted(
                    property,
                    directory,
                    String.valueOf(e.getMessage()).lines().findFirst().orElse("")));
      }
    }
    throw new IOException(
        "cannot load the Zstandard library from %s; add -Djava.io.tmpdir=DIR to WEIR_JAVA_OPTS, with a writable DIR that is not mounted noexec"
            .formatted(String.join(" or ", failures)));
  }

  public static byte[] compressPage(byte[] page) throws IOException {
    loadLibrary();
    return Zstd.compress(page, COMPRESSION_LEVEL);
  }

  /**
   * Checks the stated size before it allocates the page.
   *
   * @throws IllegalArgumentException if {@code frame} is invalid or its page is too large
   */
  public static byte[] decompressPage(byte[] frame) throws IOException {
    loadLibrary();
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
