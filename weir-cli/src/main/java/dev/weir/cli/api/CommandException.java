package dev.weir.cli.api;

/** An expected failure. The command prints the message, without a stack trace, and exits with 1. */
public class CommandException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public CommandException(String message) {
    super(message);
  }

  public CommandException(String message, Throwable cause) {
    super(message, cause);
  }
}
