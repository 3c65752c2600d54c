package dev.weir.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class LiveFramesTest {
  private static final int FRAME_COUNT = 200;

  @Property(seed = "1", tries = 200)
  void listsEveryLiveFrameAndNoDeadLargeFrame(@ForAll long seed, @ForAll boolean hasSmallFrames) {
    var random = new Random(seed);
    int[] offsets = new int[FRAME_COUNT + 1];
    for (int i = 0; i < FRAME_COUNT; i++) {
      offsets[i + 1] = offsets[i] + random.nextInt(hasSmallFrames ? 20 : 256, 700);
    }
    var frames = new LiveFrames();
    var liveOffsets = new TreeSet<Integer>();
    for (int step = 0; step < 4 * FRAME_COUNT; step++) {
      int index = step < FRAME_COUNT ? step : random.nextInt(FRAME_COUNT);
      if (liveOffsets.add(offsets[index])) {
        frames.addFrame(offsets[index]);
      } else {
        liveOffsets.remove(offsets[index]);
        frames.removeFrame(offsets[index]);
      }
    }

    LiveFrames copy = frames.copy();
    int firstOffset = 0;
    for (int i = 0; i < FRAME_COUNT; i++) {
      firstOffset = Addresses.alignDown(offsets[i]) > firstOffset ? offsets[i] : firstOffset;
      int granuleOffset = offsets[i] & -LiveFrames.GRANULE_BYTES;
      boolean isLive = liveOffsets.contains(offsets[i]);
      if (isLive || !hasSmallFrames) {
        assertThat(copy.findLiveGranule(offsets[i]) == granuleOffset).isEqualTo(isLive);
      }
      assertThat(copy.getFirstFrameOffset(granuleOffset)).isEqualTo(firstOffset);
    }
  }

  @Example
  void removalByGranulesKeepsAGranuleOfTwoFrames() {
    var frames = new LiveFrames();
    IntStream.of(0, 300, 400, 600, 900).forEach(frames::addFrame);

    frames.removeFrames(BitSet.valueOf(new long[] {0b0111}));

    assertThat(frames.findLiveGranule(0)).isEqualTo(256);
    assertThat(frames.findLiveGranule(512)).isEqualTo(768);
  }
}
