package dev.weir.bench.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.bench.FakeStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BenchCommandTest {
  private static final String SHORT_RUN =
      "--rate 2000 --vehicles 100 --shared-share 0.2 --phase healthy:0.3 --phase healed:0.2";

  private record Result(int exitCode, String out, String err) {}

  private final FakeStore store = new FakeStore();
  @TempDir Path directory;

  @AfterEach
  void shutDownStore() {
    store.shutDown();
  }

  @Test
  void mergesGeneratorsAndCarriesEveryVerdict() throws IOException {
    String run = SHORT_RUN + " --generator-count 2 --json --generator-index ";
    JsonNode first = parseReport(runCommand(run + "0 --output-directory DIR/0"));
    store.defect = FakeStore.Defect.REFUSE_AS_SUPERSEDED;
    Result failedRun = runCommand(run + "1 --output-directory DIR/1");
    Result merged = runCommand("merge DIR/0 DIR/1 --json --output-directory DIR/merged");

    assertThat(first.get("passed").asBoolean()).isTrue();
    assertThat(failedRun.exitCode).isEqualTo(1);
    assertThat(merged.exitCode).isEqualTo(1);
    JsonNode report = parseReport(merged);
    assertThat(report.get("verdicts").findValuesAsText("status"))
        .containsExactly("PASS", "FAIL", "PASS", "NOT_CHECKED", "PASS");
    String offered = "/phases/0/writes/offered";
    assertThat(report.at(offered).asLong())
        .isPositive()
        .isEqualTo(first.at(offered).asLong() + parseReport(failedRun).at(offered).asLong());
    assertThat(report.at("/phases/0/server/node_count").asInt()).isEqualTo(FakeStore.NODE_COUNT);
    assertThat(Files.readAllLines(directory.resolve("merged/timeline.csv")))
        .anyMatch(line -> line.matches("\\d{13},healthy,0,\\d+,.*"));

    Result partial = runCommand("merge DIR/0 --json");
    assertThat(partial.exitCode).isEqualTo(1);
    assertThat(partial.out).contains("only 1 of 2 generators");
    assertThat(first.at("/phases/0/server/cpu_micros_per_write").isNull()).isTrue();
    assertThat(report.at("/phases/0/server/cpu_micros_per_write").asDouble()).isPositive();
    assertThat(parseReport(partial).get("phases")).isEqualTo(first.get("phases"));
    assertThat(runCommand("merge DIR/0 DIR/0").err).contains("generator 0 is given twice");
  }

  @ParameterizedTest
  @CsvSource({"JSON", "RANDOM"})
  void verifiesRecordedHistoryLater(String payload) throws IOException {
    store.faultShare = 0.1;
    runCommand(
        SHORT_RUN
            + " --threads 2 --skip-read-back --output-directory DIR/run --payload "
            + payload);
    Result intact = runCommand("verify DIR/run --convergence");
    assertThat(intact.out).contains("promise 1: PASS", "promise 2: PASS", "promise 3: PASS");
    assertThat(intact.exitCode).isZero();

    store.clearData();
    Result lost = runCommand("verify DIR/run --verify-timeout 0.3");
    assertThat(lost.out).contains("promise 1: FAIL", "LOST_WRITE", "DROPPED_SIBLING");
    assertThat(lost.exitCode).isEqualTo(1);

    assertThat(runCommand("--output-directory DIR/run").err).contains("already holds a run");
    Files.write(directory.resolve("run/history-1.bin"), new byte[8]);
    assertThat(runCommand("verify DIR/run").err).contains("history-1.bin has 8 bytes");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "--rate -1 | --rate must be between 0 and",
        "--rate NaN | --rate must be between 0 and",
        "--value-size 8 | --value-size must be between 16 and 1048576, but is 8",
        "--payload JSON --value-size 512 | --value-size=512 needs --payload random",
        "--generator-index 2 --generator-count 2 | --generator-index must be between 0 and 1",
        "--phase healthy | --phase must be NAME:SECONDS",
        "--phase a:1 --phase a:1 | --phase a is given twice",
        "--phase a:1:100 --concurrency 4 | selects the closed loop",
        "--convergence-phase heald | --convergence-phase=heald names no --phase",
        "--watch-node n9 | --watch-node=n9 is not a replica",
        "--start-at 1000 | --start-at=1000 passed",
        "--start-at 1800000000000000 | --start-at must be between",
        "--host 127.0.0.1:1 verify DIR | options must come after",
        "--vehicles 1 --threads 2 | leaves no vehicle",
        "--password secret | Unknown option"
      })
  void refusesBadArgumentsBeforeWriting(String arguments, String expectedMessage) {
    Result result = runCommand(arguments);
    assertThat(result.err).contains(expectedMessage);
    assertThat(result.exitCode).isEqualTo(2);
    assertThat(store.writeCount).hasValue(0);
  }

  private Result runCommand(String commandLine) {
    StringWriter out = new StringWriter();
    StringWriter err = new StringWriter();
    String[] arguments = commandLine.split(" ", -1);
    for (int index = 0; index < arguments.length; index++) {
      arguments[index] = arguments[index].replace("DIR", directory.toString());
    }
    int exitCode =
        new CommandLine(new BenchCommand(options -> store))
            .setOut(new PrintWriter(out))
            .setErr(new PrintWriter(err))
            .execute(arguments);
    return new Result(exitCode, out.toString(), err.toString());
  }

  private static JsonNode parseReport(Result result) throws IOException {
    return new ObjectMapper().readTree(result.out);
  }
}
