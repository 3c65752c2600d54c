package dev.weir.client;

import dev.weir.protocol.Reply;

/** Creates the client's exceptions, whose constructors are not public. */
public final class TestExceptions {
  private TestExceptions() {}

  public static WeirException parseError(String reply) {
    return WeirException.fromReply(new Reply.SimpleError(reply));
  }
}
