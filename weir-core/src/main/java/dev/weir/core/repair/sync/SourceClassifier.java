package dev.weir.core.repair.sync;

import dev.weir.core.net.NodeId;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.LateMarkers;
import dev.weir.core.version.Version;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Finds out whether the source of one batch is the only holder of its markers. */
public interface SourceClassifier {
  /** Creates the classifier of one batch. */
  interface Factory {
    SourceClassifier createClassifier(RepairContext context, int partitionIndex, NodeId sourceId);
  }

  /** {@code versions}, which is not empty, are those of {@code copy} that the source removes. */
  CompletableFuture<LateMarkers.Source> classifySource(
      Key key, KeyState copy, List<Version> versions);
}
