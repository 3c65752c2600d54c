package dev.weir.cli.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterFileTest {
  @Test
  void onlyCopyStopsNamingTheOriginalProcesses(@TempDir Path root) throws IOException {
    Path original = Files.createDirectory(root.resolve("original"));
    Path copy = Files.createDirectory(root.resolve("copy"));
    var node = new LocalNode("n0", 1, 7400, 7401, original.resolve("n0").toString());
    new ClusterFile(original).write(new ClusterFile.State(List.of(node), null, true));
    Files.copy(original.resolve("cluster.json"), copy.resolve("cluster.json"));

    assertThat(readNode(copy).dataDirectory()).isEqualTo(copy.resolve("n0").toString());
    assertThat(readNode(Files.createSymbolicLink(root.resolve("link"), original))).isEqualTo(node);
    assertThat(readNode(Files.move(original, root.resolve("moved")))).isEqualTo(node);
  }

  private static LocalNode readNode(Path directory) {
    return new ClusterFile(directory).read().nodes().get(0);
  }
}
