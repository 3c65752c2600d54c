package dev.weir.server.resp;

import dev.weir.server.auth.Caller;
import dev.weir.server.auth.Principal;

/** What a {@link Command} requires. The dispatcher checks it before the command is parsed. */
enum Permission {
  /** Nothing, so it runs before authentication. */
  PUBLIC,
  /** Any principal. */
  AUTHENTICATED,
  /** Reading the key in the first argument. */
  READ_KEY,
  /** Reading the keys in all arguments. */
  READ_ALL_ARGUMENTS,
  /** Some read pattern. The command then selects or refuses each key. */
  READ_SOME_KEYS,
  /** Writing the key in the first argument. The command checks any other key. */
  WRITE_KEY,
  /** Some write pattern. The command then checks each key. */
  WRITE_SOME_KEYS,
  /** The client password. */
  PROXY;

  /** Throws {@link dev.weir.server.data.RequestException} if an authenticated caller lacks it. */
  void checkCaller(Caller caller, String commandName, byte[][] arguments) {
    Principal principal = caller.principal();
    boolean isGranted =
        switch (this) {
          case PUBLIC, AUTHENTICATED -> true;
          case READ_KEY -> {
            caller.checkRead(arguments[1]);
            yield true;
          }
          case READ_ALL_ARGUMENTS -> {
            for (int index = 1; index < arguments.length; index++) {
              caller.checkRead(arguments[index]);
            }
            yield true;
          }
          case WRITE_KEY -> {
            caller.checkWrite(arguments[1]);
            yield true;
          }
          case READ_SOME_KEYS -> principal.canReadAnyKey();
          case WRITE_SOME_KEYS -> principal.canWriteAnyKey();
          case PROXY -> principal.canActAsProxy();
        };
    if (!isGranted) {
      throw caller.denyAction(commandName);
    }
  }
}
