package dev.weir.core.runtime;

import java.util.Collection;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.TreeSet;

/** Immutable overrides of {@link Setting} defaults. Names ignore letter case. */
public final class Settings {
  public static final Settings DEFAULTS = new Settings(Map.of());

  private final Map<String, String> overrides = new HashMap<>();

  public Settings(Map<String, String> overrides) {
    overrides.forEach(
        (name, text) -> this.overrides.put(name.strip().toLowerCase(Locale.ROOT), text.strip()));
  }

  /** Parses the value on every call, so components read their settings once. */
  public <T> T get(Setting<T> setting) {
    String text = overrides.getOrDefault(setting.name(), setting.defaultText());
    try {
      return setting.parser().apply(text);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "invalid setting " + setting.name() + "=" + text + ": " + e.getMessage(), e);
    }
  }

  public boolean isOverridden(String name) {
    return overrides.containsKey(name);
  }

  public Settings withOverrides(Map<String, String> newOverrides) {
    var settings = new Settings(newOverrides);
    overrides.forEach(settings.overrides::putIfAbsent);
    return settings;
  }

  /** Throws {@link IllegalArgumentException} for a name outside {@code known} or a bad value. */
  public void validate(Collection<Setting<?>> known) {
    var unknownNames = new TreeSet<>(overrides.keySet());
    for (Setting<?> setting : known) {
      unknownNames.remove(setting.name());
      get(setting);
    }
    if (!unknownNames.isEmpty()) {
      throw new IllegalArgumentException(
          "unknown setting " + String.join(", ", unknownNames) + "; see docs/configuration.md");
    }
  }
}
