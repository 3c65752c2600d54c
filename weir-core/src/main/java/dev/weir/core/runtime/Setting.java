package dev.weir.core.runtime;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * A named, typed configuration value. The name carries the unit.
 *
 * @param parser converts the text, or throws {@link IllegalArgumentException} with what it expected
 */
public record Setting<T>(String name, String defaultText, Function<String, T> parser) {
  public static Setting<Long> ofLong(String name, long defaultValue, long min, long max) {
    return new Setting<>(name, Long.toString(defaultValue), text -> parseLong(text, min, max, ""));
  }

  public static Setting<Integer> ofInt(String name, int defaultValue, int min, int max) {
    return new Setting<>(
        name, Integer.toString(defaultValue), text -> (int) parseLong(text, min, max, ""));
  }

  /** Returns an integer setting that also accepts {@code off}, which reads as empty. */
  public static Setting<OptionalLong> ofLongOrOff(
      String name, String defaultText, long min, long max) {
    return new Setting<>(
        name,
        defaultText,
        text ->
            text.equalsIgnoreCase("off")
                ? OptionalLong.empty()
                : OptionalLong.of(parseLong(text, min, max, " or off")));
  }

  public static Setting<Boolean> ofBoolean(String name, boolean defaultValue) {
    return ofChoice(name, defaultValue, List.of(true, false));
  }

  public static <E extends Enum<E>> Setting<E> ofEnum(String name, E defaultValue) {
    return ofChoice(
        name, defaultValue, Arrays.asList(defaultValue.getDeclaringClass().getEnumConstants()));
  }

  public static Setting<String> ofString(String name, String defaultValue) {
    return new Setting<>(name, defaultValue, Function.identity());
  }

  private static <T> Setting<T> ofChoice(String name, T defaultValue, List<T> choices) {
    List<String> names = choices.stream().map(Setting::formatChoice).toList();
    return new Setting<>(
        name,
        formatChoice(defaultValue),
        text -> {
          int index = names.indexOf(formatChoice(text));
          if (index < 0) {
            throw new IllegalArgumentException("expected one of " + names);
          }
          return choices.get(index);
        });
  }

  private static String formatChoice(Object choice) {
    return choice.toString().toLowerCase(Locale.ROOT);
  }

  private static long parseLong(String text, long min, long max, String alternative) {
    String expectation = "expected an integer from " + min + " to " + max + alternative;
    try {
      long value = Long.parseLong(text);
      if (value < min || value > max) {
        throw new IllegalArgumentException(expectation);
      }
      return value;
    } catch (NumberFormatException e) {
      throw new IllegalArgumentException(expectation, e);
    }
  }
}
