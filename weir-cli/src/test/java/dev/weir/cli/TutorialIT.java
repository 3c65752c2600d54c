package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weir.cli.Programs.Result;
import dev.weir.cli.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of the tutorial with small nodes, on free ports and in its own directory. */
class TutorialIT {
  private static final String CLEANUP =
      "trap 'jobs -p | xargs -r kill; bin/weir cluster stop --dir /tmp/weir-tutorial' ERR\n";

  @Test
  void commandsSucceedAndPrintWhatThePageShows(@TempDir Path directory) throws IOException {
    assumeTrue(Programs.isInstalled("redis-cli") && Programs.isInstalled("curl"));
    String page = Files.readString(Path.of("../docs/tutorial.md"));
    int basePort = Ports.findBasePort(5);
    String commands =
        (CLEANUP + String.join("", listBlocks(page, "sh")))
            .replace("cluster start ", "cluster start --small --partitions 16 --base-port 7400 ")
            .replace("weir range ", "weir range --host 127.0.0.1:7400 ");
    String script =
        Pattern.compile("\\b74(\\d\\d)\\b")
            .matcher(commands)
            .replaceAll(port -> Integer.toString(basePort + Integer.parseInt(port.group(1))))
            .replace("/tmp/weir-tutorial", directory.resolve("cluster").toString());

    Result result =
        Programs.runProgram(
            Map.of(), List.of("bash", "-ec", "cd ..\n" + script), Duration.ofMinutes(5));

    assertThat(result.exitStatus()).as("%s", result).isZero();
    assertThat(result.stdout())
        .containsSubsequence(listBlocks(page, "text"))
        .doesNotContain("ERR", "UNAVAILABLE", "OVERLOADED");
  }

  private static List<String> listBlocks(String page, String language) {
    return Pattern.compile("(?s)(?<=```" + language + "\n).*?(?=```)")
        .matcher(page)
        .results()
        .map(MatchResult::group)
        .toList();
  }
}
