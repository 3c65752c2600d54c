package dev.weir.storage.changes;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdDecompressCtx;
import com.github.luben.zstd.ZstdException;
import dev.weir.core.store.ChangeBlock;
import dev.weir.core.store.LogPosition;
import dev.weir.storage.io.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The directory of the change log. {@code N.keys} has one Zstandard frame for each block from
 * number N on, and {@code N.index} has their {@link StoredBlock} records.
 *
 * <p>Invariant: only the last pair of files can have unsynced data.
 *
 * <p>Thread ownership: one I/O thread, and before that the thread that opens the store.
 */
final class ChangeFiles implements AutoCloseable {
  static final int BLOCK_BYTES = 64 << 10;

  private static final Pattern INDEX_NAME = Pattern.compile("(\\d{16})\\.index");

  /** The stored bytes of a block are wrong or missing. */
  static final class DamagedBlockException extends IOException {
    private static final long serialVersionUID = 1L;

    DamagedBlockException(Path file, StoredBlock stored) {
      super("%s is damaged at fileOffset=%d".formatted(file, stored.fileOffset()));
    }
  }

  private final Path directory;
  private final long maxFileBytes;

  // Given an array, Zstandard would block garbage collection while its thread waits for a core.
  private final ByteBuffer content = ByteBuffer.allocateDirect(BLOCK_BYTES);
  private final ByteBuffer compressed =
      ByteBuffer.allocateDirect((int) Zstd.compressBound(BLOCK_BYTES));
  private final ZstdCompressCtx compressor = new ZstdCompressCtx().setLevel(1).setChecksum(true);
  private final ZstdDecompressCtx decompressor = new ZstdDecompressCtx();
  private @Nullable StoredBlock lastBlock;

  ChangeFiles(Path directory, long maxFileBytes) {
    this.directory = directory;
    this.maxFileBytes = maxFileBytes;
  }

  private Path getKeysFile(long fileNumber) {
    return directory.resolve("%016d.keys".formatted(fileNumber));
  }

  private Path getIndexFile(long fileNumber) {
    return directory.resolve("%016d.index".formatted(fileNumber));
  }

  /** Returns the last series of consecutive blocks, without a torn tail. */
  List<StoredBlock> loadBlocks() throws IOException {
    var blocks = new ArrayList<StoredBlock>();
    for (Path file : listFiles()) {
      Matcher name = INDEX_NAME.matcher(file.toFile().getName());
      if (name.matches()) {
        addIndexRecords(Long.parseLong(name.group(1)), blocks);
      }
    }
    long lastFileNumber = blocks.isEmpty() ? 0 : blocks.get(blocks.size() - 1).fileNumber();
    for (int i = 0; i < blocks.size(); i++) {
      if (blocks.get(i).fileNumber() == lastFileNumber) {
        try {
          readContent(blocks.get(i));
        } catch (DamagedBlockException e) {
          return blocks.subList(0, i);
        }
      }
    }
    return blocks;
  }

  private List<Path> listFiles() throws IOException {
    return Files.isDirectory(directory) ? DurableFiles.listFiles(directory) : List.of();
  }

  private void addIndexRecords(long fileNumber, List<StoredBlock> blocks) throws IOException {
    ByteBuffer records = ByteBuffer.wrap(Files.readAllBytes(getIndexFile(fileNumber)));
    for (int i = 0; i < records.capacity() / StoredBlock.RECORD_BYTES; i++) {
      StoredBlock stored =
          StoredBlock.decodeRecord(
              records.slice(i * StoredBlock.RECORD_BYTES, StoredBlock.RECORD_BYTES), fileNumber);
      if (stored == null) {
        return;
      }
      if (!blocks.isEmpty()
          && blocks.get(blocks.size() - 1).block().number() + 1 != stored.block().number()) {
        blocks.clear();
      }
      blocks.add(stored);
    }
  }

  /** Removes all but {@code blocks}, so that the next block can follow them. */
  void retainBlocks(List<StoredBlock> blocks) throws IOException {
    Set<Path> retainedFiles = new HashSet<>();
    for (long fileNumber :
        blocks.stream().mapToLong(StoredBlock::fileNumber).distinct().toArray()) {
      retainedFiles.addAll(List.of(getKeysFile(fileNumber), getIndexFile(fileNumber)));
    }
    for (Path file : listFiles()) {
      if (!retainedFiles.contains(file) && Files.isRegularFile(file)) {
        Files.delete(file);
      }
    }
    lastBlock = blocks.isEmpty() ? null : blocks.get(blocks.size() - 1);
    syncLastFiles();
  }

  /** A failed call can be repeated. */
  StoredBlock appendBlock(
      ChangeBlock block, LogPosition listedPosition, byte[] bytes, boolean startsFile)
      throws IOException {
    content.clear().put(bytes, 0, block.contentBytes()).flip();
    byte[] frame = new byte[compressor.compress(compressed.clear(), content)];
    compressed.flip().get(frame);
    StoredBlock previous = lastBlock;
    StoredBlock stored;
    if (previous == null || startsFile || previous.getEndOffset() >= maxFileBytes) {
      DurableFiles.createDirectories(directory);
      syncLastFiles();
      stored = new StoredBlock(block, listedPosition, block.number(), 0, frame.length);
    } else {
      stored =
          new StoredBlock(
              block, listedPosition, previous.fileNumber(), previous.getEndOffset(), frame.length);
    }
    writeBytes(getKeysFile(stored.fileNumber()), stored.fileOffset(), frame);
    writeBytes(getIndexFile(stored.fileNumber()), getIndexOffset(stored), stored.encodeRecord());
    lastBlock = stored;
    return stored;
  }

  private static long getIndexOffset(StoredBlock stored) {
    return (stored.block().number() - stored.fileNumber()) * StoredBlock.RECORD_BYTES;
  }

  private static void writeBytes(Path file, long offset, byte[] bytes) throws IOException {
    try (var output = new RandomAccessFile(file.toFile(), "rw")) {
      output.seek(offset);
      output.write(bytes);
    }
  }

  /** Makes all blocks durable, and removes what follows them. */
  void syncLastFiles() throws IOException {
    StoredBlock last = lastBlock;
    if (last != null) {
      syncFile(getKeysFile(last.fileNumber()), last.getEndOffset());
      syncFile(getIndexFile(last.fileNumber()), getIndexOffset(last) + StoredBlock.RECORD_BYTES);
    }
    if (Files.isDirectory(directory)) {
      DurableFiles.syncDirectory(directory);
    }
  }

  private static void syncFile(Path file, long fileBytes) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE)) {
      channel.truncate(fileBytes).force(false);
    }
  }

  byte[] readContent(StoredBlock stored) throws IOException {
    Path file = getKeysFile(stored.fileNumber());
    if (file.toFile().length() < stored.getEndOffset()) {
      throw new DamagedBlockException(file, stored);
    }
    byte[] frame = new byte[stored.compressedBytes()];
    try (var input = new RandomAccessFile(file.toFile(), "r")) {
      input.seek(stored.fileOffset());
      input.readFully(frame);
    }
    byte[] bytes = new byte[stored.block().contentBytes()];
    if (!tryDecompress(frame, bytes.length)) {
      throw new DamagedBlockException(file, stored);
    }
    content.flip().get(bytes);
    return bytes;
  }

  private boolean tryDecompress(byte[] frame, int expectedBytes) {
    try {
      return decompressor.decompress(content.clear(), compressed.clear().put(frame).flip())
          == expectedBytes;
    } catch (ZstdException e) {
      return false;
    }
  }

  void deleteFiles(long fileNumber) throws IOException {
    Files.deleteIfExists(getIndexFile(fileNumber));
    Files.deleteIfExists(getKeysFile(fileNumber));
  }

  @Override
  public void close() {
    compressor.close();
    decompressor.close();
  }
}
