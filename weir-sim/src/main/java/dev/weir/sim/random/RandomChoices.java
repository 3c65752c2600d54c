package dev.weir.sim.random;

import java.util.List;
import java.util.random.RandomGenerator;

final class RandomChoices {
  private RandomChoices() {}

  static <T> T pickRandom(RandomGenerator random, List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
