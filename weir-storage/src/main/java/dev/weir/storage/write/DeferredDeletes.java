package dev.weir.storage.write;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.Origin;
import dev.weir.core.version.KeyState;
import dev.weir.storage.index.PartitionKey;
import dev.weir.storage.space.SpaceUse;
import dev.weir.storage.state.OperationQueue;
import dev.weir.storage.state.StoreResources;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The entry of client writes on a low disk. A burst of deletes can outrun the checkpoints and
 * compactions that make room for it, so a delete waits for them briefly. Event loop only.
 */
public final class DeferredDeletes {
  /** Leaves time for a commit within the coordinator's deadline. */
  private static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1_200);

  private static final long POLL_INTERVAL_MS = 10;
  private static final int MAX_DELETE_COUNT = 16_384;

  private static final class Delete extends OperationQueue.Operation {
    final PartitionKey key;
    final KeyState delta;
    final BatchCompletion completion;
    final int recordIndex;
    final long startNanos = System.nanoTime();

    Delete(PartitionKey key, KeyState delta, BatchCompletion completion, int recordIndex) {
      this.key = key;
      this.delta = delta;
      this.completion = completion;
      this.recordIndex = recordIndex;
    }
  }

  private final StoreResources resources;
  private final DeltaWriter writer;
  private final ClientWrites clientWrites;
  private final Runnable makeRoom;
  private final OperationQueue<Delete> deletes = new OperationQueue<>();
  private int deleteCount;
  private boolean isTimerSet;

  public DeferredDeletes(
      StoreResources resources, DeltaWriter writer, ClientWrites clientWrites, Runnable makeRoom) {
    this.resources = resources;
    this.writer = writer;
    this.clientWrites = clientWrites;
    this.makeRoom = makeRoom;
  }

  public boolean hasDeletes() {
    return deleteCount > 0;
  }

  /** No write overtakes a waiting delete. */
  void applyWrite(PartitionKey key, KeyState delta, BatchCompletion completion, int recordIndex) {
    if (!hasDeletes() && writer.canAccept(key, delta, Origin.CLIENT)) {
      clientWrites.applyWrite(key, delta, Origin.CLIENT, completion, recordIndex);
    } else if (deleteCount < MAX_DELETE_COUNT
        && writer.classifyDelta(key, delta, Origin.CLIENT) == SpaceUse.DELETION) {
      deletes.addOperation(new Delete(key, delta, completion, recordIndex));
      deleteCount++;
      schedulePoll();
    } else {
      completion.refuseRecord(recordIndex, ApplyResult.FAILED);
    }
  }

  private void schedulePoll() {
    if (!isTimerSet) {
      isTimerSet = true;
      resources.loop.scheduleMillis(POLL_INTERVAL_MS, this::forwardDueDeletes);
    }
  }

  private void forwardDueDeletes() {
    isTimerSet = false;
    for (Delete delete; (delete = deletes.getOldestUnfinished()) != null; ) {
      if (!writer.canAccept(delete.key, delete.delta, Origin.CLIENT)
          && System.nanoTime() - delete.startNanos < TIMEOUT_NANOS) {
        makeRoom.run();
        schedulePoll();
        return;
      }
      clientWrites.applyWrite(
          delete.key, delete.delta, Origin.CLIENT, delete.completion, delete.recordIndex);
      deleteCount--;
      deletes.finishOperation(delete);
    }
  }

  /** Completes when every delete that waits now has been logged or refused. */
  public CompletableFuture<Void> awaitForwarded() {
    return deletes.awaitEarlierOperations();
  }
}
