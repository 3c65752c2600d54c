package dev.weir.server.load;

import dev.weir.server.auth.Caller;

/**
 * The connections of one user from one host with one name.
 *
 * @param name from {@code CLIENT SETNAME}, or empty
 */
public record ClientId(String user, String host, String name) {
  public static ClientId of(Caller caller, String name) {
    return new ClientId(caller.principal().getName(), caller.host(), name);
  }

  ClientId withUser(String otherUser) {
    return new ClientId(otherUser, host, name);
  }
}
