package dev.weir.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReserveFileTest {
  private static final long FILE_BYTES = 8 << 20;
  private static final long HEADROOM_BYTES = 2 << 20;

  private ReserveFile reserve;
  private long takenBytes;

  @BeforeEach
  void fillVolumeWithReserve(@TempDir Path directory) {
    reserve = new ReserveFile(directory, this::getFreeBytes);
    reserve.claimSpace(FILE_BYTES, 0);
  }

  private long getFreeBytes() {
    return FILE_BYTES - reserve.getFileBytes() - takenBytes;
  }

  @Test
  void processThatTakesEveryReleaseGetsLittleAndDelaysNoLaterOne() throws IOException {
    for (int measurement = 0; measurement < 60; measurement++) {
      reserve.topUpFreeSpace(HEADROOM_BYTES, 0);
      takenBytes += getFreeBytes();
    }
    assertThat(takenBytes).isLessThan(FILE_BYTES / 8);

    reserve.topUpFreeSpace(HEADROOM_BYTES, 0);
    reserve.topUpFreeSpace(HEADROOM_BYTES, 0);

    assertThat(getFreeBytes()).isEqualTo(HEADROOM_BYTES);
  }

  @Test
  void restoresHeadroomAlthoughLogTakesMoreThanOneTrialPerMeasurement() throws IOException {
    long loggedBytes = 0;
    for (int measurement = 0; measurement < 5; measurement++) {
      reserve.topUpFreeSpace(HEADROOM_BYTES, loggedBytes);
      loggedBytes = Math.min(32 << 10, getFreeBytes());
      takenBytes += loggedBytes;
    }

    assertThat(getFreeBytes()).isEqualTo(HEADROOM_BYTES - loggedBytes);
  }
}
