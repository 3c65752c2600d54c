package dev.weir.core.cluster.health;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
import org.junit.jupiter.api.Test;

class PeerTest {
  private final RequestWindow reads = new RequestWindow(10, 100);
  private final Peer peer = new Peer(new NodeId("n1"), new RequestWindow(10, 100), reads, 0);

  @Test
  void cooledPeerMakesProgressOnlyByAnsweringItsOldestRead() {
    peer.coolDown(CoolDownReason.SLOW, 0);
    RequestWindow.Slot first = sendRead(10);
    sendRead(20);
    RequestWindow.Slot third = sendRead(30);

    answerRead(third, 500);
    assertThat(peer.getReadStallNanos(510)).isEqualTo(500);

    answerRead(first, 600);
    assertThat(peer.getReadStallNanos(610)).isEqualTo(10);
  }

  private RequestWindow.Slot sendRead(long nowNanos) {
    var slot =
        new RequestWindow.Slot() {
          @Override
          protected void onAbandoned() {}
        };
    reads.acquire(slot, 1, nowNanos);
    return slot;
  }

  private void answerRead(RequestWindow.Slot slot, long nowNanos) {
    reads.release(slot);
    peer.recordReadReply(slot.getSentNanos(), nowNanos);
  }
}
