package dev.weir.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.weir.storage.io.DurableFiles;
import dev.weir.storage.state.ReserveFile;
import java.io.IOException;
import java.io.StringReader;
import java.io.StringWriter;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** A node's locked data directory, checked for its format version and node name. */
public final class DataDirectory implements AutoCloseable {
  private static final String FORMAT_VERSION = "5";
  private static final List<String> READABLE_FORMAT_VERSIONS =
      List.of("1", "2", "3", "4", FORMAT_VERSION);
  private static final String IDENTITY_FILE = "identity";

  /** Closing any descriptor of a file releases the process's POSIX lock, so never open it twice. */
  private static final Set<Path> OPEN_DIRECTORIES = ConcurrentHashMap.newKeySet();

  /** The directory is not one that this node can use, so another start would fail too. */
  public static final class WrongDirectoryException extends IOException {
    private static final long serialVersionUID = 1L;

    WrongDirectoryException(String message) {
      super(message);
    }
  }

  private final Path path;
  private final FileChannel lockChannel;

  private DataDirectory(Path path, FileChannel lockChannel) {
    this.path = path;
    this.lockChannel = lockChannel;
  }

  /**
   * Opens or creates the data directory of {@code nodeName}.
   *
   * @throws IOException with a message for the operator
   */
  public static DataDirectory open(Path path, String nodeName) throws IOException {
    try {
      // An existing directory may be a mount point, or hold files of others.
      if (Files.exists(path)) {
        DurableFiles.createDirectories(path);
      } else {
        DurableFiles.createPrivateDirectory(path);
      }
      DataDirectory directory = lockDirectory(path.toRealPath());
      try {
        directory.checkIdentity(nodeName);
      } catch (IOException | RuntimeException e) {
        directory.close();
        throw e;
      }
      return directory;
    } catch (FileSystemException e) {
      throw new IOException("cannot use " + path + " as a data directory: " + e, e);
    }
  }

  /** Returns whether a node has opened {@code path} before. */
  public static boolean belongsToNode(Path path) {
    return Files.exists(path.resolve(IDENTITY_FILE));
  }

  private static DataDirectory lockDirectory(Path path) throws IOException {
    if (OPEN_DIRECTORIES.add(path)) {
      FileChannel channel = null;
      boolean isLocked = false;
      try {
        channel = FileChannel.open(path.resolve("lock"), CREATE, WRITE);
        isLocked = channel.tryLock() != null;
        if (isLocked) {
          return new DataDirectory(path, channel);
        }
      } finally {
        if (!isLocked) {
          if (channel != null) {
            channel.close();
          }
          OPEN_DIRECTORIES.remove(path);
        }
      }
    }
    // A killed process keeps its lock while it is blocked in disk I/O, so a retry can succeed.
    throw new IOException("data directory " + path + " is in use by another running node");
  }

  private void checkIdentity(String nodeName) throws IOException {
    Path file = path.resolve(IDENTITY_FILE);
    if (!Files.exists(file)) {
      if (Files.exists(getStoreDirectory()) || Files.exists(getBlobDirectory())) {
        throw new WrongDirectoryException(
            "data directory %s has a store or blobs entry but no %s file: restore the file or use an empty directory"
                .formatted(path, IDENTITY_FILE));
      }
      var created = new Properties();
      created.setProperty("node_name", nodeName);
      writeIdentity(file, created);
      return;
    }
    Properties identity = readIdentity(file);
    String formatVersion = identity.getProperty("format_version", "");
    if (!READABLE_FORMAT_VERSIONS.contains(formatVersion)) {
      throw new WrongDirectoryException(
          "%s has format_version=%s, but this release reads only the formats %s"
              .formatted(file, formatVersion, READABLE_FORMAT_VERSIONS));
    }
    String storedName = identity.getProperty("node_name");
    if (!nodeName.equals(storedName)) {
      throw new WrongDirectoryException(
          "data directory %s belongs to node '%s', not '%s'".formatted(path, storedName, nodeName));
    }
    // Before any other file changes, so that an older release refuses a partly migrated directory.
    if (!formatVersion.equals(FORMAT_VERSION)) {
      new ReserveFile(getStoreDirectory(), path.toFile()::getUsableSpace)
          .callWithSpace(
              () -> {
                writeIdentity(file, identity);
                return true;
              });
    }
  }

  /** Returns the name of the node that has opened {@code path} before, if any. */
  public static Optional<String> readNodeName(Path path) throws IOException {
    return belongsToNode(path)
        ? Optional.ofNullable(readIdentity(path.resolve(IDENTITY_FILE)).getProperty("node_name"))
        : Optional.empty();
  }

  /** Takes effect at the next start. The directory must never have joined a cluster. */
  public void renameNode(String nodeName) throws IOException {
    Path file = path.resolve(IDENTITY_FILE);
    Properties identity = readIdentity(file);
    identity.setProperty("node_name", nodeName);
    writeIdentity(file, identity);
  }

  private static Properties readIdentity(Path file) throws IOException {
    var identity = new Properties();
    identity.load(new StringReader(new String(Files.readAllBytes(file), UTF_8)));
    return identity;
  }

  private static void writeIdentity(Path file, Properties identity) throws IOException {
    identity.setProperty("format_version", FORMAT_VERSION);
    var text = new StringWriter();
    identity.store(text, "Weir data directory");
    DurableFiles.replaceFile(file, text.toString().getBytes(UTF_8));
  }

  /** Returns the directory for {@code LogStore}. */
  public Path getStoreDirectory() {
    return path.resolve("store");
  }

  /** Returns the directory for {@code FileBlobStore}. */
  public Path getBlobDirectory() {
    return path.resolve("blobs");
  }

  @Override
  public void close() throws IOException {
    if (lockChannel.isOpen()) {
      lockChannel.close();
      OPEN_DIRECTORIES.remove(path);
    }
  }
}
