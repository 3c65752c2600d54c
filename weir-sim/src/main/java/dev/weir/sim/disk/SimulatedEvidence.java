package dev.weir.sim.disk;

import dev.weir.core.store.DiskLineage;
import dev.weir.core.store.LogPosition;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A host's record in shared memory of what its last process left on the disk. */
public final class SimulatedEvidence {
  /** Blobs compare by identity, which copies of a {@link DiskImage} preserve. */
  private record Content(long lineageId, LogPosition position, Map<String, byte[]> blobs) {}

  private @Nullable Content content;

  /** Returns the lineage of a process whose store found {@code recovered} in {@code image}. */
  public DiskLineage findLineage(DiskImage image, LogPosition recovered, RandomGenerator random) {
    return content != null
            && content.position().equals(recovered)
            && content.blobs().equals(image.blobs)
        ? new DiskLineage(content.lineageId(), true)
        : new DiskLineage(random.nextLong(), false);
  }

  /** Records the end of a process. A power loss erases the memory. */
  public void recordExit(DiskLineage lineage, DiskImage image, boolean isPowerLoss) {
    content =
        isPowerLoss ? null : new Content(lineage.id(), image.position, Map.copyOf(image.blobs));
  }
}
