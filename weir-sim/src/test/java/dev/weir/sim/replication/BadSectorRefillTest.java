package dev.weir.sim.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.version.Key;
import dev.weir.sim.RepairFixture;
import dev.weir.sim.disk.BadSector;
import dev.weir.sim.disk.DiskImage;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A refill from a replica that must keep an unreadable block. */
class BadSectorRefillTest {
  private final RepairFixture fixture = new RepairFixture(RepairFixture.configureThreeNodes());
  private final List<String> keys = IntStream.range(0, 1_500).mapToObj(i -> "key" + i).toList();

  private List<String> listMissingKeys() {
    return keys.stream().filter(key -> fixture.getValues(fixture.second, key).isEmpty()).toList();
  }

  private int countPartitionsNotCaughtUp() {
    return fixture.second.getNode().getRepair().getCatchUp().countPartitionsNotCaughtUp();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void takesAllReadableKeysAndStaysIncomplete(boolean hitsValues) {
    List<String> unreadable = IntStream.range(0, 15).mapToObj(i -> keys.get(100 * i)).toList();
    Set<Key> block = unreadable.stream().map(Key::of).collect(Collectors.toSet());
    fixture
        .first
        .getDisk()
        .setBadSector(hitsValues ? new BadSector(Set.of(), block) : new BadSector(block, Set.of()));
    fixture.storeKeys("key", keys.size(), fixture.first);
    fixture.second.replaceDisk(new DiskImage());
    fixture.second.start();
    fixture.runSeconds(20);

    assertThat(listMissingKeys()).isEqualTo(unreadable);
    assertThat(countPartitionsNotCaughtUp()).isPositive();

    fixture.first.getDisk().setBadSector(BadSector.NONE);
    fixture.runSeconds(20);

    assertThat(listMissingKeys()).isEmpty();
    assertThat(countPartitionsNotCaughtUp()).isZero();
  }
}
