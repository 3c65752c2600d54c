package dev.weir.server.resp;

/** The state that one connection's commands share. Thread ownership: the event loop only. */
final class Session {
  final long id;
  final ReplyQueue replies;
  final KeySequencer sequencer;
  byte[] name = new byte[0];
  boolean isAuthenticated;
  int failedAuthenticationCount;

  /** No further command is read, and the connection closes after the outstanding replies. */
  boolean isClosing;

  Session(long id, ReplyQueue replies, boolean isPasswordRequired) {
    this.id = id;
    this.replies = replies;
    sequencer = new KeySequencer(replies::isOutputFull);
    isAuthenticated = !isPasswordRequired;
  }
}
