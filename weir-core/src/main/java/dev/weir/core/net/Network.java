package dev.weir.core.net;

import dev.weir.core.version.ContextSigner;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Consumer;

/**
 * Unreliable frame delivery between nodes. A frame arrives once and whole, or not at all. The
 * implementation passes what it receives to {@link Messenger#receive}, and connection events to
 * {@link Messenger#onPeerIdentified} and {@link Messenger#onPeerUnreachable}, never from inside
 * {@link #send}.
 *
 * <p>Thread ownership: the event loop.
 */
public interface Network extends ContextSigner {
  /** Holds a key with twice the sibling limit of maximum-size values. */
  int MAX_FRAME_BYTES = 160 * 1024 * 1024;

  /**
   * Queues one frame, connecting first if necessary. Never blocks.
   *
   * @param frameWriter appends the frame to the buffer, before this method returns or not at all
   * @return false if the frame was dropped at once: unknown address, peer known to be unreachable,
   *     or full send buffer
   */
  boolean send(NodeId destination, TrafficClass trafficClass, Consumer<ByteBuf> frameWriter);

  /** Returns the peer protocol versions that this process accepts. */
  VersionRange getProtocolVersions();

  /** Closes the connections with a version below {@code version}, and refuses new ones. */
  void requireProtocolVersion(int version);

  /** Sets or replaces the address at which {@code node} is dialled. */
  void registerAddress(NodeDescriptor node);

  /**
   * While another process is connected under its name, a process whose {@link
   * NodeDescriptor#toProcessId} is in {@code processIds} is connected under that id instead of
   * being refused. It is never dialled, and {@link Messenger#onPeerIdentified} does not report it.
   */
  default void setDisplacedProcesses(List<NodeId> processIds) {}
}
