package dev.weir.storage.io;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** File system operations whose effect survives a power loss once they return. */
public final class DurableFiles {
  private static final Logger LOG = LoggerFactory.getLogger(DurableFiles.class);

  /** Suffix of the file that an interrupted {@link #replaceFile} leaves behind. */
  public static final String TEMPORARY_SUFFIX = ".tmp";

  private DurableFiles() {}

  /** Atomically replaces the content of {@code file}. */
  public static void replaceFile(Path file, byte[] content, FileAttribute<?>... attributes)
      throws IOException {
    Path temporaryFile = file.resolveSibling(file.getFileName() + TEMPORARY_SUFFIX);
    // One descriptor for both: Linux may not report a writeback error to one opened later.
    try (FileChannel channel =
        FileChannel.open(temporaryFile, Set.of(CREATE, TRUNCATE_EXISTING, WRITE), attributes)) {
      Channels.newOutputStream(channel).write(content);
      channel.force(true);
    }
    Files.move(temporaryFile, file, ATOMIC_MOVE);
    syncDirectory(file.resolveSibling("."));
  }

  /**
   * Creates and syncs one level at a time. So the deepest directory that exists is the only one
   * whose entry a killed process can have left unsynced, and it is synced again.
   */
  public static void createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent == null) {
      return;
    }
    if (!Files.isDirectory(directory)) {
      createDirectories(parent);
      syncNewEntry(Files.createDirectories(directory));
    } else if (Files.isReadable(parent) && Files.isWritable(parent)) {
      syncDirectory(parent); // In any other parent, this method did not create it.
    }
  }

  /**
   * As {@link #createDirectories}, and denies other users access to {@code directory}, and so to
   * everything in it. The owner's and the group's permissions stay.
   */
  public static void createPrivateDirectory(Path directory) throws IOException {
    createDirectories(directory);
    var view = Files.getFileAttributeView(directory, PosixFileAttributeView.class);
    if (view == null) {
      return;
    }
    Set<PosixFilePermission> permissions = view.readAttributes().permissions();
    if (permissions.removeAll(PosixFilePermissions.fromString("------rwx"))) {
      try {
        view.setPermissions(permissions);
      } catch (FileSystemException e) { // Another user owns it, or its file system has fixed modes.
        LOG.warn("other users keep their access to {}: {}", directory, e.getReason());
      }
    }
  }

  /** Deletes {@code entry} if its directory's sync fails: a second sync would not write it. */
  public static void syncNewEntry(Path entry) throws IOException {
    try {
      syncDirectory(entry.resolveSibling("."));
    } catch (IOException e) {
      Files.delete(entry);
      throw e;
    }
  }

  public static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, READ)) {
      channel.force(true);
    }
  }

  /** Returns the entries of {@code directory} in name order. */
  public static List<Path> listFiles(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.sorted().toList();
    }
  }
}
