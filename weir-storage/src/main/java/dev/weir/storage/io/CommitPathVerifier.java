package dev.weir.storage.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * {@link FileIdentity#verifyPath} for a file that is synced continually. Since Linux 6.13, a {@code
 * stat} of that file makes its next write update the inode, which slows the sync. So this reads the
 * directory's change time, which every unlink and rename updates; see journal/commit-path-check.md.
 *
 * <p>Thread ownership: the thread that writes the file.
 */
public final class CommitPathVerifier {
  /** Five ticks of the coarsest kernel clock. Two changes within one tick can get equal times. */
  private static final long TIMESTAMP_RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final FileIdentity file;
  private final Path directory;
  private Map<String, Object> directoryAttributes = Map.of();
  private long attributesChangeNanos;

  /** The file was verified when no further change could leave the directory's attributes equal. */
  private boolean isVerified;

  public CommitPathVerifier(Path path) throws IOException {
    file = FileIdentity.of(path);
    directory = Objects.requireNonNull(path.getParent());
  }

  /** Throws as {@link FileIdentity#verifyPath} does. */
  public void verifyPath() throws IOException {
    Map<String, Object> attributes = readDirectoryAttributes();
    long nowNanos = System.nanoTime();
    if (!attributes.equals(directoryAttributes)) {
      directoryAttributes = attributes;
      attributesChangeNanos = nowNanos;
      isVerified = false;
    }
    if (!isVerified) {
      file.verifyPath();
      // A time without a fraction can come from a file system that stores whole seconds.
      isVerified =
          nowNanos - attributesChangeNanos > TIMESTAMP_RESOLUTION_NANOS
              && attributes.get("ctime") instanceof FileTime time
              && time.to(TimeUnit.NANOSECONDS) % TimeUnit.SECONDS.toNanos(1) != 0;
    }
  }

  private Map<String, Object> readDirectoryAttributes() throws IOException {
    try {
      return Files.readAttributes(directory, "unix:fileKey,ctime");
    } catch (NoSuchFileException e) {
      return Map.of();
    }
  }
}
