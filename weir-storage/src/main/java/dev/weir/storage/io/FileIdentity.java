package dev.weir.storage.io;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/**
 * The device and inode at a path. Writes to an open file succeed after it is unlinked, although no
 * later process can read them. The file must stay open, because a freed inode number is reused.
 */
public record FileIdentity(Path path, Object fileKey) {
  public static FileIdentity of(Path path) throws IOException {
    return new FileIdentity(path, Files.readAttributes(path, BasicFileAttributes.class).fileKey());
  }

  /**
   * Checks that the path still leads to this file.
   *
   * @throws IllegalStateException if it does not, which must stop the node
   * @throws IOException if that is unknown
   */
  public void verifyPath() throws IOException {
    try {
      if (!equals(of(path))) {
        throw new NoSuchFileException(path.toString());
      }
    } catch (NoSuchFileException e) {
      throw new IllegalStateException(
          path + " was deleted or replaced while the node ran; a restart restores its data", e);
    }
  }
}
