package dev.weir.core.request.backup;

import dev.weir.core.runtime.OperationException;

/** A restore needs the operator's confirmation before the cluster adopts the source's clock. */
public final class ClockJumpException extends OperationException {
  private static final long serialVersionUID = 1L;

  ClockJumpException(long leadMs) {
    super(
        ("the source's cluster clock is %d s ahead of this cluster's clock and of wall time; a cluster"
                + " that adopts it counts no downtime towards a TTL until wall time has caught up."
                + " Check the wall clocks, and add --accept-clock-jump to continue")
            .formatted(leadMs / 1_000));
  }
}
