package dev.weir.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.runtime.Settings;
import dev.weir.core.store.Origin;
import dev.weir.storage.io.DiskFaults;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskSpaceTest {
  @Test
  void refusesHintsAndRepairBeforeClientValuesAndDeletesLast(@TempDir Path directory)
      throws Exception {
    var settings = new Settings(Map.of("storage.reserved_disk_mib", "4"));
    try (var loop = new ThreadLoop();
        var resources =
            new StoreResources(directory, settings, loop, new DiskFaults(), new FaultyDisk(1))) {
      var space = new DiskSpace(resources);
      assertThat(space.hasQuota(Origin.HINT, 1)).isTrue();

      reduceFreeBytes(space, 6 << 20);
      assertThat(space.hasQuota(Origin.HINT, 1)).isFalse();
      assertThat(space.hasQuota(Origin.REPAIR, 1)).isFalse();
      assertThat(space.hasQuota(Origin.CLIENT, 1)).isTrue();

      reduceFreeBytes(space, 3 << 20);
      assertThat(space.hasQuota(Origin.CLIENT, 1)).isFalse();
      assertThat(space.hasQuota(Origin.CLIENT, 0)).isTrue();
    }
  }

  private static void reduceFreeBytes(DiskSpace space, long freeBytes) {
    space.chargeAppend((space.getFreeBytes() - freeBytes) / 2);
  }
}
