package dev.weir.server.config;

import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.Settings;
import dev.weir.protocol.credential.PasswordFile;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The three ways to supply each secret: a setting, a file and an environment variable. */
enum SecretSource {
  CLIENT_PASSWORD("auth.password", "WEIR_PASSWORD"),
  READ_ONLY_PASSWORD("auth.read_only_password", "WEIR_READ_ONLY_PASSWORD"),
  OPERATOR_PASSWORD("auth.operator_password", "WEIR_OPERATOR_PASSWORD"),
  PEER_SECRET("auth.peer_secret", "WEIR_PEER_SECRET");

  /** Leaves room for the rest of a HELLO command within the limit before authentication. */
  private static final int MAX_LENGTH = 512;

  private final String settingName;
  private final String variableName;

  SecretSource(String settingName, String variableName) {
    this.settingName = settingName;
    this.variableName = variableName;
  }

  Setting<String> getValueSetting() {
    return Setting.ofString(settingName, "");
  }

  Setting<String> getFileSetting() {
    return Setting.ofString(settingName + "_file", "");
  }

  String describeSources() {
    return variableName + " or " + getFileSetting().name();
  }

  static List<Path> listFiles(Settings settings) {
    return Stream.of(values())
        .map(source -> settings.get(source.getFileSetting()))
        .filter(file -> !file.isEmpty())
        .map(Path::of)
        .toList();
  }

  /**
   * Refuses sources that disagree, because either order of precedence would surprise somebody.
   * Invariant: the secret is absent only if no source is set, since an unset shell variable gives
   * an empty one.
   */
  Secret readSecret(Settings settings, Map<String, String> environment) {
    Map<List<String>, String> sourceByValues = new LinkedHashMap<>();
    sourceByValues.put(List.of(settings.get(getValueSetting())), settingName);
    sourceByValues.put(List.of(environment.getOrDefault(variableName, "")), variableName);
    String file = settings.get(getFileSetting());
    if (!file.isEmpty()) {
      sourceByValues.put(
          PasswordFile.readAcceptedPasswords(Path.of(file)), getFileSetting().name());
    }
    sourceByValues.remove(List.of(""));
    if (sourceByValues.isEmpty()) {
      refuseEmptySources(settings, environment);
    }
    if (sourceByValues.size() > 1) {
      throw new ConfigurationException(
          String.join(" and ", sourceByValues.values()) + " differ; set only one of them");
    }
    String[] values = sourceByValues.keySet().stream().flatMap(List::stream).toArray(String[]::new);
    if (values.length > Secret.MAX_VALUE_COUNT) {
      throw new ConfigurationException(
          file + " has more than " + Secret.MAX_VALUE_COUNT + " values");
    }
    if (Stream.of(values).anyMatch(value -> value.length() > MAX_LENGTH)) {
      throw new ConfigurationException(settingName + " exceeds " + MAX_LENGTH + " characters");
    }
    for (String value : values) {
      String source = sourceByValues.values().iterator().next();
      if (value.isBlank()) {
        throw new ConfigurationException(source + " has only whitespace");
      }
      PasswordFile.checkVisible(source, value.strip());
    }
    return new Secret(values);
  }

  private void refuseEmptySources(Settings settings, Map<String, String> environment) {
    for (String source : List.of(settingName, getFileSetting().name(), variableName)) {
      if (settings.isOverridden(source) || environment.containsKey(source)) {
        throw new ConfigurationException(source + " is empty; give it a value, or remove it");
      }
    }
  }
}
