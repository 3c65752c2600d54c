package dev.weir.sim.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.replication.pull.BlobWriter;
import dev.weir.sim.RepairFixture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class BlobWriterTest {
  @Test
  void limitsTheWriteRateOfALargeBlob() {
    var fixture = new RepairFixture(RepairFixture.configureThreeNodes());
    var writeCount = new AtomicInteger();
    var writer =
        new BlobWriter<>(
            fixture.first.getNode().getContext(),
            "large",
            String.class,
            () -> "x".repeat(100_000) + writeCount.incrementAndGet());

    fixture.repeatTask(1, writer::requestWrite);
    fixture.runSeconds(1);

    assertThat(writeCount.get()).isBetween(9, 11);
  }
}
