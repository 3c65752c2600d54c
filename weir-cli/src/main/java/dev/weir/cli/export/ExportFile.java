package dev.weir.cli.export;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.cli.api.CommandException;
import dev.weir.client.RangePage;
import dev.weir.storage.io.DurableFiles;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The output of an export: {@code FILE.partial}, which becomes {@code FILE} when it is complete,
 * and {@code FILE.checkpoint}.
 *
 * <p>Invariant: the first {@code byteCount} bytes of a saved checkpoint are durable, and hold
 * exactly the pages before its positions. A resumed export truncates the rest, so it writes no key
 * twice.
 *
 * <p>Any thread may append pages. One thread calls the other methods.
 */
final class ExportFile implements Closeable {
  /** A shard's position. {@code cursor} is null before its first page and after its last. */
  record Position(@Nullable String cursor, boolean finished) {}

  record Checkpoint(
      ScanSelection selection, List<Position> positions, long keyCount, long byteCount) {}

  /** The checkpoint's cursors contain keys, so it is private too. */
  private static final FileAttribute<?> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  private final Path file;
  private final Path partialFile;
  private final Path checkpointFile;
  private final FileChannel channel;
  private volatile Checkpoint current;

  ExportFile(Path file, ScanSelection selection, int shardCount) throws IOException {
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new CommandException(file + " already exists; export to a new file");
    }
    if (!Files.isDirectory(file.resolveSibling("."))) {
      throw new CommandException("the directory of " + file + " does not exist");
    }
    this.file = file;
    partialFile = Path.of(file + ".partial");
    checkpointFile = Path.of(file + ".checkpoint");
    current =
        new Checkpoint(selection, Collections.nCopies(shardCount, new Position(null, false)), 0, 0);
    channel = FileChannel.open(partialFile, Set.of(CREATE, WRITE), OWNER_ONLY);
  }

  /** Locks the output, and continues from an earlier export's checkpoint if there is one. */
  void loadCheckpoint() throws IOException {
    if (channel.tryLock() == null) {
      throw new CommandException("another export is writing " + partialFile);
    }
    if (!Files.exists(checkpointFile)) {
      if (channel.size() > 0) {
        throw createResumeError("it has no checkpoint");
      }
      saveCheckpoint();
      return;
    }
    Checkpoint saved;
    try {
      saved =
          new ObjectMapper()
              .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
              .readValue(checkpointFile.toFile(), Checkpoint.class);
    } catch (JacksonException e) {
      throw createResumeError("its checkpoint is damaged (" + e.getOriginalMessage() + ")");
    }
    if (!saved.selection().equals(current.selection())) {
      throw createResumeError("it was started with " + saved.selection().formatOptions());
    }
    if (channel.size() < saved.byteCount()) {
      throw createResumeError("it has " + channel.size() + " of " + saved.byteCount() + " bytes");
    }
    // Only a cursor names its cluster, so without one the finished shards may be another's.
    if (saved.positions().stream().anyMatch(it -> it.cursor() != null)) {
      current = saved;
    } else {
      saveCheckpoint();
    }
    channel.truncate(current.byteCount());
  }

  private CommandException createResumeError(String reason) {
    return new CommandException(
        "cannot resume %s: %s; to start again, delete it and %s"
            .formatted(partialFile, reason, checkpointFile));
  }

  /** Includes the pages that are not yet durable. */
  Checkpoint getProgress() {
    return current;
  }

  void appendPage(int shardIndex, RangePage page) throws IOException {
    byte[] lines = JsonLines.encodeEntries(page.entries());
    synchronized (this) {
      Checkpoint previous = current;
      // An append that failed may have left the channel after the last whole page.
      Channels.newOutputStream(channel.position(previous.byteCount())).write(lines);
      var positions = new ArrayList<>(previous.positions());
      positions.set(shardIndex, new Position(page.cursor(), page.cursor() == null));
      current =
          new Checkpoint(
              previous.selection(),
              positions,
              previous.keyCount() + page.entries().size(),
              previous.byteCount() + lines.length);
    }
  }

  void saveCheckpoint() throws IOException {
    Checkpoint checkpoint = current;
    channel.force(true);
    DurableFiles.replaceFile(
        checkpointFile, new ObjectMapper().writeValueAsBytes(checkpoint), OWNER_ONLY);
  }

  void publishFile() throws IOException {
    channel.force(true);
    Files.move(partialFile, file);
    Files.delete(checkpointFile);
    DurableFiles.syncDirectory(file.resolveSibling("."));
  }

  void deleteFiles() throws IOException {
    Files.delete(partialFile);
    Files.delete(checkpointFile);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
