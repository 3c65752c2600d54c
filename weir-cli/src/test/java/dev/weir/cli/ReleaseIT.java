package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weir.cli.Programs.Result;
import dev.weir.cli.local.LocalCluster;
import dev.weir.cli.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes with passwords, started from the release tarball: their dashboard and metrics. */
@DisabledIfSystemProperty(named = "quick", matches = ".*", disabledReason = "no tarball is built")
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class ReleaseIT {
  private static final Map<String, String> PASSWORDS =
      Map.of("WEIR_PASSWORD", "client-password", "WEIR_OPERATOR_PASSWORD", "operator:password");

  private final int port = Ports.findBasePort(3);
  private final String url = "http://127.0.0.1:" + (port + 1) + "/";
  private LocalCluster cluster;

  @BeforeAll
  void startCluster(@TempDir Path directory) {
    cluster = new LocalCluster(directory.resolve("cluster"), Duration.ofSeconds(30), null, true);
    runScript(
        """
        set -e
        tar -xzf target/weir-*.tar.gz -C "$1" --strip-components=1
        cd "$1"
        ls LICENSE docs/runbook.md deploy/weir.service plugins/weir-kafka/weir-kafka-*.jar
        bin/weir cluster start --small --partitions 16 --base-port $0 --dir cluster
        """,
        Integer.toString(port),
        directory.toString());
  }

  @AfterAll
  void destroyCluster() {
    cluster.destroy();
  }

  @Test
  void dashboardWorksInChromium() {
    assumeTrue(Programs.isInstalled("chromium"));
    assumeTrue(Files.exists(Path.of("src/test/clients/node_modules/playwright-core")));
    runScript("node src/test/clients/dashboard-test.js $0 \"$(command -v chromium)\" target", url);
  }

  @Test
  void metricsPassPromtoolAndIncludeThoseOfTheAlertRules(@TempDir Path directory)
      throws IOException {
    assumeTrue(Programs.isInstalled("promtool") && Programs.isInstalled("curl"));
    String metrics =
        runScript(
            "curl -fsS -u \"operator:$WEIR_OPERATOR_PASSWORD\" $0metrics $0metrics/cluster", url);
    Path metricsFile = Files.writeString(directory.resolve("metrics.txt"), metrics);
    runScript("promtool check metrics <\"$0\"", metricsFile.toString());

    String rules = Files.readString(Path.of("../deploy/prometheus/alerts.yml"));
    assertThat(Pattern.compile("weir_\\w+").matcher(rules).results().map(MatchResult::group))
        .isNotEmpty()
        .allSatisfy(name -> assertThat(metrics).containsPattern("\n" + name + "[{ ]"));
    assertThat(metrics).contains("weir_cluster_failed_checks{code=\"NODE_DOWN\"} 0");
  }

  private static String runScript(String script, String... arguments) {
    var command = new ArrayList<>(List.of("sh", "-c", script));
    command.addAll(List.of(arguments));
    Result result = Programs.runProgram(PASSWORDS, command);
    assertThat(result.exitStatus()).as(result.stdout() + result.stderr()).isZero();
    return result.stdout();
  }
}
