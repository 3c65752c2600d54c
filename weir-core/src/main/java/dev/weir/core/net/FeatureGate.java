package dev.weir.core.net;

import dev.weir.core.runtime.OperationException;
import java.util.ArrayList;
import java.util.List;

/**
 * Says whether this node may create the data or messages that one peer protocol version added.
 *
 * <p>Invariant: the gate opens only after every member speaks that version and durably refuses all
 * earlier ones, and it never closes.
 *
 * <p>Gates open at different times, and an empty or rolled-back directory starts with a closed one.
 * So only the code that creates a new encoding checks the gate. Decoding, merging and forwarding
 * are unconditional.
 *
 * <p>Thread ownership: the event loop.
 */
public final class FeatureGate {
  private final List<Runnable> pendingTasks = new ArrayList<>();
  private boolean isOpen;

  public boolean isOpen() {
    return isOpen;
  }

  /** Runs {@code task} once: now if the gate is open, and otherwise when it opens. */
  public void runWhenOpen(Runnable task) {
    if (isOpen) {
      task.run();
    } else {
      pendingTasks.add(task);
    }
  }

  /** Throws {@link OperationException} while closed. {@code operation} is the message's subject. */
  public void requireOpen(String operation) {
    if (!isOpen) {
      throw new OperationException(
          operation
              + " needs every member on this release; finish the upgrade, whose progress"
              + " `weir status` shows, and retry");
    }
  }

  public void open() {
    isOpen = true;
    List<Runnable> tasks = List.copyOf(pendingTasks);
    pendingTasks.clear();
    tasks.forEach(Runnable::run);
  }
}
