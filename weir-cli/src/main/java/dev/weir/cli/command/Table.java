package dev.weir.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.StringJoiner;

/** Prints JSON objects as aligned columns, one per field. A missing value is shown as "-". */
final class Table {
  private Table() {}

  static void printRows(PrintWriter out, Iterable<JsonNode> objects, String... fieldNames) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of(fieldNames).stream().map(name -> name.toUpperCase(Locale.ROOT)).toList());
    for (JsonNode object : objects) {
      rows.add(List.of(fieldNames).stream().map(name -> formatCell(object.path(name))).toList());
    }
    StringBuilder format = new StringBuilder();
    for (int column = 0; column < fieldNames.length; column++) {
      int width = 0;
      for (List<String> row : rows) {
        width = Math.max(width, row.get(column).length());
      }
      format.append("%-").append(width + 2).append('s');
    }
    for (List<String> row : rows) {
      out.println(String.format(format.toString(), row.toArray()).stripTrailing());
    }
  }

  static String formatCell(JsonNode value) {
    if (value.isArray()) {
      StringJoiner elements = new StringJoiner(",").setEmptyValue("-");
      value.forEach(element -> elements.add(element.asText()));
      return elements.toString();
    }
    return value.asText().isEmpty() || value.isNull() ? "-" : value.asText();
  }
}
