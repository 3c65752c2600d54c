package dev.weir.cli.host;

import dev.weir.cli.host.HostLayout.HostNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Where the file system of each {@code --data-dir} is mounted.
 *
 * <p>Invariant: no node gets a new directory below the bare mount point of its disk, where it would
 * fill the parent file system.
 */
public record MountPoints(Map<String, String> byDataDirectory) {
  static final MountPoints NONE = new MountPoints(Map.of());

  /** Returns the present mount points, and the saved ones of the disks that are not mounted. */
  static MountPoints collect(List<HostDisk> disks) {
    Map<String, String> merged = new TreeMap<>();
    disks.forEach(
        disk ->
            disk.savedMountPoints()
                .byDataDirectory()
                .forEach(
                    (directory, mountPoint) ->
                        merged.merge(
                            directory,
                            mountPoint,
                            (left, right) -> left.length() >= right.length() ? left : right)));
    var saved = new MountPoints(Map.copyOf(merged));
    for (HostDisk disk : disks) {
      if (!disk.nodeIndexes().isEmpty()
          || !saved.isUnmounted(disk.directory(), disk.mountPoint())) {
        merged.put(disk.directory().toString(), disk.mountPoint().toString());
      }
    }
    return new MountPoints(merged);
  }

  /** Returns the highest ancestor on the device of {@code path}, or of its nearest existing one. */
  static Path findMountPoint(Path path) throws IOException {
    if (!Files.exists(path)) {
      return findMountPoint(Objects.requireNonNull(path.getParent()));
    }
    Path directory = path.toRealPath();
    Path parent = directory.getParent();
    return parent != null
            && Files.getAttribute(parent, "unix:dev")
                .equals(Files.getAttribute(directory, "unix:dev"))
        ? findMountPoint(parent)
        : directory;
  }

  /** Throws {@link IOException} if {@code node} must not start. */
  public void requireMountedDisk(HostNode node, FileSystemTables tables) throws IOException {
    if (Files.exists(node.dataDirectory())) {
      return;
    }
    Path disk = Objects.requireNonNull(node.dataDirectory().getParent());
    // If no disk of the host is mounted, none has supplied the saved mount points.
    Optional<String> bareMountPoint =
        isUnmounted(disk, findMountPoint(disk))
            ? Optional.ofNullable(byDataDirectory.get(disk.toString()))
            : tables.findBareMountPoint(disk).map(Path::toString);
    if (bareMountPoint.isPresent()) {
      throw new IOException(
          "no disk is mounted at %s; mount one, or create %s to use the parent file system"
              .formatted(bareMountPoint.get(), node.dataDirectory()));
    }
  }

  private boolean isUnmounted(Path dataDirectory, Path presentMountPoint) {
    String saved = byDataDirectory.get(dataDirectory.toString());
    return saved != null
        && Path.of(saved).startsWith(presentMountPoint)
        && !Path.of(saved).equals(presentMountPoint);
  }
}
