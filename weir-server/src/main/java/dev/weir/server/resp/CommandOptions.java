package dev.weir.server.resp;

import dev.weir.server.data.Arguments;
import dev.weir.server.data.RequestException;
import java.util.List;
import java.util.function.ToIntFunction;

/** Parses the options of a command, each a keyword followed by its values. */
final class CommandOptions {
  /** The index of the command name, which no option has. */
  static final int ABSENT = 0;

  private CommandOptions() {}

  /** Returns the values in the order of {@code names}, with null for an absent option. */
  static byte[][] parseOptions(List<String> names, byte[][] arguments, int firstIndex) {
    int[] indexes = locateOptions(names, name -> 1, arguments, firstIndex);
    byte[][] values = new byte[names.size()][];
    for (int i = 0; i < indexes.length; i++) {
      if (indexes[i] != ABSENT) {
        values[i] = arguments[indexes[i] + 1];
      }
    }
    return values;
  }

  /** Returns the index in {@code arguments} of each of {@code names}, or {@link #ABSENT}. */
  static int[] locateOptions(
      List<String> names, ToIntFunction<String> valueCounts, byte[][] arguments, int firstIndex) {
    int[] indexes = new int[names.size()];
    for (int index = firstIndex; index < arguments.length; ) {
      int optionIndex = findOption(names, arguments[index]);
      String name = names.get(optionIndex);
      int valueCount = valueCounts.applyAsInt(name);
      if (index + valueCount >= arguments.length) {
        throw new RequestException(
            name + " needs " + (valueCount == 1 ? "a value" : valueCount + " values"));
      }
      if (indexes[optionIndex] != ABSENT) {
        throw new RequestException(name + " is given twice");
      }
      indexes[optionIndex] = index;
      index += 1 + valueCount;
    }
    return indexes;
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
