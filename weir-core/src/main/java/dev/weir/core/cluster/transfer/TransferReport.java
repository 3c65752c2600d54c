package dev.weir.core.cluster.transfer;

import dev.weir.core.net.AddressRule;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.StampRule;
import dev.weir.core.net.TrafficClass;
import java.util.List;

/**
 * What a node tells whoever watches transfers.
 *
 * @param holdsData whether it stores any key, in any partition, or the record of a possible loss of
 *     copies
 * @param caughtUp whether it is caught up on the partition in the request
 * @param transfers the transfers of which it is the target
 */
public record TransferReport(
    long durableEpoch,
    boolean holdsData,
    boolean caughtUp,
    List<Progress> transfers,
    DiskUse disk) {
  /** The bytes that the node's files take, and those that it may still use. */
  public record DiskUse(long usedBytes, long freeBytes) {
    public long getCapacityBytes() {
      return usedBytes + freeBytes;
    }
  }

  /** The target's account of one transfer. */
  public record Progress(long transferId, long copiedKeyCount, long idleMs) {}

  static final int NO_PARTITION = -1;

  /** The request is a partition index, or {@link #NO_PARTITION}. */
  static final RpcMethod<Integer, TransferReport> GET_REPORT =
      RpcMethod.ofJson(
          29,
          "get transfer report",
          TrafficClass.CONTROL,
          new MessageSafety(AddressRule.RECORDED_RECEIVER, StampRule.EXEMPT),
          MessageSafety.CONTROL,
          Integer.class,
          TransferReport.class);
}
