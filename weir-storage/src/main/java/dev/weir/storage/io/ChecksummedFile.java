package dev.weir.storage.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** A small file, replaced atomically: {@code crc32c:i32 formatVersion:u8 content}. */
public final class ChecksummedFile {
  private static final byte FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = Integer.BYTES + 1;

  private ChecksummedFile() {}

  public static void replaceContent(Path file, byte[] content) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(HEADER_BYTES + content.length);
    bytes.putInt(0).put(FORMAT_VERSION).put(content).putInt(0, computeChecksum(bytes.array()));
    DurableFiles.replaceFile(file, bytes.array());
  }

  public static byte[] readContent(Path file) throws IOException {
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(file);
    } catch (IOException e) {
      throw new IOException("cannot read " + file + ": " + e, e);
    }
    if (bytes.length < HEADER_BYTES || ByteBuffer.wrap(bytes).getInt() != computeChecksum(bytes)) {
      throw new IOException(
          file
              + " is corrupt (checksum mismatch); start the node with an empty data directory, and"
              + " it refills from its replicas");
    }
    if (bytes[Integer.BYTES] != FORMAT_VERSION) {
      throw new IOException(
          "%s has formatVersion=%d, but this release reads formatVersion=%d"
              .formatted(file, bytes[Integer.BYTES], FORMAT_VERSION));
    }
    return Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length);
  }

  private static int computeChecksum(byte[] fileBytes) {
    var crc = new CRC32C();
    crc.update(fileBytes, Integer.BYTES, fileBytes.length - Integer.BYTES);
    return (int) crc.getValue();
  }
}
