package dev.weir.core.ring;

import dev.weir.core.net.NodeId;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The injected fault that stops transfers halfway through their copy.
 *
 * @param node restricts the fault to transfers to or from this node
 * @param remainingCount how many more transfers it selects
 * @param transferIds the unfinished transfers that it has selected
 */
public record HangFault(@Nullable NodeId node, int remainingCount, List<Long> transferIds) {
  public static final HangFault NONE = new HangFault(null, 0, List.of());

  public HangFault {
    transferIds = List.copyOf(transferIds);
  }

  /** Returns whether {@code transfer} must hang. Forcing a transfer ends its hang. */
  public boolean isHung(Transfer transfer) {
    return !transfer.forced() && transferIds.contains(transfer.id());
  }

  /** Returns this fault with {@code transfer} selected, if it matches. */
  public HangFault selectIfMatching(Transfer transfer) {
    boolean matches =
        remainingCount > 0
            && !transfer.forced()
            && transfer.state() == TransferState.COPYING
            && (node == null || node.equals(transfer.source()) || node.equals(transfer.target()));
    return matches
        ? new HangFault(
            node,
            remainingCount - 1,
            Stream.concat(transferIds.stream(), Stream.of(transfer.id())).toList())
        : this;
  }

  public HangFault withoutTransfer(long transferId) {
    return new HangFault(
        node, remainingCount, transferIds.stream().filter(id -> id != transferId).toList());
  }
}
