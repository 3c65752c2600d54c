package dev.weir.cli.local;

import dev.weir.cli.api.CommandException;

/** The {@code bin/weir} that started this process. */
public final class Launcher {
  private Launcher() {}

  public static String getPath() {
    String launcher = System.getProperty("weir.launcher");
    if (launcher == null) {
      throw new CommandException("the weir.launcher property is not set; run this via bin/weir");
    }
    return launcher;
  }
}
