package dev.weir.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.store.ChangeEntries;
import dev.weir.core.store.ChangeLog;
import dev.weir.core.store.ChangePosition;
import dev.weir.core.store.Origin;
import dev.weir.core.version.Key;
import dev.weir.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ChangeLogTest extends StoreTestBase {
  /** Keys of this size fill a block with 64 entries. */
  private static final String PADDING = "x".repeat(1_000);

  private ChangeLog getLog() {
    return fixture.store.getChangeLog();
  }

  private ChangePosition getEndPosition() {
    return fixture.loop.get(getLog()::getEndPosition);
  }

  private List<Key> writeKeys(int first, int end, Origin origin) {
    List<Key> keys = IntStream.range(first, end).mapToObj(i -> Key.of(i + PADDING)).toList();
    keys.stream()
        .map(key -> fixture.startApply(0, key, createFirstPut(0), origin))
        .toList()
        .forEach(fixture.loop::await);
    return keys;
  }

  private Optional<List<Key>> readKeys(ChangePosition position) {
    List<Key> keys = new ArrayList<>();
    Optional<ChangeEntries> block = fixture.loop.call(() -> getLog().readEntries(position));
    while (block.isPresent()) {
      while (block.get().nextEntry()) {
        keys.add(new Key(block.get().copyKey()));
      }
      ChangePosition end = block.get().getPosition();
      if (!fixture.loop.get(() -> getLog().isSealed(end))) {
        return Optional.of(keys);
      }
      block = fixture.loop.call(() -> getLog().readBlockEntries(end.blockNumber() + 1));
    }
    return Optional.empty();
  }

  private List<Path> listFiles(String suffix) throws IOException {
    return DurableFiles.listFiles(fixture.directory.resolve("changes")).stream()
        .filter(file -> file.toString().endsWith(suffix))
        .toList();
  }

  @Test
  void continuesPositionsAcrossCheckpointsAndATornTail() throws IOException {
    ChangePosition start = getEndPosition();
    List<Key> checkpointed = writeKeys(0, 700, Origin.CLIENT);
    fixture.writeCheckpoint();
    Path file = listFiles(".keys").get(0);
    byte[] syncedBytes = Files.readAllBytes(file);
    List<Key> repaired = writeKeys(700, 900, Origin.REPAIR);
    ChangePosition middle = getEndPosition();
    List<Key> last = writeKeys(900, 910, Origin.HINT);
    assertThat(readKeys(middle)).hasValue(last);

    fixture.close();
    Files.write(file, syncedBytes);
    for (int i = 0; i < 2; i++) {
      fixture.restart();
      assertThat(readKeys(start).orElseThrow())
          .startsWith(checkpointed.toArray(Key[]::new))
          .containsAll(repaired)
          .containsAll(last);
      assertThat(readKeys(middle).orElseThrow())
          .containsAll(last)
          .doesNotContain(checkpointed.get(0));
    }
  }

  @Test
  void refusesPositionsOfAnotherHistoryOrOfDeletedFiles() throws IOException {
    writeKeys(0, 1, Origin.CLIENT);
    ChangePosition position = getEndPosition();
    var forked =
        new ChangePosition(
            position.runId(), position.blockNumber(), position.offset(), position.checksum() + 1);
    assertThat(readKeys(forked)).isEmpty();

    fixture.writeCheckpoint();
    fixture.restart();
    writeKeys(1, 2, Origin.CLIENT);
    Path index = listFiles(".index").get(0);
    byte[] oldIndex = Files.readAllBytes(index);
    fixture.writeCheckpoint();
    fixture.close();
    Files.write(index, oldIndex);
    fixture.restart();

    assertThat(readKeys(position)).isEmpty();
    assertThat(fixture.loop.get(getLog()::getTrimmedStampMs))
        .isGreaterThanOrEqualTo(createFirstPut(0).versions().get(0).timestampMs());
  }

  @Test
  void trimsADamagedBlock() throws IOException {
    ChangePosition start = getEndPosition();
    writeKeys(0, 700, Origin.CLIENT);
    fixture.writeCheckpoint();
    fixture.restart(); // Recent blocks would be read from memory.
    Path file = listFiles(".keys").get(0);
    byte[] bytes = Files.readAllBytes(file);
    bytes[60] ^= 1;
    Files.write(file, bytes);

    assertThatThrownBy(() -> readKeys(start)).hasStackTraceContaining("is damaged");
    StoreFixture.waitUntil(() -> fixture.loop.get(getLog()::getTrimmedStampMs) >= 0);
    assertThat(readKeys(start)).isEmpty();
  }

  @Test
  void deletesFilesPastTheRetention() throws IOException {
    writeKeys(0, 100, Origin.CLIENT);
    fixture.writeCheckpoint();
    Path file = listFiles(".keys").get(0);
    fixture.loop.execute(() -> getLog().configure(/* retentionMs= */ 0, partitionIndex -> true));

    StoreFixture.waitUntil(
        () -> {
          fixture.writeCheckpoint();
          fixture.advanceExpiryTime(1);
          return !Files.exists(file);
        });
  }
}
