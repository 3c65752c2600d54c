package dev.weir.core.runtime;

/** The nodes of one process divide its memory and its file descriptors equally. */
public final class ProcessShare {
  /** Set by bin/weir for a process of {@code weir host run}. */
  public static final int NODE_COUNT = Integer.getInteger("weir.node_count", 1);

  private ProcessShare() {}

  /** Returns the heap on which one node bases its budgets. */
  public static long getHeapBytes() {
    return Runtime.getRuntime().maxMemory() / NODE_COUNT;
  }
}
