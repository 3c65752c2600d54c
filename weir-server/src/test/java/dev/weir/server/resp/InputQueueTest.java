package dev.weir.server.resp;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import org.junit.jupiter.api.Test;

class InputQueueTest {
  private static final int MAX_INPUT_BYTES = 1000;

  private final InputQueue input =
      new InputQueue(new InputScheduler(() -> 0, task -> {}, MAX_INPUT_BYTES));

  /** Adds and finishes a chunk, and returns the age that it had on receipt. */
  private long readChunk(int byteCount, boolean isFullRead, boolean isShed, long nowNanos) {
    input.addChunk(Unpooled.wrappedBuffer(new byte[byteCount]), isFullRead, nowNanos);
    long ageNanos = input.getAgeNanos(nowNanos);
    input.finishChunk(false, isShed);
    return ageNanos;
  }

  @Test
  void doesNotChargeBackpressureWhileTheNodeHasInputCapacity() {
    readChunk(100, true, false, 0);
    assertThat(readChunk(100, true, false, 10)).isZero();
  }

  @Test
  void chargesTheWaitInTheSocketUntilThePipelineEnds() {
    readChunk(MAX_INPUT_BYTES, true, false, 0);
    assertThat(readChunk(100, true, false, 10)).isEqualTo(10);
    assertThat(readChunk(100, false, false, 20)).isEqualTo(20);
    assertThat(readChunk(100, true, false, 30)).isZero();
    assertThat(readChunk(100, true, false, 40)).isZero();
  }

  @Test
  void chargesTheRestOfAShedPipeline() {
    readChunk(100, true, true, 0);
    assertThat(readChunk(100, false, true, 10)).isEqualTo(10);
    assertThat(readChunk(100, false, false, 20)).isZero();
  }

  @Test
  void restartsTheWaitOfAnEndlessPipeline() {
    readChunk(DeadlinePolicy.MAX_BACKLOG_BYTES, true, true, 0);
    assertThat(readChunk(100, true, false, 10)).isZero();
  }
}
