package dev.weir.core.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.version.Actor;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Version;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Nodes reboot, meet and write in a random order. Their wall clocks are correct. */
class LagTrackerTest {
  private static final int ID_SHIFT_BITS = 20;
  private static final long STEP_MS = 5_000;

  private long wallMs;
  private int timelineCount;

  /** Frames have no lists of timelines while a member runs an earlier release. */
  private boolean omitsLists;

  @Test
  void noJumpCountsTowardsTheAgeOfAWrite() {
    for (int seed = 0; seed < 5_000; seed++) {
      runHistory(seed);
    }
  }

  private void runHistory(int seed) {
    var random = new Random(seed);
    wallMs = 1_800_000_000_000L;
    timelineCount = 0;
    List<Node> nodes = Stream.generate(Node::new).limit(4).toList();
    int stepCount = seed % 10 == 0 ? 150 : 30;
    for (int step = 0; step < stepCount; step++) {
      wallMs += random.nextInt(2_000);
      Node node = nodes.get(random.nextInt(nodes.size()));
      Node peer = nodes.get(random.nextInt(nodes.size()));
      omitsLists = seed % 3 == 0 && step < stepCount / 2;
      if (random.nextInt(20) == 0 && nodes.stream().allMatch(it -> it.offsetMs <= node.offsetMs)) {
        node.lags.confirmClock();
      } else if (node == peer) {
        node.reboot(random.nextInt(4) * STEP_MS);
      } else if (random.nextBoolean()) {
        node.receiveFrame(peer, random.nextBoolean());
      } else {
        node.writeWithPeer(peer, random.nextBoolean());
      }
      for (Node checked : nodes) {
        for (Version write : checked.writes) {
          assertThat(checked.lags.getLag().getLagMs(write))
              .as("seed=%d, step=%d", seed, step)
              .isGreaterThanOrEqualTo(
                  checked.offsetMs - (write.timestampMs() - write.writtenAtMs()));
        }
      }
    }
  }

  private final class Node {
    final Set<Version> writes = new HashSet<>();
    LagTracker lags = new LagTracker(Timeline.INITIAL, 0);

    /** The stamp clock minus wall time. */
    long offsetMs;

    Node() {
      reboot(0);
    }

    long createTimelineId() {
      return ((wallMs + offsetMs) << ID_SHIFT_BITS) + ++timelineCount;
    }

    void reboot(long outageMs) {
      offsetMs -= outageMs;
      lags = new LagTracker(lags.getTimeline(), lags.getTimeline().id());
      lags.startTimeline(createTimelineId());
    }

    void receiveFrame(Node sender, boolean isSample) {
      Timeline timeline = sender.lags.getTimeline();
      if (omitsLists) {
        timeline = timeline.withOtherTimelineIds(List.of()).withWritesByTimeline(List.of());
      }
      long leadMs = sender.offsetMs - offsetMs;
      if (leadMs > 0) {
        long maxUsedMs =
            writes.stream().mapToLong(Version::timestampMs).reduce(wallMs + offsetMs, Math::max);
        offsetMs += leadMs;
        lags.recordJump(
            leadMs, maxUsedMs, timeline, sender.lags.getPreviousTimelineId(), createTimelineId());
      }
      if (lags.mergeTimeline(timeline, -leadMs, /* mayBeOutdated= */ false, /* horizonMs= */ 0)) {
        writes.addAll(sender.writes);
      }
      if (isSample && leadMs >= 0) {
        lags.joinTimeline(timeline);
      }
    }

    void writeWithPeer(Node peer, boolean isSample) {
      receiveFrame(peer, isSample);
      peer.receiveFrame(this, isSample);
      Version write =
          Version.ofValue(
                  new Dot(new Actor(true, new byte[1]), 1, 0), wallMs, wallMs + 1_000, new byte[0])
              .withStamp(wallMs + offsetMs, 0)
              .withTimelineTag((int) (lags.getTimeline().id() >> ID_SHIFT_BITS) | 1);
      for (Node holder : List.of(this, peer)) {
        if (holder.lags.tracksWrites()) {
          holder.lags.recordWrite(write, write.getExpiryStampMs());
        }
        holder.writes.add(write);
      }
    }
  }
}
