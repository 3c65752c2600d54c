package dev.weir.client;

import dev.weir.protocol.Reply;
import dev.weir.protocol.direct.DirectReply;

/** A command that has a second form, which the client sends to each replica itself. */
interface DirectCommand<T> extends ClientCommand<T> {
  boolean allowsDirect();

  /** As {@link #parseReply}, for the reply of one replica. */
  DirectReply<T> parseDirectReply(Reply reply);

  /** Only a write goes to a fallback. */
  default T getHintedResult() {
    throw new UnsupportedOperationException("a read has no HINTED result");
  }
}
