package dev.weir.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.storage.io.DurableFiles;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The shared memory behind {@link DirectoryFingerprint}: a file on {@code tmpfs}, which outlives a
 * process but not a reboot. It holds a record of {@link #RECORD_BYTES}, and then the data
 * directory's path. Deleting it has the effect of a reboot.
 */
public final class FingerprintFile {
  static final int RECORD_BYTES = 4096;

  /** The part of a record that identifies the node's name and address on this host. */
  private static final int ENDPOINT_HASH_OFFSET = 24;

  private static final Path SHARED_MEMORY = Path.of("/dev/shm");

  private final Path dataDirectory;
  private final String fileName;
  private final String endpoint;

  public FingerprintFile(Path dataDirectory, NodeDescriptor node) {
    this.dataDirectory = dataDirectory.toAbsolutePath().normalize();
    // Containers can share the memory and use one path for different directories.
    this.endpoint = "%s %s:%d".formatted(node.id(), node.host(), node.clientPort());
    this.fileName =
        UUID.nameUUIDFromBytes((endpoint + " " + this.dataDirectory).getBytes(UTF_8)).toString();
  }

  /** Returns the record that the previous process left, if any. */
  @Nullable ByteBuffer readRecord() throws IOException {
    byte[] content = readContent(resolvePath());
    return content.length > RECORD_BYTES ? ByteBuffer.wrap(content) : null;
  }

  /**
   * Returns a new mapped record for {@link #publishRecord}. Deletes the records of deleted
   * directories, and of other directories of this node, which will lack what this one acknowledges.
   */
  ByteBuffer createRecord() throws IOException {
    Path networkNamespace = Files.readSymbolicLink(Path.of("/proc/self/ns/net"));
    long endpointHash = Hashing.xxh3_64().hashCharsToLong(endpoint + " " + networkNamespace);
    for (Path other : DurableFiles.listFiles(openDirectory())) {
      byte[] content = readContent(other);
      int pathBytes = content.length - RECORD_BYTES;
      if (pathBytes > 0
          && !other.endsWith(fileName)
          && (ByteBuffer.wrap(content).getLong(ENDPOINT_HASH_OFFSET) == endpointHash
              || !hasParentDirectory(new String(content, RECORD_BYTES, pathBytes, UTF_8)))) {
        Files.deleteIfExists(other);
      }
    }
    Path file = resolveTemporaryPath();
    byte[] path = dataDirectory.toString().getBytes(UTF_8);
    // A new inode, which no other process has mapped. Writing allocates its pages, so a store to
    // the mapping cannot fail on a full file system.
    Files.deleteIfExists(file);
    byte[] content =
        ByteBuffer.allocate(RECORD_BYTES + path.length)
            .putLong(ENDPOINT_HASH_OFFSET, endpointHash)
            .put(RECORD_BYTES, path)
            .array();
    try {
      Files.write(file, content);
    } catch (IOException e) {
      // A full file system needs the previous record's pages.
      deleteRecord();
      Files.write(file, content);
    }
    return mapFile(file);
  }

  /** A data directory itself is absent while it is rolled back, which its record must outlast. */
  private static boolean hasParentDirectory(String path) {
    File parent = new File(path).getParentFile();
    return parent == null || parent.exists();
  }

  /** Atomically replaces the previous process's record by the one from {@link #createRecord}. */
  void publishRecord() throws IOException {
    Files.move(resolveTemporaryPath(), resolvePath(), StandardCopyOption.ATOMIC_MOVE);
  }

  void deleteRecord() throws IOException {
    Files.deleteIfExists(resolvePath());
  }

  ByteBuffer mapRecord() throws IOException {
    return mapFile(resolvePath());
  }

  private Path resolveTemporaryPath() throws IOException {
    return openDirectory().resolve(fileName + ".tmp");
  }

  private static ByteBuffer mapFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, READ, WRITE)) {
      return channel.map(FileChannel.MapMode.READ_WRITE, 0, RECORD_BYTES);
    }
  }

  Path resolvePath() throws IOException {
    return openDirectory().resolve(fileName);
  }

  private static byte[] readContent(Path file) throws IOException {
    try {
      return Files.readAllBytes(file);
    } catch (NoSuchFileException e) {
      return new byte[0];
    }
  }

  /** Returns this user's private directory of records, and creates it if necessary. */
  private static Path openDirectory() throws IOException {
    String type = Files.getFileStore(SHARED_MEMORY).type();
    if (!type.equals("tmpfs")) {
      throw new IOException(SHARED_MEMORY + " has file system type=" + type + ", expected tmpfs");
    }
    Object userId = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    Path directory = SHARED_MEMORY.resolve("weir-" + userId);
    Files.createDirectories(
        directory,
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    Object ownerId = Files.getAttribute(directory, "unix:uid", NOFOLLOW_LINKS);
    if (!ownerId.equals(userId)) {
      throw new IOException(directory + " has owner uid=" + ownerId + ", expected " + userId);
    }
    return directory;
  }
}
