package dev.weir.server.resp;

import static dev.weir.server.data.Arguments.matchesKeyword;

import dev.weir.core.user.Role;
import dev.weir.server.auth.Caller;
import dev.weir.server.auth.Principal;
import dev.weir.server.data.Arguments;
import dev.weir.server.load.SlowLog;
import dev.weir.server.load.SlowRequest;
import java.util.List;

/**
 * {@code SLOWLOG}, with Valkey's replies. A user other than an operator sees only its own entries.
 */
final class SlowLogCommand {
  private static final int DEFAULT_ENTRY_COUNT = 10;

  private SlowLogCommand() {}

  static ReplyWriter runCommand(SlowLog log, Caller caller, byte[][] arguments) {
    Principal principal = caller.principal();
    boolean isOperator = principal.hasRole(Role.OPERATOR);
    List<SlowRequest> entries =
        log.listRequests().stream()
            .filter(
                it ->
                    !principal.isUser()
                        || isOperator
                        || it.client().user().equals(principal.getName()))
            .toList();
    if (matchesKeyword(arguments[1], "GET")) {
      long count =
          arguments.length == 2
              ? DEFAULT_ENTRY_COUNT
              : matchesKeyword(arguments[2], "-1")
                  ? entries.size()
                  : Arguments.parseInteger("count", arguments[2], 0);
      return ReplyWriter.ofArray(
          entries.stream().limit(count).map(SlowLogCommand::describeEntry).toList());
    }
    if (SessionCommands.matchesSubcommand(arguments, "LEN", 0)) {
      return ReplyWriter.ofInteger(entries.size());
    }
    if (SessionCommands.matchesSubcommand(arguments, "RESET", 0)) {
      if (!isOperator && !principal.equals(Principal.CLIENT)) {
        throw caller.denyAction("SLOWLOG RESET");
      }
      log.clearRequests();
      return ReplyWriter.OK;
    }
    throw SessionCommands.createSubcommandError(arguments, "SLOWLOG GET [count]|LEN|RESET");
  }

  private static ReplyWriter describeEntry(SlowRequest entry) {
    ReplyWriter command = ReplyWriter.ofText(entry.command());
    return ReplyWriter.ofArray(
        ReplyWriter.ofInteger(entry.id()),
        ReplyWriter.ofInteger(entry.timeMs() / 1000),
        ReplyWriter.ofInteger(Math.round(1000 * entry.totalMs())),
        entry.key().length == 0
            ? ReplyWriter.ofArray(command)
            : ReplyWriter.ofArray(command, ReplyWriter.ofBytes(entry.key())),
        ReplyWriter.ofText(entry.client().host()),
        ReplyWriter.ofText(entry.client().name()));
  }
}
