package dev.weir.storage.write;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.WriteBatch;
import dev.weir.storage.log.CommitWriter;

/**
 * Completes a batch once every record is decided, and the last commit that a result rests on is
 * durable. Event loop only.
 */
final class BatchCompletion implements CommitWriter.Waiter {
  private final WriteBatch batch;
  private final CommitWriter logWriter;
  private final Runnable onCompletion;
  private int undecidedCount;

  /** Stays 0, which is durable, if every record is refused without a decision. */
  private long requiredSequence;

  BatchCompletion(WriteBatch batch, CommitWriter logWriter, Runnable onCompletion) {
    this.batch = batch;
    this.logWriter = logWriter;
    this.onCompletion = onCompletion;
    undecidedCount = batch.getCount();
  }

  /** Sets a result that holds once the commit {@code sequence} is durable. */
  void finishRecord(int recordIndex, ApplyResult result, long sequence) {
    requiredSequence = Math.max(requiredSequence, sequence);
    refuseRecord(recordIndex, result);
  }

  /** Sets the result of a record that was not logged, which needs no commit. */
  void refuseRecord(int recordIndex, ApplyResult result) {
    batch.setResult(recordIndex, result);
    if (--undecidedCount == 0) {
      logWriter.awaitDurable(requiredSequence, this);
    }
  }

  @Override
  public void onCommit(boolean isDurable) {
    if (!isDurable) {
      batch.failAllRecords();
    }
    onCompletion.run();
  }
}
