package dev.weir.storage.run;

import dev.weir.storage.log.Addresses;
import java.io.IOException;

/** A block is missing or invalid. That is damage, unless the store has removed its segment. */
public final class CorruptBlockException extends IOException {
  private static final long serialVersionUID = 1L;

  private final int segmentId;

  CorruptBlockException(BlockAddress block, String defect) {
    super(
        "unreadable block: segmentId=%d, offset=%d: %s"
            .formatted(block.getSegmentId(), Addresses.getOffset(block.address()), defect));
    segmentId = block.getSegmentId();
  }

  public int getSegmentId() {
    return segmentId;
  }
}
