package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherIT {
  @TempDir Path directory;

  @Test
  void runsFromReleaseDirectoryThroughSymbolicLink() throws IOException {
    Path release = directory.resolve("weir release");
    Path launcher = Files.createDirectories(release.resolve("bin")).resolve("weir");
    Files.copy(Programs.LAUNCHER, launcher, StandardCopyOption.COPY_ATTRIBUTES);
    Path lib = Files.createDirectories(release.resolve("lib"));
    try (Stream<Path> jars = Files.list(Path.of("target/lib").toAbsolutePath())) {
      for (Path jar : jars.toList()) {
        Files.createSymbolicLink(lib.resolve(jar.getFileName()), jar);
      }
    }
    Files.copy(Path.of("target/weir.jar"), lib.resolve("weir.jar"));
    Path link = Files.createSymbolicLink(directory.resolve("link"), launcher);

    Programs.Result result = Programs.runProgram(Map.of(), List.of(link.toString(), "--version"));

    assertThat(result.stderr()).isEmpty();
    assertThat(result.stdout()).matches("weir \\d+\\.\\d+\\.\\d+.*\n");
  }

  @Test
  void namesUnusableJavaHome() {
    Programs.Result result =
        Programs.runProgram(
            Map.of("WEIR_JAVA_HOME", directory.toString()),
            List.of(Programs.LAUNCHER.toString(), "--version"));

    assertThat(result.exitStatus()).isEqualTo(1);
    assertThat(result.stderr()).contains("no JDK 17 or newer in " + directory);
  }
}
