package dev.weir.server;

import dev.weir.storage.DataDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The names of one node of {@code weir host run}: NAME, NAME.2, NAME.3 and so on. An empty
 * directory takes the first that is not banned, so it also finds a member that had lost its disk.
 */
public final class NameSequence {
  /** The first name ends in a hyphen and the node's index. */
  private static final Pattern LATER_NAME = Pattern.compile("(.+)\\.([1-9][0-9]{0,8})");

  private NameSequence() {}

  /**
   * Returns the name in {@code dataDirectory} if it follows {@code firstName}, or else that one.
   */
  public static String resolveName(Path dataDirectory, String firstName) throws IOException {
    return DataDirectory.readNodeName(dataDirectory)
        .map(LATER_NAME::matcher)
        .filter(matcher -> matcher.matches() && matcher.group(1).equals(firstName))
        .map(Matcher::group)
        .orElse(firstName);
  }

  static String getNextName(String name) {
    Matcher matcher = LATER_NAME.matcher(name);
    return matcher.matches()
        ? matcher.group(1) + "." + (Integer.parseInt(matcher.group(2)) + 1)
        : name + ".2";
  }
}
