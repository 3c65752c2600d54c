package dev.weir.server.config;

import dev.weir.core.runtime.Setting;
import dev.weir.core.runtime.Settings;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;

/** The three ways to supply each secret: a setting, a file and an environment variable. */
enum SecretSource {
  CLIENT_PASSWORD("auth.password", "WEIR_PASSWORD"),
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

  /** Refuses sources that disagree, because either order of precedence would surprise somebody. */
  Secret readSecret(Settings settings, Map<String, String> environment) {
    Map<String, String> sourceByValue = new LinkedHashMap<>();
    sourceByValue.put(settings.get(getValueSetting()), settingName);
    sourceByValue.put(environment.getOrDefault(variableName, ""), variableName);
    String file = settings.get(getFileSetting());
    if (!file.isEmpty()) {
      String text = ConfigFile.readText(Path.of(file)).strip();
      if (text.lines().count() != 1) {
        throw new ConfigurationException(file + " must hold " + settingName + " as its only line");
      }
      sourceByValue.put(text, getFileSetting().name());
    }
    sourceByValue.remove("");
    if (sourceByValue.size() > 1) {
      throw new ConfigurationException(
          String.join(" and ", sourceByValue.values()) + " differ; set only one of them");
    }
    String value = String.join("", sourceByValue.keySet());
    if (value.length() > MAX_LENGTH) {
      throw new ConfigurationException(settingName + " exceeds " + MAX_LENGTH + " characters");
    }
    return new Secret(value);
  }
}
