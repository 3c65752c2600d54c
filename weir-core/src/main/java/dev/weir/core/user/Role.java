package dev.weir.core.user;

import java.util.Locale;

/** What a user may do apart from reading and writing keys. Each role includes the previous one. */
public enum Role {
  NONE,
  /** Reads metrics and status. */
  MONITOR,
  /** Runs every operator command, and so reaches every key through backups and restores. */
  OPERATOR;

  public String getLowerCaseName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
