package dev.weir.server.resp;

import dev.weir.server.data.Arguments;
import dev.weir.server.data.RequestException;
import java.util.List;

/** Parses the options of a command, which are pairs of a keyword and a value. */
final class CommandOptions {
  private CommandOptions() {}

  /** Returns the values in the order of {@code names}, with null for an absent option. */
  static byte[][] parseOptions(List<String> names, byte[][] arguments, int firstIndex) {
    byte[][] values = new byte[names.size()][];
    for (int index = firstIndex; index < arguments.length; index += 2) {
      int optionIndex = findOption(names, arguments[index]);
      if (index + 1 == arguments.length) {
        throw new RequestException(names.get(optionIndex) + " needs a value");
      }
      if (values[optionIndex] != null) {
        throw new RequestException(names.get(optionIndex) + " is given twice");
      }
      values[optionIndex] = arguments[index + 1];
    }
    return values;
  }

  private static int findOption(List<String> names, byte[] name) {
    for (int index = 0; index < names.size(); index++) {
      if (Arguments.matchesKeyword(name, names.get(index))) {
        return index;
      }
    }
    throw new RequestException(
        "unknown option " + Arguments.quoteArgument(name) + "; expected one of " + names);
  }
}
