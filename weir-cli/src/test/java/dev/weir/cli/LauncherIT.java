package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weir.cli.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LauncherIT {
  @TempDir Path directory;

  @Test
  void runsFromReleaseDirectoryThroughSymbolicLinkAndIgnoresOldJars() throws IOException {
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
    Files.copy(Path.of("target/jars.txt"), lib.resolve("jars.txt"));
    try (var oldJar = new JarOutputStream(Files.newOutputStream(lib.resolve("picocli-1.0.jar")))) {
      // An empty class file, which the JVM would refuse to load.
      oldJar.putNextEntry(new JarEntry("picocli/CommandLine.class"));
    }
    Path link = Files.createSymbolicLink(directory.resolve("link"), launcher);

    Programs.Result result = Programs.runProgram(Map.of(), List.of(link.toString(), "--version"));

    assertThat(result.stderr()).isEmpty();
    assertThat(result.stdout()).matches("weir \\d+\\.\\d+\\.\\d+.*\n");
  }

  @Test
  void runsNoThreadWithIdlePolicyByDefault() {
    assertThat(listThreadPolicies("", "C2 Compiler"))
        .anyMatch(line -> line.contains("C2 Compiler"))
        .noneMatch(line -> line.contains("IDL"));
  }

  @Test
  void settingGivesOnlyOptimizingCompilerIdlePolicy() {
    assertThat(listThreadPolicies("--set jvm.idle_compiler=true", "IDL"))
        .filteredOn(line -> line.contains("IDL"))
        .singleElement(STRING)
        .contains("C2 Compiler");
  }

  @Test
  void settingGivesOnlyTheWritePathRealtimePolicy() {
    assumeTrue(
        Programs.runProgram(Map.of(), List.of("bash", "-c", "chrt --fifo 1 true")).exitStatus()
            == 0,
        "needs the permission for real-time priority");

    assertThat(listThreadPolicies("--set jvm.realtime=true", "a-loop"))
        .filteredOn(line -> line.contains("FF "))
        .map(line -> line.replaceAll(".*FF +|#.*", ""))
        .containsOnly("a-loop", "weir-log", "weir-lookup", "VM Thread", "GC Thread");
  }

  @Test
  void givesOnlyForegroundThreadsShortTimeSlice() {
    // The warm-up would add the event loops of its synthetic nodes.
    List<String> threads = listThreadPolicies("--set jvm.warm_up=false", "a-loop");
    assumeTrue(threads.contains("has time slices"), "needs Linux 6.12");

    assertThat(threads)
        .filteredOn(line -> line.endsWith("slice 300000"))
        .anyMatch(line -> line.startsWith("a-loop "))
        .anyMatch(line -> line.startsWith("GC Thread#1 "))
        .allMatch(line -> line.matches("(a-loop|weir-(log|lookup|read)|VM Thread|GC Thread#.) .*"));
    assertThat(threads).anyMatch(line -> line.matches(" *B +C2 Compiler.*"));
  }

  /**
   * Starts a node, and lists its threads' policies and time slices once it listens and one matches
   * {@code awaitedText}.
   */
  private List<String> listThreadPolicies(String serverOptions, String awaitedText) {
    assumeTrue(Programs.isInstalled("chrt") && Programs.isInstalled("ps"));
    String script =
        """
        "$0" server --data-dir "$1" --name a --listen 127.0.0.1:$2 $SERVER_OPTIONS >"$1.log" 2>&1 &
        until grep -q listening "$1.log" && ps -L -o class=,comm= -p $! | grep -q "$AWAITED_TEXT"; do
          [ $((attempt += 1)) -lt 900 ] || break
          sleep 0.1
        done
        ps -L -o class=,comm= -p $!
        for task in /proc/$!/task/*; do
          awk -v name="$(<$task/comm)" '$1 == "se.slice" { print name, "slice", $3 }' $task/sched
        done
        if grep -q se.slice /proc/$!/sched &&
          printf '6.12\\n%s\\n' "$(uname -r)" | sort -VC; then
          echo "has time slices"
        fi
        kill $!
        wait
        """;
    String dataDirectory = directory.resolve("data").toString();
    String port = Integer.toString(Ports.findBasePort(1));

    Programs.Result result =
        Programs.runProgram(
            Map.of("SERVER_OPTIONS", serverOptions, "AWAITED_TEXT", awaitedText),
            List.of("bash", "-c", script, Programs.LAUNCHER.toString(), dataDirectory, port));

    return result.stdout().lines().toList();
  }

  @Test
  void trainsNoCacheWithAnotherCollector() {
    Programs.Result result =
        Programs.runProgram(
            Map.of("WEIR_JAVA_OPTS", "-XX:+UseSerialGC"),
            List.of(Programs.LAUNCHER.toString(), "train", "--dir", directory + "/missing"));

    assertThat(result.stdout()).startsWith("Nothing to do").contains("WEIR_JAVA_OPTS");
    assertThat(result.exitStatus()).isZero();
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
