package dev.weir.server.config;

import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.Settings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads and validates a node's settings. */
public final class Configuration {
  /** The settings that this package reads. */
  public static final List<Setting<?>> SETTINGS = listSettings();

  public static final Setting<String> CLIENT_PASSWORD =
      SecretSource.CLIENT_PASSWORD.getValueSetting();
  public static final Setting<String> CLIENT_PASSWORD_FILE =
      SecretSource.CLIENT_PASSWORD.getFileSetting();

  private Configuration() {}

  /**
   * Reads {@code configFile}, then applies {@code overrides}, each of which is {@code NAME=VALUE}.
   *
   * @throws ConfigurationException for a name outside {@code knownSettings} or an invalid value
   */
  public static Settings loadSettings(
      List<Setting<?>> knownSettings, @Nullable Path configFile, List<String> overrides) {
    try {
      var settings = new Settings(readValues(configFile, overrides));
      settings.validate(knownSettings);
      return settings;
    } catch (IllegalArgumentException e) {
      throw new ConfigurationException(String.valueOf(e.getMessage()), e);
    }
  }

  private static Map<String, String> readValues(@Nullable Path configFile, List<String> overrides) {
    Map<String, String> values = new LinkedHashMap<>();
    if (configFile != null) {
      values.putAll(ConfigFile.readAssignments(configFile));
    }
    for (int index = 0; index < overrides.size(); index++) {
      var assignment = ConfigFile.parseAssignment("--set #" + (index + 1), overrides.get(index));
      refuseSecret(assignment.getKey());
      values.put(assignment.getKey(), assignment.getValue());
    }
    return values;
  }

  private static void refuseSecret(String name) {
    for (SecretSource source : SecretSource.values()) {
      if (source.getValueSetting().name().equals(name)) {
        throw new ConfigurationException(
            "--set %s would show the secret in the process list; use %s"
                .formatted(name, source.describeSources()));
      }
    }
  }

  private static List<Setting<?>> listSettings() {
    List<Setting<?>> settings = new ArrayList<>(Tls.SETTINGS);
    for (SecretSource source : SecretSource.values()) {
      settings.add(source.getValueSetting());
      settings.add(source.getFileSetting());
    }
    return List.copyOf(settings);
  }
}
