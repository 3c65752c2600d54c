package dev.weir.server.resp;

import dev.weir.core.runtime.EventLoop;
import dev.weir.server.auth.Principal;
import dev.weir.server.data.Arguments;
import dev.weir.server.data.RequestException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A proxy's {@link EndpointCommands}. Thread ownership: the event loop only. */
record ProxyCommands(EventLoop loop, Upstream upstream, DataCommands data)
    implements EndpointCommands {
  @Override
  public @Nullable ReplyWriter startCommand(
      Session session, Call call, Command command, byte[][] arguments) {
    return switch (command) {
      case DIRECT_WRITE,
          DIRECT_READ,
          DIRECT_CLOCK,
          DIRECT_DICTIONARY,
          KV_HOTKEYS,
          KV_AS,
          KV_USERS,
          KV_PROXYREPORT ->
          throw new RequestException(
              "a proxy stores no copy; send "
                  + Arguments.quoteArgument(arguments[0])
                  + " to a node");
      default -> {
        long blockMs = command == Command.KV_CHANGES ? ScanOptions.parseBlockMs(arguments) : 0;
        List<byte[]> forwarded =
            blockMs == 0 ? List.of(arguments) : ScanOptions.removeBlockOption(arguments);
        yield data.startPageRead(
            new ForwardedRead(
                loop, upstream, session, call, getUserName(session, command), forwarded, blockMs));
      }
    };
  }

  /** A node selects the keys of a page, so it must know the user. */
  private static @Nullable String getUserName(Session session, Command command) {
    Principal principal = session.getPrincipal();
    return command.isPageRead() && principal.isUser() ? principal.getName() : null;
  }
}
