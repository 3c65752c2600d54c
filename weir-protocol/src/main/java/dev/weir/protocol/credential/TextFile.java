package dev.weir.protocol.credential;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a small configuration file. Failures are {@link IllegalArgumentException}s. */
public final class TextFile {
  private static final int MAX_FILE_BYTES = 1024 * 1024;

  private TextFile() {}

  /** Returns the UTF-8 text of {@code file} without byte order marks at the start of lines. */
  public static String readText(Path file) {
    try {
      return UTF_8.newDecoder().decode(readBytes(file)).toString().replaceAll("(?m)^\uFEFF", "");
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(file + " is not UTF-8; save it in that encoding", e);
    }
  }

  static ByteBuffer readBytes(Path file) {
    try (InputStream input = Files.newInputStream(file)) {
      byte[] bytes = input.readNBytes(MAX_FILE_BYTES + 1);
      if (bytes.length > MAX_FILE_BYTES) {
        throw new IllegalArgumentException(file + " is larger than " + MAX_FILE_BYTES + " bytes");
      }
      return ByteBuffer.wrap(bytes);
    } catch (IOException e) {
      throw new IllegalArgumentException("cannot read " + file + ": " + e, e);
    }
  }
}
