package dev.weir.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.CommandException;
import dev.weir.core.user.Role;
import dev.weir.protocol.credential.PasswordFile;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code weir user}. */
@Command(
    name = "user",
    subcommands = {UserCommand.Add.class, UserCommand.Update.class},
    description = "Add, list, update and remove users.")
public final class UserCommand {
  private static final String PATH = "/v1/users";

  /** Replaces the description of {@code --password-file}. */
  private static final String HELP_BUNDLE = "dev.weir.cli.command.user-help";

  /** The attributes of a user. */
  static final class UserOptions {
    @Parameters(paramLabel = "NAME", description = "The user's name.")
    String name;

    @Option(
        names = "--operator-password-file",
        paramLabel = "FILE",
        description =
            "Your own password. Default: WEIR_OPERATOR_PASSWORD, or with --user WEIR_PASSWORD.")
    @Nullable Path operatorPasswordFile;

    /** Its {@code --password-file} is that of the changed user. */
    @Mixin HostOptions host;

    @Option(
        names = "--read",
        paramLabel = "GLOB",
        description = "Keys that it may read. Repeatable.")
    List<String> readPatterns = new ArrayList<>();

    @Option(
        names = "--write",
        paramLabel = "GLOB",
        description = "Keys that it may write and delete. Repeatable.")
    List<String> writePatterns = new ArrayList<>();

    @Option(
        names = "--role",
        paramLabel = "ROLE",
        description =
            "monitor reads metrics and status, and operator runs all operator commands; or none.")
    @Nullable Role role;

    ObjectNode createBody(boolean clearsRead, boolean clearsWrite) {
      ObjectNode body = JsonNodeFactory.instance.objectNode();
      if (host.passwordFile != null) {
        try {
          PasswordFile.readAcceptedPasswords(host.passwordFile)
              .forEach(body.putArray("passwords")::add);
        } catch (IllegalArgumentException e) {
          throw new CommandException("--password-file: " + e.getMessage(), e);
        }
      }
      putPatterns(body, "read", readPatterns, clearsRead);
      putPatterns(body, "write", writePatterns, clearsWrite);
      return role == null ? body : body.put("role", role.getLowerCaseName());
    }

    void sendChange(String action, ObjectNode body) {
      host.passwordFile = operatorPasswordFile;
      host.printMessage(
          host.createChangeClient()
              .postBytes(getPath(name, action), Map.of(), body.toString().getBytes(UTF_8)));
    }

    private static void putPatterns(
        ObjectNode body, String field, List<String> patterns, boolean clears) {
      if (clears && !patterns.isEmpty()) {
        throw new IllegalArgumentException("--no-" + field + " contradicts --" + field);
      }
      if (clears || !patterns.isEmpty()) {
        patterns.forEach(body.putArray(field)::add);
      }
    }
  }

  @Command(
      name = "add",
      resourceBundle = HELP_BUNDLE,
      description = "Add a user, who may do only what these options grant.")
  static final class Add implements Runnable {
    @Mixin UserOptions user;

    @Override
    public void run() {
      if (user.host.passwordFile == null) {
        throw new IllegalArgumentException(
            "a user needs --password-file FILE; create one with `openssl rand -hex 32 > FILE`");
      }
      user.sendChange("add", user.createBody(/* clearsRead= */ false, /* clearsWrite= */ false));
    }
  }

  @Command(
      name = "update",
      resourceBundle = HELP_BUNDLE,
      description =
          "Replace a user's passwords, read patterns, write patterns or role, and keep the rest.")
  static final class Update implements Runnable {
    @Mixin UserOptions user;

    @Option(names = "--no-read", description = "Remove all read patterns.")
    boolean clearsRead;

    @Option(names = "--no-write", description = "Remove all write patterns.")
    boolean clearsWrite;

    @Override
    public void run() {
      ObjectNode body = user.createBody(clearsRead, clearsWrite);
      if (body.isEmpty()) {
        throw new IllegalArgumentException("nothing to update; see `weir user update --help`");
      }
      user.sendChange("update", body);
    }
  }

  /** A misspelled name fails, because its user would otherwise keep access unnoticed. */
  @Command(
      name = "remove",
      description = "Remove a user, and close its connections. Exit with 1 if it does not exist.")
  int removeUser(
      @Parameters(paramLabel = "NAME", description = "The user's name.") String name,
      @Mixin HostOptions host) {
    JsonNode reply = host.createChangeClient().post(getPath(name, "remove"));
    host.printMessage(reply);
    return reply.path("changed").asBoolean() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  @Command(name = "list", description = "List the users with their patterns and roles.")
  void listUsers(@Mixin HostOptions host) {
    host.printReply(
        host.createQueryClient().get(PATH),
        (out, reply) ->
            Table.printRows(
                out, reply.path("users"), "name", "role", "password_count", "read", "write"));
  }

  private static String getPath(String name, String action) {
    return PATH + "/" + AdminClient.encodeComponent(name) + "/" + action;
  }
}
