package dev.weir.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.cli.api.CommandException;
import dev.weir.core.backup.BackupPage;
import dev.weir.core.backup.RestorePage;
import dev.weir.core.version.Key;
import dev.weir.storage.io.DurableFiles;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One partition of a backup. Memory use is one page.
 *
 * <pre>
 * file  = header line, block...
 * block = length:i32, page, checksum:i64
 * </pre>
 *
 * <p>A checksum is the XXH3 of the header and all pages so far, so a block that is lost or moved is
 * noticed too. Only the last page has no last key.
 */
record PartitionFile(Path path, int partitionIndex, String header, Shard.Manifest manifest) {
  /** Returns the page that follows {@code afterKey}, or the first one. */
  interface PageSource {
    BackupPage readPage(@Nullable Key afterKey);
  }

  /** The file has its name only once it is whole and durable. */
  void writePages(PageSource source) {
    Path temporaryPath = path.resolveSibling(path.getFileName() + DurableFiles.TEMPORARY_SUFFIX);
    try {
      try (FileChannel channel =
          FileChannel.open(temporaryPath, CREATE, TRUNCATE_EXISTING, WRITE)) {
        HashStream64 checksum = startChecksum();
        var output =
            new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel)));
        output.write(header.getBytes(UTF_8));
        Key lastKey = null;
        do {
          BackupPage page = source.readPage(lastKey);
          byte[] bytes = page.toBytes();
          output.writeInt(bytes.length);
          output.write(bytes);
          output.writeLong(checksum.putByteArray(bytes).getAsLong());
          lastKey = page.lastKey();
        } while (lastKey != null);
        output.flush();
        channel.force(true);
      }
      Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.syncDirectory(path.resolveSibling("."));
    } catch (IOException e) {
      throw new CommandException("cannot write " + temporaryPath + ": " + e, e);
    }
  }

  /** Passes on each page after its check. Throws {@link CommandException} at the first defect. */
  void readPages(Consumer<BackupPage> consumer) {
    readPagesWithSource(body -> consumer.accept(body.page()));
  }

  /** As {@link #readPages}. */
  void readPagesWithSource(Consumer<RestorePage> consumer) {
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
      HashStream64 checksum = startChecksum();
      long maxLength = Math.min(Files.size(path), BackupPage.MAX_ENCODED_BYTES);
      byte[] expectedHeader = header.getBytes(UTF_8);
      requireValid(
          Arrays.equals(input.readNBytes(expectedHeader.length), expectedHeader),
          "its header does not match its name and the manifest");
      boolean isFormat1 = false;
      BackupPage page;
      do {
        int length = input.readInt();
        requireValid(
            length >= 0 && length <= maxLength, "it is too short for a page of length=" + length);
        byte[] bytes = new byte[length];
        input.readFully(bytes);
        requireValid(
            input.readLong() == checksum.putByteArray(bytes).getAsLong(), "checksum mismatch");
        page = decodePage(bytes);
        isFormat1 |= BackupPage.hasFormat1States(bytes);
        consumer.accept(new RestorePage(page, manifest.toSource(isFormat1)));
      } while (page.lastKey() != null);
      requireValid(input.read() < 0, "bytes follow the last page");
    } catch (EOFException e) {
      throw createDamageError("it is truncated");
    } catch (IOException e) {
      throw new CommandException("cannot read " + path + ": " + e, e);
    }
  }

  /** Not a CRC: a page ends with its own, which would cancel the page's content out. */
  private HashStream64 startChecksum() {
    return Hashing.xxh3_64().hashStream().putByteArray(header.getBytes(UTF_8));
  }

  private BackupPage decodePage(byte[] bytes) {
    try {
      return BackupPage.fromBytes(bytes);
    } catch (IllegalArgumentException e) {
      throw createDamageError(String.valueOf(e.getMessage()));
    }
  }

  private void requireValid(boolean condition, String defect) {
    if (!condition) {
      throw createDamageError(defect);
    }
  }

  private CommandException createDamageError(String defect) {
    return new CommandException(path + " is damaged: " + defect);
  }
}
