package dev.weir.cli.command;

import dev.weir.core.request.restore.BackupSource;
import java.util.EnumSet;
import java.util.Set;
import picocli.CommandLine.Option;

/** The confirmation that {@code restore} and {@code replication run} share. */
final class ClockJumpOption {
  @Option(
      names = "--accept-clock-jump",
      description = "Let the target adopt a cluster clock that is over an hour ahead of wall time.")
  boolean isAccepted;

  /** Returns a modifiable set. */
  Set<BackupSource.Flag> toFlags() {
    return isAccepted
        ? EnumSet.of(BackupSource.Flag.ACCEPTS_CLOCK_JUMP)
        : EnumSet.noneOf(BackupSource.Flag.class);
  }
}
