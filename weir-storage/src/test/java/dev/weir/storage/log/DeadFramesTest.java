package dev.weir.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class DeadFramesTest {
  private static final int FRAME_BYTES = 300;

  @Property(tries = 100)
  void copyHasTheLatestStateOfEachFrame(@ForAll long seed) {
    var random = new Random(seed);
    var frames = new DeadFrames();
    boolean[] expected = new boolean[200];
    for (int step = 0; step < 400; step++) {
      int index = random.nextInt(expected.length);
      expected[index] = random.nextInt(20) > 0;
      frames.setDead(Addresses.of(1, index * FRAME_BYTES), FRAME_BYTES, expected[index]);
    }
    DeadFrames copy = frames.copy();
    for (int index = 0; index < expected.length; index++) {
      assertThat(copy.isDead(Addresses.of(1, index * FRAME_BYTES), FRAME_BYTES))
          .isEqualTo(expected[index]);
    }
  }
}
