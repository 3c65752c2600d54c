package dev.weir.storage;

import static dev.weir.storage.StoreFixture.getKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.weir.core.store.StoreException;
import dev.weir.core.store.ValueBudget;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The store loads only the values that are needed and that fit its budget. */
class ValueLoadTest extends StoreTestBase {
  private static final int VALUE_BYTES = 1 << 20;

  private static KeyState createLargePut(String writer, long expiresAtMs) {
    return Writes.createPut(
        Writes.createDot(writer, 1), System.currentTimeMillis(), expiresAtMs, VALUE_BYTES);
  }

  @Test
  void stalledDiskRefusesReadsBeyondTheBudgetAndLeavesRoomForRepair() throws IOException {
    fixture.apply(KEY, createLargePut("writer", Version.NEVER_EXPIRES));
    emptyCaches();
    ValueBudget budget = fixture.store.getValueBudget();
    var otherLoads = budget.createReservation(ValueBudget.Use.CLIENT_LOAD);
    while (otherLoads.tryAddBytes(VALUE_BYTES)) {}
    otherLoads.addBytes(-7L * VALUE_BYTES);

    var release = blockThreads(fixture.store.resources.clientValueReaders, 64);
    var reads = new ArrayList<CompletableFuture<KeyState>>();
    for (int i = 0; i < 10; i++) {
      var read = new CompletableFuture<KeyState>();
      fixture.loop.execute(() -> fixture.store.read(0, KEY, read::complete));
      reads.add(read);
    }
    try {
      StoreFixture.waitUntil(() -> reads.stream().filter(CompletableFuture::isDone).count() >= 6);
      assertThat(reads).allSatisfy(read -> assertThat(read.getNow(null)).isNull());
      List<KeyState> repaired =
          fixture.loop.call(() -> fixture.store.readStates(0, List.of(KEY), all -> all));
      assertThat(repaired.get(0).isLoaded()).isTrue();
    } finally {
      release.complete(null);
    }
    reads.forEach(fixture.loop::await);
    otherLoads.release();
    assertThat(fixture.read(0, KEY).versions()).hasSize(1);
    assertThat(fixture.loop.get(budget::getUsedBytes)).isZero();
  }

  @Test
  void firstTaskOfALargeReadAllocatesOnePart() {
    int siblingCount = 12;
    for (int index = 0; index < siblingCount; index++) {
      fixture.apply(KEY, createLargePut("writer" + index, Version.NEVER_EXPIRES));
    }
    assertThat(fixture.read(0, KEY).versions()).hasSize(siblingCount);
    var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    var read = new CompletableFuture<KeyState>();

    long allocatedBytes =
        fixture.loop.get(
            () -> {
              long startBytes = threads.getCurrentThreadAllocatedBytes();
              fixture.store.read(0, KEY, read::complete);
              return threads.getCurrentThreadAllocatedBytes() - startBytes;
            });

    assertThat(fixture.loop.await(read).isLoaded()).isTrue();
    // A part's frames, their values, and small objects.
    assertThat(allocatedBytes).isLessThan(3 * ValueBudget.MAX_PART_BYTES);
  }

  @Test
  void loadsNoExpiredValueOfSegmentThatStillExists() {
    long expiresAtMs = System.currentTimeMillis() + 3_000_000;
    fixture.apply(
        getKey(1),
        Writes.createPut(
            Writes.createDot("other", 1), System.currentTimeMillis(), expiresAtMs + 1_000, 10));
    fixture.apply(KEY, createLargePut("writer", expiresAtMs));
    fixture.advanceExpiryTime(expiresAtMs);
    assertThat(fixture.scanPartition(0).get(KEY).getValueBytes()).isEqualTo(VALUE_BYTES);
    assertThat(fixture.read(0, KEY).getValueBytes()).isZero();
    List<KeyState> repaired =
        fixture.loop.call(() -> fixture.store.readStates(0, List.of(KEY), all -> all));
    assertThat(repaired.get(0).versions())
        .extracting(Version::kind)
        .containsExactly(Version.Kind.EXPIRED);
  }

  @Test
  void sweepMovesTheValuesOfOneKeyInBoundedSteps() throws IOException {
    fixture.settings.put("storage.segment_kib", "16384");
    fixture.restart();
    for (int i = 0; i < 12; i++) {
      fixture.apply(i == 0 ? getKey(1) : KEY, createLargePut("writer" + i, Version.NEVER_EXPIRES));
    }
    emptyCaches();
    Path segment = fixture.listSegments(".log").get(0);
    byte[] bytes = Files.readAllBytes(segment);
    bytes[VALUE_BYTES / 2] ^= 1;
    Files.write(segment, bytes);
    assertThat(fixture.read(0, getKey(1)).versions()).isEmpty();

    List<Long> original = listLocations();
    List<Long> previous = original;
    while (fixture.loop.call(() -> fixture.store.runMaintenance(1 << 20)) > 0) {
      var moved = new ArrayList<>(listLocations());
      moved.removeAll(previous);
      assertThat(moved).hasSizeLessThanOrEqualTo(2);
      previous = listLocations();
      if (previous.stream().noneMatch(original::contains)) {
        break;
      }
      StoreFixture.waitUntil(() -> !fixture.loop.get(fixture.store.diskSpace::hasCopyBacklog));
    }
    assertThat(listLocations()).doesNotContainAnyElementsOf(original);
    assertThat(fixture.read(0, KEY).versions()).hasSize(11);
  }

  private List<Long> listLocations() {
    return fixture.scanPartition(0).get(KEY).versions().stream().map(Version::location).toList();
  }

  @Test
  void exceptionInOneReadFailsThatReadAlone() {
    fixture.apply(KEY, createFirstPut(0));
    fixture.loop.toleratesRequestFailures = true;
    var read = new CompletableFuture<KeyState>();
    fixture.loop.execute(
        () ->
            fixture.store.read(
                0,
                KEY,
                VALUE_BYTES,
                version -> {
                  throw new IllegalStateException("injected");
                },
                read::complete));
    assertThat(fixture.loop.await(read)).isNull();
    assertThatThrownBy(
            () ->
                fixture.loop.call(
                    () -> fixture.store.readStates(0, List.of(KEY), all -> all.subList(0, 2))))
        .hasCauseInstanceOf(StoreException.class);
    assertThat(fixture.read(0, KEY)).isEqualTo(createFirstPut(0));
  }
}
