package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MapDemoIT {
  @Test
  void keepsTheMapMovingThroughTheTripleFault(@TempDir Path directory) {
    String arguments =
        " demo map --rate 200 --healthy-seconds 5 --fault-seconds 10 --dir " + directory;

    Programs.Result result =
        Programs.runProgram(
            Map.of(), List.of((Programs.LAUNCHER + arguments).split(" ")), Duration.ofMinutes(5));

    assertThat(result.exitStatus()).as(result.toString()).isZero();
    assertThat(result.stdout().lines().filter(line -> line.startsWith("PASS: "))).hasSize(3);
    assertThat(directory).isEmptyDirectory();
  }
}
