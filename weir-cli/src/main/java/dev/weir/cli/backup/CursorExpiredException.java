package dev.weir.cli.backup;

import dev.weir.cli.api.CommandException;

/** Only a full copy can follow. */
final class CursorExpiredException extends CommandException {
  private static final long serialVersionUID = 1L;

  /** The text after a semicolon in {@code refusal} is advice for a consumer, and is omitted. */
  CursorExpiredException(Throwable refusal) {
    super(
        "the cluster cannot list the changes since the last copy: "
            + String.valueOf(refusal.getMessage()).split(";", 2)[0],
        refusal);
  }
}
