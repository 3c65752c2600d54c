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
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.Consumer;

/** One partition of a backup, as {@link PartitionFileWriter} writes it. Memory use is one page. */
record PartitionFile(Path path, int partitionIndex, BackupManifest manifest) {
  private static final int START_BYTES = 3 * Long.BYTES;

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

  /**
   * Saves the result of {@code start}, unless the manifest has it. Call it before the last page.
   */
  void writeStart(FileStart start) {
    BackupSource source = start.getSource();
    try {
      if (source.equals(manifest.toSource(/* isFormat1= */ false))) {
        Files.deleteIfExists(getStartPath());
      } else {
        DurableFiles.replaceFile(
            getStartPath(), encodeStart(source.startedAtMs(), source.stampOffsetMs()));
      }
    } catch (IOException e) {
      throw new CommandException("cannot write " + getStartPath() + ": " + e, e);
    }
  }

  private byte[] encodeStart(long startedAtMs, long stampOffsetMs) {
    HashStream64 checksum =
        PartitionFileWriter.startChecksum(manifest.formatFileHeader(partitionIndex));
    return ByteBuffer.allocate(START_BYTES)
        .putLong(startedAtMs)
        .putLong(stampOffsetMs)
        .putLong(checksum.putLong(startedAtMs).putLong(stampOffsetMs).getAsLong())
        .array();
  }

  /** Returns the manifest's source with the times of {@link #writeStart}. */
  private BackupSource readSource(boolean isFormat1) throws IOException {
    BackupSource source = manifest.toSource(isFormat1);
    if (!Files.exists(getStartPath())) {
      return source;
    }
    byte[] bytes = Files.readAllBytes(getStartPath());
    ByteBuffer input = ByteBuffer.wrap(Arrays.copyOf(bytes, START_BYTES));
    long startedAtMs = input.getLong();
    long stampOffsetMs = input.getLong();
    requireValid(
        Arrays.equals(bytes, encodeStart(startedAtMs, stampOffsetMs)),
        "checksum mismatch in " + getStartPath().getFileName());
    return source.withStart(startedAtMs, stampOffsetMs);
  }

  private Path getStartPath() {
    return path.resolveSibling(path.getFileName() + ".start");
  }

  boolean hasCursor() {
    return Files.exists(getCursorPath());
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
          "--since needs a backup that was taken after the upgrade to this release, with its cursors: "
              + e,
          e);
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
      BackupSource source = readSource(/* isFormat1= */ false);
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
        if (!source.isFormat1() && BackupPage.hasFormat1States(bytes)) {
          source = readSource(/* isFormat1= */ true);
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
