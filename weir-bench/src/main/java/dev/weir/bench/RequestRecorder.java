package dev.weir.bench;

import dev.weir.bench.store.ReplicaMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Attributes each result to the phase and second in which its request was scheduled. Owned by the
 * worker's thread.
 */
final class RequestRecorder {
  /** Adjacent partitions share a histogram, so that the results do not grow with the cluster. */
  private static final int MAX_PARTITION_GROUP_COUNT = 256;

  private record Phase(String name, long startNanos, PhaseMeasurements measurements) {
    Window getWindow(long scheduledNanos) {
      return measurements.getWindow((int) (Math.max(0, scheduledNanos - startNanos) / 1e9));
    }
  }

  private final List<Phase> phases = new ArrayList<>();
  private final ReplicaMap replicaMap;
  private final boolean[] watchedPartitions;
  private final int partitionGroupSize;

  /** The replies since the last progress report. */
  private Window progress = Window.createEmpty();

  RequestRecorder(ReplicaMap replicaMap, @Nullable String watchedNode) {
    this.replicaMap = replicaMap;
    partitionGroupSize = Math.max(1, replicaMap.getPartitionCount() / MAX_PARTITION_GROUP_COUNT);
    watchedPartitions = new boolean[replicaMap.getPartitionCount()];
    for (int partition = 0; partition < watchedPartitions.length; partition++) {
      watchedPartitions[partition] =
          watchedNode != null && replicaMap.getReplicaNames(partition).contains(watchedNode);
    }
  }

  void beginPhase(String name, long startNanos) {
    phases.add(new Phase(name, startNanos, new PhaseMeasurements()));
  }

  void recordWrite(int slot, String code, long scheduledNanos, long sendNanos, long replyNanos) {
    Phase phase = findPhase(scheduledNanos);
    PhaseMeasurements measurements = phase.measurements;
    measurements.maxSendLagMicros =
        Math.max(measurements.maxSendLagMicros, (sendNanos - scheduledNanos) / 1000);
    int partition = replicaMap.getPartition(slot);
    Window window = phase.getWindow(scheduledNanos);
    window.writes().addResult(code, scheduledNanos, sendNanos, replyNanos);
    if (watchedPartitions[partition]) {
      window.watchedWrites().addResult(code, scheduledNanos, sendNanos, replyNanos);
    }
    measurements
        .getPartitionStats(partition - partition % partitionGroupSize)
        .addResult(code, scheduledNanos, sendNanos, replyNanos);
    progress.writes().addResult(code, scheduledNanos, sendNanos, replyNanos);
  }

  void recordRead(int slot, String code, long scheduledNanos, long sendNanos, long replyNanos) {
    Window window = findPhase(scheduledNanos).getWindow(scheduledNanos);
    window.reads().addResult(code, scheduledNanos, sendNanos, replyNanos);
    if (watchedPartitions[replicaMap.getPartition(slot)]) {
      window.watchedReads().addResult(code, scheduledNanos, sendNanos, replyNanos);
    }
    progress.reads().addResult(code, scheduledNanos, sendNanos, replyNanos);
  }

  Window takeProgress() {
    Window taken = progress;
    progress = Window.createEmpty();
    return taken;
  }

  void addTo(RunResults results) {
    phases.forEach(phase -> results.getPhase(phase.name).add(phase.measurements));
  }

  private Phase findPhase(long scheduledNanos) {
    int index = phases.size() - 1;
    while (index > 0 && scheduledNanos - phases.get(index).startNanos < 0) {
      index--;
    }
    return phases.get(index);
  }
}
