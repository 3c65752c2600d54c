package dev.weir.server.config;

import dev.weir.core.runtime.Settings;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * The options of a node that {@code weir host run} derives again at each start, unless the user
 * sets them. They are in the environment, because the node may run another release than its
 * supervisor.
 *
 * @param names settings, and {@link #DIRECT_MEMORY_LIMIT}
 */
public record DerivedOptions(Set<String> names) {
  public static final String DIRECT_MEMORY_LIMIT = "MaxDirectMemorySize";
  private static final String VARIABLE = "WEIR_DERIVED_OPTIONS";

  public static Optional<DerivedOptions> readFrom(Map<String, String> environment) {
    return Optional.ofNullable(environment.get(VARIABLE))
        .map(value -> new DerivedOptions(new TreeSet<>(List.of(value.split(",")))));
  }

  public void writeTo(Map<String, String> environment) {
    environment.put(VARIABLE, String.join(",", names));
  }

  /**
   * Returns the settings of the next process of a node that has the {@code --set} options {@code
   * overrides}.
   */
  public Settings predictSettings(
      List<String> overrides, Function<List<String>, Settings> loadSettings) {
    Settings configured =
        loadSettings.apply(overrides.stream().filter(it -> !names.contains(getName(it))).toList());
    return loadSettings.apply(
        overrides.stream()
            .filter(it -> !names.contains(getName(it)) || !configured.isOverridden(getName(it)))
            .toList());
  }

  private static String getName(String assignment) {
    return ConfigFile.parseAssignment("--set", assignment).getKey();
  }
}
