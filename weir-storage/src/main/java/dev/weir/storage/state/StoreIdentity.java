package dev.weir.storage.state;

import dev.weir.core.store.LogPosition;
import dev.weir.storage.io.ChecksummedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.function.LongConsumer;

/**
 * The content of a store's {@code identity} file.
 *
 * @param salt part of every frame's checksum
 * @param incarnation that of the last start, or 0 for a new store
 */
public record StoreIdentity(long salt, long incarnation) {
  private static final String FILE_NAME = "identity";

  static StoreIdentity loadOrCreate(Path directory, boolean hasSegments) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (Files.exists(file)) {
      ByteBuffer content = ByteBuffer.wrap(ChecksummedFile.readContent(file));
      return new StoreIdentity(content.getLong(), content.getLong());
    }
    if (hasSegments) {
      throw new IOException(file + " is missing, and the segments cannot be read without it");
    }
    return new StoreIdentity(new SecureRandom().nextLong(), 0);
  }

  /** Durably starts the next incarnation and returns its number. */
  public long startIncarnation(Path directory, LongConsumer beforeWrite) throws IOException {
    long next =
        LogPosition.createIncarnation(incarnation, System.currentTimeMillis(), new SecureRandom());
    beforeWrite.accept(next);
    ChecksummedFile.replaceContent(
        directory.resolve(FILE_NAME),
        ByteBuffer.allocate(2 * Long.BYTES).putLong(salt).putLong(next).array());
    return next;
  }
}
