package dev.weir.server.config;

import dev.weir.protocol.credential.PasswordFile;
import dev.weir.protocol.credential.TextFile;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Reads {@code NAME=VALUE} lines. Unlike {@link java.util.Properties} it has no escapes, which
 * would alter a password, and it refuses a repeated name. Errors never quote a value.
 */
final class ConfigFile {
  /** Errors quote the name, so a stray base64 secret, which can end in "=", must not match. */
  private static final Pattern ASSIGNMENT =
      Pattern.compile("\\h*([\\w-]+(?:\\.[\\w-]+)+|[a-z_-]+)\\h*=\\h*(.*?)\\h*");

  private static final Pattern AMBIGUOUS_VALUE = Pattern.compile("[\"'].*");
  private static final Pattern TRAILING_COMMENT = Pattern.compile("\\h(?:[#;]|//(?:\\h|$))");

  private ConfigFile() {}

  static Map<String, String> readAssignments(Path file) {
    Map<String, String> values = new LinkedHashMap<>();
    List<String> lines = TextFile.readText(file).lines().map(String::strip).toList();
    for (int index = 0; index < lines.size(); index++) {
      String line = lines.get(index);
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      String location = file + " line " + (index + 1);
      Map.Entry<String, String> assignment = parseAssignment(location, line);
      String name = assignment.getKey();
      if (AMBIGUOUS_VALUE.matcher(assignment.getValue()).matches()
          || PasswordFile.isComment(assignment.getValue())
          || TRAILING_COMMENT.matcher(line).find()) {
        throw new ConfigurationException(
            location + ": write the value of " + name + " without quotes or a trailing comment");
      }
      if (values.put(name, assignment.getValue()) != null) {
        throw new ConfigurationException(location + ": " + name + " is set twice");
      }
    }
    return values;
  }

  static Map.Entry<String, String> parseAssignment(String location, String text) {
    Matcher matcher = ASSIGNMENT.matcher(text.strip());
    if (!matcher.matches()) {
      throw new ConfigurationException(
          location + ": expected NAME=VALUE, such as client.max_connections=1000");
    }
    return Map.entry(matcher.group(1).toLowerCase(Locale.ROOT), matcher.group(2));
  }
}
