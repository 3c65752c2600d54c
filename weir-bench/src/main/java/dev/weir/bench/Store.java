package dev.weir.bench;

import dev.weir.bench.findings.MissingReplies;
import dev.weir.bench.store.DataOperations;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The system under test, with what it reports about its nodes. Thread-safe. */
public interface Store extends DataOperations, AutoCloseable {
  /** {@code cpuSeconds} is user and system time since the node's process started. */
  record NodeInfo(
      String name, long epoch, int partitionCount, double cpuSeconds, long residentBytes) {}

  /** One future per known node; that of an unreachable node completes exceptionally. */
  List<CompletableFuture<NodeInfo>> getNodeInfos();

  /** The writes and quorum reads that nodes have not answered in time, since the connection. */
  MissingReplies getMissingReplies();

  @Override
  void close();
}
