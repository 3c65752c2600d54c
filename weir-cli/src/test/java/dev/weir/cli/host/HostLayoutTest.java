package dev.weir.cli.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.cli.host.HostLayout.HostNode;
import dev.weir.core.runtime.Settings;
import dev.weir.storage.DataDirectory;
import dev.weir.storage.state.StorageSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HostLayoutTest {
  @TempDir Path root;

  @ParameterizedTest
  @CsvSource({"8,32,1,4", "8,32,2,4", "8,32,3,3", "1,1,1,1", "2,8,3,3", "64,8,1,4"})
  void nodeCountFollowsCoresMemoryAndDisks(
      int coreCount, long memoryGib, int diskCount, int expected) {
    assertThat(new HostResources(coreCount, memoryGib << 10).chooseNodeCount(diskCount))
        .isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"1,80", "8,160", "16,320", "32,320", "64,640", "4096,2560"})
  void cachesFollowMemoryUnlessConfigured(long memoryGib, String expectedMib) {
    double factor = new HostResources(8, memoryGib << 10).getCacheFactor(4);
    var settings = new Settings(Map.of("storage.value_cache_mib", "7"));
    assertThat(NodeTemplate.deriveOverrides(settings, StorageSettings.scaleCaches(factor), 4))
        .containsEntry("storage.state_cache_mib", expectedMib)
        .containsEntry("disk.node_count", "4")
        .doesNotContainKey("storage.value_cache_mib");
  }

  @Test
  void processHasNodesOfOneDiskAndAtMostSix() {
    var layout = new HostLayout(openLayout(13, 4, "a", "b"), MountPoints.NONE);
    assertThat(layout.groupByProcess())
        .map(nodes -> nodes.stream().map(HostNode::index).toList())
        .containsExactly(List.of(0, 2, 4), List.of(6, 8, 10, 12), List.of(1, 3, 5, 7, 9, 11));
  }

  @Test
  void refusesMoreNodesThanTheMemoryHolds() {
    var resources = new HostResources(8, 3 << 10);
    resources.checkMemory(2);
    assertThatThrownBy(() -> resources.checkMemory(3))
        .hasMessage("each node needs 1280 MiB of memory, so the 3072 MiB of this host hold only 2");
  }

  /** With "strict", systemd mounts everything but the state directory read-only. */
  @Test
  void serviceUnitLeavesFurtherDisksWritable() throws IOException {
    assertThat(Files.readAllLines(Path.of("../deploy/weir-host.service")))
        .filteredOn(line -> line.startsWith("ProtectSystem="))
        .containsExactly("ProtectSystem=full");
  }

  @Test
  void nodesKeepTheirDirectoriesWithOtherCoresAndDiskOrder() {
    List<HostNode> nodes = openLayout(null, 4, "a", "b");
    assertThat(listDirectories(nodes))
        .containsExactly("a/node-0", "b/node-1", "a/node-2", "b/node-3");
    assertThat(nodes).extracting(HostNode::diskNodeCount).as("one file system").containsOnly(4);
    assertThat(openLayout(null, 2, "b", "a")).isEqualTo(nodes);
    assertThat(openLayout(null, 8, "a", "b")).isEqualTo(nodes);
  }

  @Test
  void nodesFollowTheirDataToAnotherMountPoint() throws IOException {
    Files.createDirectory(openLayout(null, 2, "a", "b").get(0).dataDirectory());
    Files.move(root.resolve("a"), root.resolve("c"));
    assertThat(listDirectories(openLayout(null, 2, "b", "c")))
        .containsExactly("c/node-0", "b/node-1");
  }

  @Test
  void failedOrReplacedDiskKeepsItsNodes() throws IOException {
    List<HostNode> nodes = openLayout(null, 4, "a", "b");
    Files.move(root.resolve("a"), root.resolve("destroyed"));
    Files.createFile(root.resolve("a"));
    assertThat(listDirectories(openLayout(null, 2, "a", "b"))).isEqualTo(listDirectories(nodes));
    Files.delete(root.resolve("a"));
    assertThat(openLayout(null, 2, "a", "b")).isEqualTo(nodes);
  }

  @Test
  void nodesOfAReplacedDiskTakeTheEmptyDiskAfterMountPointsShift() throws IOException {
    for (HostNode node : openLayout(null, 6, "a", "b", "c")) {
      Files.createDirectory(node.dataDirectory());
    }
    Files.move(root.resolve("a"), root.resolve("destroyed"));
    Files.move(root.resolve("b"), root.resolve("a"));
    Files.move(root.resolve("c"), root.resolve("b"));

    assertThat(listDirectories(openLayout(6, 6, "a", "b", "c")))
        .containsExactly("c/node-0", "a/node-1", "b/node-2", "c/node-3", "a/node-4", "b/node-5");
  }

  @Test
  void nodeGetsNoDirectoryBelowTheBareMountPointOfItsDisk() throws IOException {
    List<HostNode> nodes = openLayout(null, 2, "a", "b");
    Files.writeString(
        root.resolve("a/mounts.json"),
        "{\"by_data_directory\": {\"%s\": \"%s\"}}"
            .formatted(root.resolve("b"), root.resolve("b").toRealPath()));
    openLayout(null, 2, "a", "b");
    MountPoints mountPoints =
        HostLayout.open(
                new HostLayout.Request(
                    List.of(root.resolve("a"), root.resolve("b")), null, () -> "h", null, 2),
                node -> {})
            .mountPoints();

    mountPoints.requireMountedDisk(nodes.get(0), getTables());
    assertThatThrownBy(() -> mountPoints.requireMountedDisk(nodes.get(1), getTables()))
        .hasMessageContaining("no disk is mounted");

    Files.createDirectory(nodes.get(1).dataDirectory());
    mountPoints.requireMountedDisk(nodes.get(1), getTables());
  }

  @ParameterizedTest
  @ValueSource(strings = {"disk 0/weir", "disk 0", "link/weir"})
  void nodeGetsNoDirectoryBelowABareMountPointOfFstab(String dataDirectory) throws IOException {
    Path mountPoint = Files.createDirectory(root.resolve("disk 0")).toRealPath();
    Files.createSymbolicLink(root.resolve("link"), mountPoint);
    String entry = "/dev/sdb %s/disk\\0400 xfs nofail 0 2".formatted(root.toRealPath());
    Files.write(
        getTables().configuredFile(),
        List.of("# comment", "", "/dev/sda / xfs defaults", "/swapfile none swap sw", entry));
    Files.write(getTables().mountedFile(), List.of("/dev/sdc /other xfs rw 0 0"));
    HostNode node = openLayout(null, 1, dataDirectory).get(0);

    assertThatThrownBy(() -> MountPoints.NONE.requireMountedDisk(node, getTables()))
        .hasMessageContaining("no disk is mounted at " + mountPoint);
    MountPoints.NONE.requireMountedDisk(openLayout(null, 1, "disk 01").get(0), getTables());

    Files.write(getTables().mountedFile(), List.of(entry));
    MountPoints.NONE.requireMountedDisk(node, getTables());
  }

  private FileSystemTables getTables() {
    return new FileSystemTables(root.resolve("fstab"), root.resolve("mounts"));
  }

  @Test
  void newDiskOrNodeCountAddsNodes() {
    openLayout(null, 2, "a");
    assertThat(listDirectories(openLayout(null, 2, "a", "b")))
        .containsExactly("a/node-0", "a/node-1", "b/node-2");
    assertThat(listDirectories(openLayout(4, 2, "a", "b"))).endsWith("b/node-2", "b/node-3");
  }

  @Test
  void layoutThatWouldAbandonDataIsRefused() throws IOException {
    openLayout(null, 4, "a", "b");
    assertThatThrownBy(() -> openLayout(null, 4, "a"))
        .hasMessageContaining("node h-1 needs --data-dir");
    assertThatThrownBy(() -> openLayout(3, 4, "a", "b"))
        .hasMessageContaining("--nodes must be from 4");
    Files.createDirectory(root.resolve("a/node-0"));
    Files.createDirectory(root.resolve("b/node-0"));
    assertThatThrownBy(() -> openLayout(null, 4, "a", "b"))
        .hasMessageContaining("directories of one node");
    DataDirectory.open(root.resolve("single"), "n1").close();
    assertThatThrownBy(() -> openLayout(null, 4, "single"))
        .hasMessageContaining("run it with `weir server`");
  }

  private List<HostNode> openLayout(
      @Nullable Integer nodeCount, int defaultNodeCount, String... disks) {
    var request =
        new HostLayout.Request(
            Stream.of(disks).map(root::resolve).toList(),
            null,
            () -> "h",
            nodeCount,
            defaultNodeCount);
    return HostLayout.open(request, node -> {}).nodes();
  }

  private List<String> listDirectories(List<HostNode> nodes) {
    return nodes.stream().map(node -> root.relativize(node.dataDirectory()).toString()).toList();
  }
}
