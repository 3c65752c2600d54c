package dev.weir.storage;

import static java.nio.file.attribute.PosixFilePermission.OTHERS_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
  @TempDir private Path root;

  @Test
  void locksDirectoryUntilClosed() throws IOException {
    Path path = root.resolve("new/nested");
    try (var directory = DataDirectory.open(path, "n0")) {
      assertThat(directory.getStoreDirectory().getParent()).isEqualTo(path.toRealPath());
      assertThatThrownBy(() -> DataDirectory.open(path, "n0")).hasMessageContaining("in use");
    }
    DataDirectory.open(path, "n0").close();
  }

  @Test
  void refusesOtherNodeAndOtherFormat() throws IOException {
    DataDirectory.open(root, "n0").close();
    assertThatThrownBy(() -> DataDirectory.open(root, "n1"))
        .hasMessageContaining("belongs to node 'n0', not 'n1'");
    Files.writeString(root.resolve("identity"), "format_version=6\r\nnode_name=n0\r\n");
    assertThatThrownBy(() -> DataDirectory.open(root, "n0"))
        .hasMessageContaining("format_version=6");
  }

  @Test
  void marksFormat1DirectoryOnlyForItsOwnNode() throws IOException {
    Path identity = Files.writeString(root.resolve("identity"), "format_version=1\nnode_name=n0\n");
    assertThatThrownBy(() -> DataDirectory.open(root, "n1")).hasMessageContaining("belongs to");
    assertThat(identity).content().contains("format_version=1");
    DataDirectory.open(root, "n0").close();
    assertThat(identity).content().contains("format_version=5", "node_name=n0");
  }

  @Test
  void refusesDataWithoutIdentityAndPlainFile() throws IOException {
    Files.createDirectory(root.resolve("store"));
    assertThatThrownBy(() -> DataDirectory.open(root, "n0"))
        .hasMessageContaining("no identity file");
    Path file = Files.createFile(root.resolve("file"));
    assertThatThrownBy(() -> DataDirectory.open(file, "n0"))
        .hasMessageContaining("cannot use " + file);
  }

  @Test
  void otherUsersCannotReachStoredData() throws IOException {
    Path path = root.resolve("new");
    try (var directory = DataDirectory.open(path, "n0")) {
      assertThat(Files.getPosixFilePermissions(path)).doesNotContain(OTHERS_READ, OTHERS_EXECUTE);
      Files.setPosixFilePermissions(
          Files.createDirectory(directory.getStoreDirectory()),
          PosixFilePermissions.fromString("rwxr-xr-x"));

      try (var fixture = new StoreFixture(directory.getStoreDirectory(), 1)) {
        fixture.restart();
      }

      assertThat(Files.getPosixFilePermissions(directory.getStoreDirectory()))
          .isEqualTo(PosixFilePermissions.fromString("rwxr-x---"));
    }
  }
}
