package dev.weir.core.transfer;

import dev.weir.core.ring.TransferState;
import java.util.concurrent.CompletableFuture;

/** Where a target records that it has finished a state of its transfer. */
@FunctionalInterface
public interface TransferLog {
  /**
   * Fences or commits the transfer if it is still in {@code finished}.
   *
   * @return whether this very request changed the state
   */
  CompletableFuture<Boolean> advanceTransfer(long transferId, TransferState finished);
}
