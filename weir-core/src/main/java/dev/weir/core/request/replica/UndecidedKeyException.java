package dev.weir.core.request.replica;

import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.OperationException;

/** The copies of a key have a conflict that only repair resolves. A later read succeeds. */
public final class UndecidedKeyException extends OperationException {
  private static final long serialVersionUID = 1L;

  UndecidedKeyException(NodeId node) {
    super(
        "node "
            + node
            + " has a higher sequence of a restarted writer, which awaits repair; retry");
  }
}
