package dev.weir.core.version;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class StatePartTest {
  @Test
  void partsMergeToTheWholeStateAndNoEarlyPartRemovesAValueWithoutItsSuccessor() {
    int splitCount = 0;
    for (int seed = 0; seed < 20_000; seed++) {
      var random = new Random(seed);
      List<KeyState> states = RandomStates.createReplicaStates(random, 2);
      KeyState source = states.get(0);
      KeyState initial = random.nextBoolean() ? states.get(1) : KeyState.EMPTY;
      KeyState receiver = initial;
      for (int partCount = 1; ; partCount++) {
        StatePart selected = StatePart.selectNext(source, receiver.toMetadata(), 1);
        StatePart part = StatePart.CODEC.fromBytes(StatePart.CODEC.toBytes(selected));
        assertThat(part.state().getValueBytes()).as("seed %d", seed).isLessThanOrEqualTo(1);
        part.checkProgress(receiver);
        KeyState previous = receiver;
        receiver = receiver.merge(part.state());
        if (part.isLast()) {
          splitCount += partCount > 1 ? 1 : 0;
          break;
        }
        for (Version version : previous.versions()) {
          if (receiver.findVersion(version.dot()) == null) {
            assertThat(version.dot().actor())
                .isEqualTo(part.state().versions().get(0).dot().actor());
          }
        }
      }
      assertThat(receiver).as("seed %d", seed).isEqualTo(initial.merge(source));
      assertThat(receiver.isLoaded()).isTrue();
    }
    assertThat(splitCount).isGreaterThan(5_000);
  }
}
