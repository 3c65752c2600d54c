package dev.weir.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.PrintWriter;
import java.io.StringWriter;
import org.junit.jupiter.api.Test;

class RepairCommandTest {
  @Test
  void printsFailedRepairAndRunningCatchUp() throws JsonProcessingException {
    String status =
        """
        {"running": false, "tasks": [
          {"kind": "repair", "node": null, "running": false, "unit": "copies",
           "failed_count": 304, "error": "n2 timed out", "progress":
            {"done_count": 80, "remaining_count": 0, "rate_per_second": 0, "remaining_seconds": 0}},
          {"kind": "catch_up", "node": "n2", "running": true, "unit": "keys",
           "failed_count": 0, "error": null, "progress":
            {"done_count": 5, "remaining_count": 9, "rate_per_second": 51234.5, "remaining_seconds": 3725}}
        ]}
        """;
    var output = new StringWriter();

    RepairCommand.printStatus(new PrintWriter(output), new ObjectMapper().readTree(status));

    assertThat(output.toString().replaceAll(" +", " "))
        .startsWith("repair FAILED and is catching up:")
        .contains("repair - FAILED 80 0 304 ")
        .contains("catch_up n2 running 5 9 0 51200 keys/s 1:02:05")
        .contains("304 copies were not repaired; one cause: n2 timed out");
  }
}
