package dev.weir.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.version.Key;
import dev.weir.storage.io.DurableFiles;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;

/**
 * Writes one partition of a backup. Memory use is one page.
 *
 * <pre>
 * file  = header line, block...
 * block = length:i32, page, checksum:i64
 * </pre>
 *
 * <p>From format 3 on, pages are stored with {@link PageCompression}. A checksum is the XXH3 of the
 * header and all stored pages so far, so a block that is lost or moved is noticed too. Only the
 * last page has no last key.
 */
public final class PartitionFileWriter {
  private PartitionFileWriter() {}

  /** Returns the page that follows {@code afterKey}, or the first one. */
  public interface PageSource {
    BackupPage readPage(@Nullable Key afterKey);
  }

  /** The file has its name only once it is whole and durable. */
  public static void writePages(
      Path path, BackupManifest manifest, int partitionIndex, PageSource source)
      throws IOException {
    String header = manifest.formatFileHeader(partitionIndex);
    Path temporaryPath = path.resolveSibling(path.getFileName() + DurableFiles.TEMPORARY_SUFFIX);
    try (FileChannel channel = FileChannel.open(temporaryPath, CREATE, TRUNCATE_EXISTING, WRITE)) {
      HashStream64 checksum = startChecksum(header);
      var output =
          new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel)));
      output.write(header.getBytes(UTF_8));
      Key lastKey = null;
      do {
        BackupPage page = source.readPage(lastKey);
        byte[] bytes =
            manifest.hasCompressedPages()
                ? PageCompression.compressPage(page.toBytes())
                : page.toBytes();
        output.writeInt(bytes.length);
        output.write(bytes);
        output.writeLong(checksum.putByteArray(bytes).getAsLong());
        lastKey = page.lastKey();
      } while (lastKey != null);
      output.flush();
      channel.force(true);
    } catch (IOException | RuntimeException e) {
      Files.deleteIfExists(temporaryPath);
      throw e;
    }
    Files.move(temporaryPath, path, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.syncDirectory(path.resolveSibling("."));
  }

  /** Not a CRC: a page ends with its own, which would cancel the page's content out. */
  public static HashStream64 startChecksum(String header) {
    return Hashing.xxh3_64().hashStream().putByteArray(header.getBytes(UTF_8));
  }
}
