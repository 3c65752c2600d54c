package dev.weir.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.api.CommandException;
import dev.weir.protocol.credential.PasswordFile;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The timeout, password and output format of a command that talks to nodes. */
class CommonOptions {
  static final String OPERATOR_PASSWORD_VARIABLE = "WEIR_OPERATOR_PASSWORD";
  static final String CLIENT_PASSWORD_VARIABLE = "WEIR_PASSWORD";
  private static final double MAX_TIMEOUT_SECONDS = 86_400;

  @Spec(Spec.Target.MIXEE)
  CommandSpec spec;

  @Option(names = "--json", description = "Print JSON.")
  boolean json;

  @Option(names = "--timeout", paramLabel = "SECONDS", description = "Fail after this long.")
  @Nullable Double timeoutSeconds;

  @Option(
      names = "--user",
      defaultValue = "${env:WEIR_USER}",
      paramLabel = "NAME",
      description = "The user whose password is sent. Default: WEIR_USER, or a shared password.")
  @Nullable String user;

  @Option(
      names = "--password-file",
      paramLabel = "FILE",
      description =
          "A file whose first line is the password. Default: WEIR_PASSWORD for users and data commands,"
              + " WEIR_OPERATOR_PASSWORD for the others.")
  @Nullable Path passwordFile;

  Duration getTimeout(Duration defaultTimeout) {
    if (timeoutSeconds == null) {
      return defaultTimeout;
    }
    if (!(timeoutSeconds >= 0.001 && timeoutSeconds <= MAX_TIMEOUT_SECONDS)) {
      throw new IllegalArgumentException(
          "--timeout must be between 0.001 and 86400 seconds, got " + timeoutSeconds);
    }
    return Duration.ofMillis(Math.round(timeoutSeconds * 1000));
  }

  /** Returns null for a shared password. */
  @Nullable String getUser() {
    return user == null || user.isEmpty() ? null : user;
  }

  @Nullable String readPassword(String variableName) {
    if (passwordFile == null) {
      String password = System.getenv(variableName);
      return password == null || password.isEmpty() ? null : password;
    }
    try {
      return PasswordFile.readFirstPassword(passwordFile);
    } catch (IllegalArgumentException e) {
      throw new CommandException("--password-file: " + e.getMessage(), e);
    }
  }

  PrintWriter getOut() {
    return spec.commandLine().getOut();
  }

  /** Prints {@code reply} as JSON, or as text through {@code textPrinter}. */
  void printReply(JsonNode reply, BiConsumer<PrintWriter, JsonNode> textPrinter) {
    if (json) {
      getOut().println(reply.toPrettyString());
    } else {
      textPrinter.accept(getOut(), reply);
    }
    getOut().flush();
  }

  /** Prints the reply of an operator action. */
  void printMessage(JsonNode reply) {
    printReply(reply, (out, body) -> out.println(body.path("message").asText()));
  }
}
