package dev.weir.server.resp;

import dev.weir.core.range.ScanQuery;
import dev.weir.server.data.ScanArguments;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the options of {@code KV.SCAN}. */
final class ScanOptions {
  private static final List<String> NAMES =
      List.of("SLOTS", "MATCH", "PERSISTENT", "CURSOR", "LIMIT");

  private final byte[][] arguments;
  private final int[] indexes;

  private ScanOptions(byte[][] arguments) {
    this.arguments = arguments;
    indexes = CommandOptions.locateOptions(NAMES, ScanOptions::getValueCount, arguments, 1);
  }

  static ScanQuery parseQuery(byte[][] arguments) {
    var options = new ScanOptions(arguments);
    return new ScanArguments(
            options.getArgument("SLOTS", 1),
            options.getArgument("SLOTS", 2),
            options.getArgument("MATCH", 1),
            options.getArgument("PERSISTENT", 0) != null,
            options.getArgument("CURSOR", 1),
            options.getArgument("LIMIT", 1))
        .toQuery();
  }

  private static int getValueCount(String name) {
    return switch (name) {
      case "SLOTS" -> 2;
      case "PERSISTENT" -> 0;
      default -> 1;
    };
  }

  /** Returns the argument at {@code offset} from the keyword {@code name}, or null without it. */
  private byte @Nullable [] getArgument(String name, int offset) {
    int index = indexes[NAMES.indexOf(name)];
    return index == CommandOptions.ABSENT ? null : arguments[index + offset];
  }
}
