package dev.weir.core.cluster.transfer;

import dev.weir.core.ring.TransferState;
import java.util.concurrent.CompletableFuture;

/** Where a target records that it has finished a state of its transfer. */
public interface TransferLog {
  /** Fences or commits the transfer if it is still in {@code finished}. */
  CompletableFuture<?> advanceTransfer(long transferId, TransferState finished);

  /** Returns an epoch that includes every change committed before this call. */
  CompletableFuture<Long> readCommittedEpoch();
}
