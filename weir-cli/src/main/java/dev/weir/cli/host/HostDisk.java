package dev.weir.cli.host;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.weir.server.config.ConfigurationException;
import dev.weir.storage.DataDirectory;
import dev.weir.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One {@code --data-dir} of a host, as found at the start.
 *
 * @param deviceId equal for the directories of one file system
 * @param nodeIndexes the nodes that have a subdirectory
 * @param savedLayout null in a new directory
 */
record HostDisk(
    Path directory,
    Object deviceId,
    List<Integer> nodeIndexes,
    @Nullable SavedLayout savedLayout,
    Path mountPoint,
    MountPoints savedMountPoints) {
  private static final String LAYOUT_FILE = "host.json";

  /** Release 0.4.0 refuses further fields in {@link #LAYOUT_FILE}. */
  private static final String MOUNTS_FILE = "mounts.json";

  private static final String NODE_PREFIX = "node-";
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_NULL_CREATOR_PROPERTIES);

  /** {@code nodeDisks} has the {@code --data-dir} of each node of the host, by node index. */
  record SavedLayout(String name, List<String> nodeDisks) {}

  static HostDisk open(Path directory) throws IOException {
    DurableFiles.createDirectories(directory);
    if (DataDirectory.belongsToNode(directory)) {
      throw new ConfigurationException(
          "--data-dir %s is the directory of a single node; run it with `weir server`"
              .formatted(directory));
    }
    Path file = directory.resolve(LAYOUT_FILE);
    Path mountsFile = directory.resolve(MOUNTS_FILE);
    return new HostDisk(
        directory,
        Files.getAttribute(directory, "unix:dev"),
        DurableFiles.listFiles(directory).stream()
            .map(entry -> directory.relativize(entry).toString())
            .filter(name -> name.matches(NODE_PREFIX + "(0|[1-9][0-9]{0,2})"))
            .map(name -> Integer.valueOf(name.substring(NODE_PREFIX.length())))
            .toList(),
        Files.exists(file) ? JSON.readValue(file.toFile(), SavedLayout.class) : null,
        MountPoints.findMountPoint(directory),
        Files.exists(mountsFile)
            ? JSON.readValue(mountsFile.toFile(), MountPoints.class)
            : MountPoints.NONE);
  }

  static Path getNodeDirectory(Path diskDirectory, int nodeIndex) {
    return diskDirectory.resolve(NODE_PREFIX + nodeIndex);
  }

  HostDisk saveLayout(SavedLayout layout, MountPoints mountPoints) throws IOException {
    if (!mountPoints.equals(savedMountPoints)) {
      DurableFiles.replaceFile(directory.resolve(MOUNTS_FILE), JSON.writeValueAsBytes(mountPoints));
    }
    if (!layout.equals(savedLayout)) {
      DurableFiles.replaceFile(directory.resolve(LAYOUT_FILE), JSON.writeValueAsBytes(layout));
    }
    return new HostDisk(directory, deviceId, nodeIndexes, layout, mountPoint, mountPoints);
  }
}
