package dev.weir.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ErrorSamplerTest {
  @Test
  void reportsFirstMessageOfEachKindUpToLimit() {
    List<String> reported = new ArrayList<>();
    var sampler = new ErrorSampler(reported::add);

    List.of("waited 5 ms", "waited 1200 ms", "node n1 is full").forEach(sampler::recordError);
    assertThat(reported).containsExactly("waited 5 ms", "node n1 is full");

    for (int length = 1; length < 100; length++) {
      sampler.recordError("x".repeat(length));
    }
    assertThat(reported).hasSize(ErrorSampler.MAX_KIND_COUNT);
  }
}
