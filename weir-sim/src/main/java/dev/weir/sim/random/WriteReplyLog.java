package dev.weir.sim.random;

import dev.weir.core.net.MessageType;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.replica.ReplicaProtocol;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.runtime.Simulator;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The replies to writes that the network has delivered to each coordinator. */
final class WriteReplyLog {
  /** A write as one of its coordinator's peers received it. */
  record Delivery(NodeId coordinator, Key key, Dot dot, long arrivalNanos) {}

  record Reply(Delivery write, NodeId sender, ApplyResult.Status status) {}

  private record RequestId(NodeId coordinator, long number) {}

  private static final int FRAME_HEADER_BYTES = 1 + Long.BYTES;
  private static final int CHECKSUM_BYTES = Integer.BYTES;

  private final Simulator simulator;
  private final Map<RequestId, Delivery> unansweredRequests = new HashMap<>();
  private final List<Reply> replies = new ArrayList<>();

  WriteReplyLog(SimulatedCluster cluster) {
    this.simulator = cluster.getSimulator();
    cluster.getNetwork().setDeliveryListener(this::recordFrame);
  }

  /** Returns the replies to the matching writes that reached a peer since {@code sinceNanos}. */
  List<Reply> listReplies(NodeId coordinator, Key key, Predicate<Dot> dotFilter, long sinceNanos) {
    return replies.stream()
        .filter(reply -> reply.write.arrivalNanos >= sinceNanos)
        .filter(reply -> reply.write.coordinator.equals(coordinator))
        .filter(reply -> reply.write.key.equals(key) && dotFilter.test(reply.write.dot))
        .toList();
  }

  private void recordFrame(NodeId sender, NodeId receiver, byte[] frame) {
    if (frame[0] == ReplicaProtocol.WRITE.id()) {
      ReplicaProtocol.Write write = decodeFrame(ReplicaProtocol.WRITE, frame);
      Dot dot = write.delta().versions().get(0).dot();
      unansweredRequests.put(
          new RequestId(sender, write.requestId()),
          new Delivery(sender, write.key(), dot, simulator.getNanos()));
    } else if (frame[0] == ReplicaProtocol.WRITE_REPLY.id()) {
      ReplicaProtocol.WriteReply reply = decodeFrame(ReplicaProtocol.WRITE_REPLY, frame);
      Delivery request = unansweredRequests.remove(new RequestId(receiver, reply.requestId()));
      if (request != null) {
        replies.add(new Reply(request, sender, reply.result().status()));
      }
    }
  }

  private static <M> M decodeFrame(MessageType<M> type, byte[] frame) {
    int bodyBytes = frame.length - FRAME_HEADER_BYTES - CHECKSUM_BYTES;
    return type.codec().decode(Unpooled.wrappedBuffer(frame, FRAME_HEADER_BYTES, bodyBytes));
  }
}
