package dev.weir.cli.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The file systems that should be mounted, and those that are, in the format of fstab(5). */
public record FileSystemTables(Path configuredFile, Path mountedFile) {
  public static final FileSystemTables SYSTEM =
      new FileSystemTables(Path.of("/etc/fstab"), Path.of("/proc/self/mounts"));

  /** Returns a configured mount point that holds {@code directory}, with nothing mounted there. */
  Optional<Path> findBareMountPoint(Path directory) throws IOException {
    if (!Files.isReadable(configuredFile) || !Files.isReadable(mountedFile)) {
      return Optional.empty();
    }
    List<Path> mountedPaths = readMountPoints(mountedFile);
    Path realDirectory = resolveLinks(directory);
    for (Path configured : readMountPoints(configuredFile)) {
      // Only a path that holds the directory is accessed, because another disk may be blocked.
      if (configured.getParent() == null
          || !(directory.startsWith(configured) || realDirectory.startsWith(configured))) {
        continue;
      }
      Path mountPoint = resolveLinks(configured);
      // A disk that is mounted further down holds the directory instead.
      if (realDirectory.startsWith(mountPoint)
          && mountedPaths.stream()
              .noneMatch(path -> path.startsWith(mountPoint) && realDirectory.startsWith(path))) {
        return Optional.of(mountPoint);
      }
    }
    return Optional.empty();
  }

  private static Path resolveLinks(Path path) throws IOException {
    return Files.exists(path) ? path.toRealPath() : path;
  }

  private static List<Path> readMountPoints(Path file) throws IOException {
    List<Path> mountPoints = new ArrayList<>();
    // Unlike Files.readString, this accepts a comment in another encoding.
    for (String line : new String(Files.readAllBytes(file), UTF_8).lines().toList()) {
      String[] fields = line.strip().split("\\s+", 3);
      if (fields.length == 3 && !fields[0].startsWith("#") && fields[1].startsWith("/")) {
        try {
          mountPoints.add(Path.of(fields[1].translateEscapes()).normalize());
        } catch (IllegalArgumentException ignored) {
          // An invalid escape, or a path that the JVM cannot represent, names no --data-dir.
        }
      }
    }
    return mountPoints;
  }
}
