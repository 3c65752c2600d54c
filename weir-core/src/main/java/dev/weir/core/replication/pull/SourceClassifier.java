package dev.weir.core.replication.pull;

import dev.weir.core.net.NodeId;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.LateMarkers;
import dev.weir.core.version.Version;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds out from the other holders whether the markers of one batch were never acknowledged. */
public interface SourceClassifier {
  /** A source that can serve a batch must not fail it by a shorter timeout. */
  long SOURCE_TIMEOUT_MS = PullProtocol.TIMEOUT_MS;

  /** Creates the classifier of one batch. */
  interface Factory {
    SourceClassifier createClassifier(RepairContext context, int partitionIndex, NodeId sourceId);
  }

  /**
   * The arguments of {@link LateMarkers#preserveValues}.
   *
   * @param completeMs the markers with a lower stamp were never acknowledged
   */
  record Evidence(long completeMs, LateMarkers.Source source) {}

  /**
   * {@code versions}, which is not empty, are those of {@code copy} that {@code remote} removes.
   */
  CompletableFuture<Evidence> classifySource(
      Key key, KeyState copy, KeyState remote, List<Version> versions);
}
