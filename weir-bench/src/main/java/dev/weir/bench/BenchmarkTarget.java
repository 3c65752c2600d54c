package dev.weir.bench;

import dev.weir.bench.findings.MissingReplies;
import dev.weir.bench.store.DataOperations;
import dev.weir.client.ChangePage;
import dev.weir.client.ChangeQuery;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The system under test, with what it reports about its nodes. Thread-safe. */
public interface BenchmarkTarget extends DataOperations, AutoCloseable {
  /** {@code cpuSeconds} is user and system time since the node's process started. */
  record NodeInfo(
      String name, long epoch, int partitionCount, double cpuSeconds, long residentBytes) {}

  /** What the load's client has sent. {@code directCount} requests needed no coordinator. */
  record Traffic(long sentBytes, long socketWriteCount, long directCount) {
    public static final Traffic NONE = new Traffic(0, 0, 0);

    Traffic add(Traffic other) {
      return new Traffic(
          sentBytes + other.sentBytes,
          socketWriteCount + other.socketWriteCount,
          directCount + other.directCount);
    }

    Traffic subtract(Traffic other) {
      return add(new Traffic(-other.sentBytes, -other.socketWriteCount, -other.directCount));
    }
  }

  /** Counts since the connection; all 0 if the client does not report them. */
  default Traffic getTraffic() {
    return Traffic.NONE;
  }

  /** Reads a page of the change feed, on connections of its own. */
  default CompletableFuture<ChangePage> getChanges(ChangeQuery query) {
    throw new UnsupportedOperationException("this store has no change feed");
  }

  /** One future per known node; that of an unreachable node completes exceptionally. */
  List<CompletableFuture<NodeInfo>> getNodeInfos();

  /** The writes and quorum reads that nodes have not answered in time, since the connection. */
  MissingReplies getMissingReplies();

  @Override
  void close();
}
