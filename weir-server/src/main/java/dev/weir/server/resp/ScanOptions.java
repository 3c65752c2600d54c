package dev.weir.server.resp;

import dev.weir.core.request.feed.ChangeQuery;
import dev.weir.core.request.range.ScanQuery;
import dev.weir.core.store.Glob;
import dev.weir.server.data.Arguments;
import dev.weir.server.data.ChangeArguments;
import dev.weir.server.data.ReadScope;
import dev.weir.server.data.ScanArguments;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Parses the options of {@code KV.SCAN} and {@code KV.CHANGES}. */
final class ScanOptions {
  private static final List<String> SCAN_NAMES =
      List.of("SLOTS", "MATCH", "PERSISTENT", "CURSOR", "LIMIT", "FIELDS", "WITHEXPIRY");
  private static final List<String> CHANGE_NAMES =
      List.of("SLOTS", "MATCH", "PERSISTENT", "LIMIT", "BLOCK", "WITHEXPIRY", "FIELDS");

  private final List<String> names;
  private final byte[][] arguments;
  private final int[] indexes;

  private ScanOptions(List<String> names, byte[][] arguments, int firstIndex) {
    this.names = names;
    this.arguments = arguments;
    indexes =
        CommandOptions.locateOptions(names, ScanOptions::getValueCount, arguments, firstIndex);
  }

  static ScanQuery parseQuery(byte[][] arguments, ReadScope scope) {
    return new ScanOptions(SCAN_NAMES, arguments, 1).getScanArguments().toQuery(scope);
  }

  static ChangeQuery parseChangeQuery(byte[][] arguments, ReadScope scope) {
    var options = new ScanOptions(CHANGE_NAMES, arguments, 2);
    return new ChangeArguments(
            arguments[1], options.getScanArguments(), options.getArgument("BLOCK", 1))
        .toQuery(scope);
  }

  /** Returns 0 for a {@code KV.CHANGES} without {@code BLOCK}. */
  static long parseBlockMs(byte[][] arguments) {
    return ChangeArguments.parseBlockMs(
        new ScanOptions(CHANGE_NAMES, arguments, 2).getArgument("BLOCK", 1));
  }

  /** Returns the heap that the parsed query adds to {@code arguments}, which may be invalid. */
  static int estimateQueryBytes(Command command, byte[][] arguments) {
    int cursorIndex = command == Command.KV_AS ? 3 : 1;
    int queryBytes =
        command != Command.KV_SCAN && arguments.length > cursorIndex
            ? ScanArguments.estimateCursorBytes(arguments[cursorIndex])
            : 0;
    for (int index = 1; index + 1 < arguments.length; index++) {
      if (Arguments.matchesKeyword(arguments[index], "MATCH")) {
        queryBytes += Glob.getTableBytes(arguments[index + 1].length);
      }
    }
    return queryBytes;
  }

  static byte @Nullable [] findScanFieldList(byte[][] arguments) {
    return new ScanOptions(SCAN_NAMES, arguments, 1).getArgument("FIELDS", 1);
  }

  static byte @Nullable [] findChangeFieldList(byte[][] arguments) {
    return new ScanOptions(CHANGE_NAMES, arguments, 2).getArgument("FIELDS", 1);
  }

  static boolean hasScanExpiryOption(byte[][] arguments) {
    return new ScanOptions(SCAN_NAMES, arguments, 1).getArgument("WITHEXPIRY", 0) != null;
  }

  static boolean hasExpiryOption(byte[][] arguments) {
    return new ScanOptions(CHANGE_NAMES, arguments, 2).getArgument("WITHEXPIRY", 0) != null;
  }

  /** Returns a {@code KV.CHANGES} without its {@code BLOCK} option, which it must have. */
  static List<byte[]> removeBlockOption(byte[][] arguments) {
    int index = new ScanOptions(CHANGE_NAMES, arguments, 2).indexes[CHANGE_NAMES.indexOf("BLOCK")];
    List<byte[]> remaining = new ArrayList<>(List.of(arguments));
    remaining.subList(index, index + 2).clear();
    return remaining;
  }

  private ScanArguments getScanArguments() {
    return new ScanArguments(
        getArgument("SLOTS", 1),
        getArgument("SLOTS", 2),
        getArgument("MATCH", 1),
        getArgument("PERSISTENT", 0) != null,
        getArgument("CURSOR", 1),
        getArgument("LIMIT", 1));
  }

  private static int getValueCount(String name) {
    return switch (name) {
      case "SLOTS" -> 2;
      case "PERSISTENT", "WITHEXPIRY" -> 0;
      default -> 1;
    };
  }

  /** Returns the argument at {@code offset} from the keyword {@code name}, or null without it. */
  private byte @Nullable [] getArgument(String name, int offset) {
    int index = names.contains(name) ? indexes[names.indexOf(name)] : CommandOptions.ABSENT;
    return index == CommandOptions.ABSENT ? null : arguments[index + offset];
  }
}
