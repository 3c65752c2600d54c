package dev.weir.core.replication.pull;

import dev.weir.core.net.NodeId;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * What a caller needs of a partition: a pull from {@code source} that begins after the goal was
 * stated, with at least the scope and the placement epoch of {@code options}.
 *
 * @param pull runs such a pull, unless that of another goal satisfies this one first
 */
record PullGoal(
    NodeId source, PullOptions options, Function<PullSession, CompletableFuture<PullResult>> pull) {

  static final int QUORUM_PRIORITY = -1;

  /** What a pull compares. Each value includes those before it. */
  enum Scope {

    /** The changes after the cursor, from the watermark on. */
    ALL_BUCKETS,
    /** The changes after the cursor, whatever their age. The source need not be an owner. */
    ALL_CHANGES,
    LEAVES,
    ALL_KEYS;

    boolean includesOldKeys() {
      return compareTo(ALL_CHANGES) >= 0;
    }
  }

  Scope scope() {
    return options.scope();
  }

  /** A lower value runs first. A comparison of leaves can take hours, so it yields in its class. */
  int getPriority() {
    if (options.blocksQuorum()) {
      return QUORUM_PRIORITY;
    }
    return 2 * options.workClass().ordinal() + (scope().compareTo(Scope.LEAVES) >= 0 ? 1 : 0);
  }

  boolean includesScopeOf(PullGoal other) {
    return scope().compareTo(other.scope()) >= 0;
  }
}
