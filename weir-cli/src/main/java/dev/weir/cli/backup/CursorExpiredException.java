package dev.weir.cli.backup;

import dev.weir.cli.api.CommandException;

/** Only a full copy can follow. */
final class CursorExpiredException extends CommandException {
  private static final long serialVersionUID = 1L;

  CursorExpiredException(Throwable cause) {
    super("the cluster no longer retains all changes since the last copy", cause);
  }
}
