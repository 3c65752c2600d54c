package dev.weir.sim.disk;

import dev.weir.core.store.DirectoryEpoch;
import dev.weir.core.store.LogPosition;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A host's record in shared memory of what its last process left on the disk. */
public final class SimulatedEvidence {
  /** Blobs compare by identity, which copies of a {@link DiskImage} preserve. */
  private record Content(
      DirectoryEpoch lineage,
      Object storeIdentity,
      LogPosition position,
      Map<String, byte[]> blobs) {}

  private @Nullable Content content;

  /** Returns the lineage of a process whose store found {@code recovered} in {@code image}. */
  public DirectoryEpoch findLineage(
      DiskImage image, LogPosition recovered, RandomGenerator random) {
    LogPosition lostPosition = findLostPosition(image, recovered);
    return content != null
            && content.position().equals(recovered)
            && content.blobs().equals(image.blobs)
        ? new DirectoryEpoch(content.lineage().id(), true, lostPosition)
        : new DirectoryEpoch(random.nextLong(), false, lostPosition);
  }

  private @Nullable LogPosition findLostPosition(DiskImage image, LogPosition recovered) {
    if (content == null
        || recovered.equals(LogPosition.EMPTY)
        || !content.storeIdentity().equals(image.storeIdentity)) {
      return null;
    }
    return content.position().compareTo(recovered) > 0
        ? content.position()
        : content.lineage().lostPosition();
  }

  /** Records the end of a process. A power loss erases the memory. */
  public void recordExit(DirectoryEpoch lineage, DiskImage image, boolean isPowerLoss) {
    content =
        isPowerLoss
            ? null
            : new Content(lineage, image.storeIdentity, image.position, Map.copyOf(image.blobs));
  }
}
