package dev.weir.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.HashStream64;
import dev.weir.cli.api.CommandException;
import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.backup.RestorePage;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.server.backup.BackupManifest;
import dev.weir.server.backup.PageCompression;
import dev.weir.server.backup.PartitionFileWriter;
import dev.weir.storage.io.DurableFiles;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Set;
import java.util.function.Consumer;

/** One partition of a backup, as {@link PartitionFileWriter} writes it. Memory use is one page. */
record PartitionFile(Path path, int partitionIndex, BackupManifest manifest) {

  void writePages(PartitionFileWriter.PageSource source) {
    try {
      PartitionFileWriter.writePages(path, manifest, partitionIndex, source);
    } catch (IOException e) {
      throw new CommandException("cannot write " + path + ": " + e, e);
    }
  }

  /** Saves the position in the change feed from which an increment continues this file. */
  void writeCursor(String cursor) {
    try {
      DurableFiles.replaceFile(
          getCursorPath(), (manifest.formatFileHeader(partitionIndex) + cursor).getBytes(UTF_8));
    } catch (IOException e) {
      throw new CommandException("cannot write " + getCursorPath() + ": " + e, e);
    }
  }

  String readCursor() {
    String header = manifest.formatFileHeader(partitionIndex);
    try {
      String text = Files.readString(getCursorPath());
      if (!text.startsWith(header)) {
        throw new CommandException(getCursorPath() + " does not match its name and the manifest");
      }
      return text.substring(header.length());
    } catch (IOException e) {
      throw new CommandException(
          "--since needs a backup of release 0.4.0 or later, with its cursors: " + e, e);
    }
  }

  private Path getCursorPath() {
    return path.resolveSibling(path.getFileName() + ".cursor");
  }

  /** Passes on each page after its check. Throws {@link CommandException} at the first defect. */
  void readPages(Consumer<BackupPage> consumer) {
    readPagesWithSource(body -> consumer.accept(body.page()));
  }

  /** As {@link #readPages}. */
  void readPagesWithSource(Consumer<RestorePage> consumer) {
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(path)))) {
      String header = manifest.formatFileHeader(partitionIndex);
      HashStream64 checksum = PartitionFileWriter.startChecksum(header);
      long maxLength = Math.min(Files.size(path), BackupPage.MAX_ENCODED_BYTES);
      byte[] expectedHeader = header.getBytes(UTF_8);
      requireValid(
          Arrays.equals(input.readNBytes(expectedHeader.length), expectedHeader),
          "its header does not match its name and the manifest");
      BackupSource source = manifest.toSource();
      BackupPage page;
      do {
        int length = input.readInt();
        requireValid(
            length >= 0 && length <= maxLength, "it is too short for a page of length=" + length);
        byte[] bytes = new byte[length];
        input.readFully(bytes);
        requireValid(
            input.readLong() == checksum.putByteArray(bytes).getAsLong(), "checksum mismatch");
        try {
          bytes = manifest.hasCompressedPages() ? PageCompression.decompressPage(bytes) : bytes;
          page = BackupPage.fromBytes(bytes);
        } catch (IllegalArgumentException e) {
          throw createDamageError(String.valueOf(e.getMessage()));
        }
        if (BackupPage.hasFormat1States(bytes)) {
          source = source.withFlags(Set.of(BackupSource.Flag.FORMAT_1_STATES));
        }
        consumer.accept(new RestorePage(page, source));
      } while (page.lastKey() != null);
      requireValid(input.read() < 0, "bytes follow the last page");
    } catch (EOFException e) {
      throw createDamageError("it is truncated");
    } catch (IOException e) {
      throw new CommandException("cannot read " + path + ": " + e, e);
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
