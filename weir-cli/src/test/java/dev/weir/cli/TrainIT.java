package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.weir.cli.Programs.Result;
import dev.weir.cli.local.LocalCluster;
import dev.weir.cli.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** {@code weir train} in an unpacked release. */
@DisabledIfSystemProperty(named = "quick", matches = ".*", disabledReason = "no tarball is built")
class TrainIT {
  private static final Duration SCRIPT_TIMEOUT = Duration.ofMinutes(10);

  @TempDir Path directory;

  @Test
  void copiedInstallationUsesCacheUntilJarChanges() throws IOException {
    String output =
        runScript(
            """
            mkdir "$0/weir"
            tar -xzf target/weir-*.tar.gz -C "$0/weir" --strip-components=1
            "$0/weir/bin/weir" train --dir "$0" --base-port 65530 2>&1 || true
            "$0/weir/bin/weir" train --dir "$0" --base-port %d 2>&1
            """
                .formatted(Ports.findBasePort(5)));
    assumeFalse(output.contains("needs JDK 25"));
    assertThat(output).contains("--base-port 65530 with 4 nodes").doesNotContain("WARN");
    assertThat(runScript("cd \"$0\"; ls")).as("no temporary files").isEqualTo("weir\n");
    runScript("cd \"$0\"; cp -a weir copy; rm -r weir; mv copy weir");
    assertThat(runScript("\"$0/weir/bin/weir\" train")).endsWith(" is current\n");

    // With AOTMode=on, the JVM exits if it cannot use the cache.
    assertThat(readLogOfStart("WEIR_JAVA_OPTS=-XX:AOTMode=on"))
        .doesNotContain("weir train", "[aot]");

    runScript("touch -d 2001-01-01 \"$0/weir/lib/weir.jar\"");
    assertThat(readLogOfStart("")).contains("run `weir train`").doesNotContain("[aot]");
  }

  private String readLogOfStart(String variables) throws IOException {
    Path clusterDirectory = directory.resolve("cluster");
    var cluster = new LocalCluster(clusterDirectory, SCRIPT_TIMEOUT, null, true);
    try {
      runScript(
          "cd \"$0\"; %s weir/bin/weir cluster start --partitions 16 --base-port %d --dir cluster"
              .formatted(variables, Ports.findBasePort(3)));
      return Files.readString(cluster.getLogFile("n0"));
    } finally {
      cluster.destroy();
      LocalCluster.deleteRecursively(clusterDirectory);
    }
  }

  private String runScript(String script) {
    List<String> command = List.of("sh", "-ec", script, directory.toString());
    Result result = Programs.runProgram(Map.of(), command, SCRIPT_TIMEOUT);
    assertThat(result.exitStatus()).as(result.stdout() + result.stderr()).isZero();
    return result.stdout();
  }
}
