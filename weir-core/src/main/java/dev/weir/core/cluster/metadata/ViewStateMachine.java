package dev.weir.core.cluster.metadata;

import dev.weir.core.cluster.metadata.RaftJson.ViewUpdate;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.ViewCodec;
import io.microraft.statemachine.StateMachine;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The state of the metadata log: the committed view.
 *
 * <p>MicroRaft catches an exception from its state machine, and goes on with the next entry. So the
 * first one is reported to {@code onFailure} and fails every later call: no view or snapshot is
 * ever derived from a state that skipped an entry.
 */
final class ViewStateMachine implements StateMachine {
  static final byte[] NO_UPDATE = new byte[0];

  private final BiConsumer<ClusterView, byte[]> onCommit;
  private final Consumer<Throwable> onFailure;
  private @Nullable ClusterView committedView;
  private @Nullable Throwable failure;

  /** {@code onCommit} receives each new view, and the update that led to it. */
  ViewStateMachine(BiConsumer<ClusterView, byte[]> onCommit, Consumer<Throwable> onFailure) {
    this.onCommit = onCommit;
    this.onFailure = onFailure;
  }

  @Nullable ClusterView getCommittedView() {
    return committedView;
  }

  @Override
  public Object runOperation(long commitIndex, Object operation) {
    return runGuarded(() -> applyUpdate((ViewUpdate) operation));
  }

  @Override
  public void takeSnapshot(long commitIndex, Consumer<Object> chunkConsumer) {
    chunkConsumer.accept(
        runGuarded(
            () ->
                new ViewUpdate(
                    committedView == null ? NO_UPDATE : ViewCodec.encodeSnapshot(committedView))));
  }

  @Override
  public void installSnapshot(long commitIndex, List<Object> chunks) {
    runGuarded(() -> applyUpdate((ViewUpdate) chunks.get(0)));
  }

  @Override
  public Object getNewTermOperation() {
    return new ViewUpdate(NO_UPDATE);
  }

  private boolean applyUpdate(ViewUpdate update) {
    if (update.bytes().length == 0) {
      return true;
    }
    ClusterView next = ViewCodec.applyUpdate(committedView, update.bytes());
    if (next != null) {
      committedView = next;
      onCommit.accept(next, update.bytes());
    }
    return next != null;
  }

  private Object runGuarded(Supplier<Object> step) {
    if (failure != null) {
      throw new IllegalStateException("an earlier entry of the metadata log failed", failure);
    }
    try {
      return step.get();
    } catch (RuntimeException | Error e) {
      failure = e;
      onFailure.accept(e);
      throw e;
    }
  }
}
