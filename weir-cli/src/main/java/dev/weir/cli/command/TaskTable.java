package dev.weir.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintWriter;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;

/** Prints the {@code tasks} of a status reply: repairs, catch-ups and rebalances. */
final class TaskTable {
  private static final MathContext RATE_PRECISION = new MathContext(3);

  private TaskTable() {}

  /** Prints nothing without a task, and otherwise ends with an empty line. */
  static void printTasks(PrintWriter out, JsonNode tasks) {
    if (tasks.isEmpty()) {
      return;
    }
    List<JsonNode> rows = new ArrayList<>();
    tasks.forEach(task -> rows.add(createRow(task)));
    Table.printRows(
        out, rows, "task", "node", "state", "done", "left", "failed", "rate", "time_left");
    for (JsonNode task : tasks) {
      if (task.hasNonNull("error")) {
        out.printf(
            "%d copies were not repaired; one cause: %s. Next: `weir repair start` once all nodes are healthy%n",
            task.path("failed_count").asLong(), task.path("error").asText());
      }
    }
    out.println();
  }

  /** Describes one task in a line. */
  static String describeProgress(JsonNode task) {
    JsonNode row = createRow(task);
    String timeLeft = row.path("time_left").asText();
    return "%d %s done, %d left%s"
        .formatted(
            row.path("done").asLong(),
            task.path("unit").asText(),
            row.path("left").asLong(),
            timeLeft.isEmpty() ? "" : ", about " + timeLeft);
  }

  private static JsonNode createRow(JsonNode task) {
    JsonNode progress = task.path("progress");
    JsonNode seconds = progress.path("remaining_seconds");
    var rate = new BigDecimal(progress.path("rate_per_second").asDouble(), RATE_PRECISION);
    ObjectNode row = task.deepCopy();
    return row.put("task", task.path("kind").asText())
        .put("state", task.path("running").asBoolean() ? "running" : "FAILED")
        .put("done", progress.path("done_count").asLong())
        .put("left", progress.path("remaining_count").asLong())
        .put("failed", task.path("failed_count").asLong())
        .put("rate", rate.toPlainString() + " " + task.path("unit").asText() + "/s")
        .put("time_left", seconds.isNumber() ? formatDuration(seconds.asLong()) : "");
  }

  private static String formatDuration(long seconds) {
    return "%d:%02d:%02d".formatted(seconds / 3600, seconds / 60 % 60, seconds % 60);
  }
}
