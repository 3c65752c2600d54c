package dev.weir.storage;

import static dev.weir.storage.StoreFixture.getKey;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.LogPosition;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.protocol.direct.CompressedValue;
import dev.weir.protocol.direct.ValueDictionary;
import dev.weir.storage.maintenance.SegmentScan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CompressedValuesTest extends StoreTestBase {
  private static final String DICTIONARY_TEXT =
      new String(Writes.DICTIONARY.getBytes(), ISO_8859_1);

  private static KeyState createPut(int keyNumber) {
    KeyState put = Writes.createPut(Writes.VEHICLE_PREFIX + keyNumber, 1);
    assertThat(put.versions().get(0).compressedValue()).isNotNull();
    return put;
  }

  private static KeyState replacePayload(KeyState put, UnaryOperator<CompressedValue> mapper) {
    return put.mapVersions(it -> it.withCompressedValue(mapper.apply(it.compressedValue())));
  }

  private List<Path> listFilesWithDictionary() throws IOException {
    var files = new ArrayList<Path>();
    for (Path file : fixture.listSegments("")) {
      if (Files.readString(file, ISO_8859_1).contains(DICTIONARY_TEXT)) {
        files.add(file);
      }
    }
    return files;
  }

  private long getLoggedBytes() {
    return fixture.loop.get(fixture.store.log::getAppendedBytes);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "8"})
  void logsTheSmallFormAndReadsItAcrossPowerLoss(String valueCacheMib) throws IOException {
    fixture.settings.put("storage.value_cache_mib", valueCacheMib);
    fixture.restart();

    fixture.writeKeysInBursts(0, 2_000, 100, CompressedValuesTest::createPut);

    assertThat(getLoggedBytes()).isLessThan(2_000 * 700);
    fixture.verifyKeys(0, 2_000, CompressedValuesTest::createPut);
    fixture.restartAfterPowerLoss();
    fixture.verifyKeys(0, 2_000, CompressedValuesTest::createPut);
    emptyCaches();
    List<Key> keys = List.copyOf(fixture.scanPartition(0).keySet()).subList(0, 500);
    List<KeyState> states = fixture.loop.call(() -> fixture.store.readStates(0, keys, all -> all));
    assertThat(states).hasSize(500).allSatisfy(StoreFixture::verifyValues);
    assertThat(fixture.getStatus().corruptionCount()).isZero();
  }

  @Test
  void readsALastFrameWhosePlainSizeExceedsTheFile() throws IOException {
    KeyState put =
        Writes.createPut(
            Writes.createDot(Writes.VEHICLE_PREFIX, 1),
            Writes.START_MS,
            Version.NEVER_EXPIRES,
            16_000);
    fixture.writeKeysInBursts(1, 30, 30, CompressedValuesTest::createPut);
    fixture.apply(KEY, put);
    emptyCaches();

    assertThat(fixture.read(0, KEY)).isEqualTo(put);
    assertThat(fixture.getStatus().corruptionCount()).isZero();
  }

  @Test
  void dictionaryOfOneValueIsNotStored() throws IOException {
    fixture.writeKeysInBursts(
        0,
        1_000,
        100,
        number ->
            replacePayload(
                createPut(number),
                value ->
                    new CompressedValue(
                        new ValueDictionary(Writes.DICTIONARY.getBytes()),
                        value.getBytes(),
                        value.getPlainLength())));

    assertThat(listFilesWithDictionary()).isEmpty();
    fixture.verifyKeys(0, 1_000, CompressedValuesTest::createPut);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "8"})
  void readsValuesWhoseDictionariesHaveLeftTheCaches(String valueCacheMib) throws IOException {
    fixture.settings.put("storage.value_cache_mib", valueCacheMib);
    fixture.restart();
    int valuesPerDictionary = Writes.DICTIONARY.getBytes().length / 1_000 + 2;
    List<ValueDictionary> dictionaries =
        Stream.generate(() -> new ValueDictionary(Writes.DICTIONARY.getBytes()))
            .limit(1_200)
            .toList();
    int keyCount = dictionaries.size() * valuesPerDictionary;

    fixture.writeKeysInBursts(
        0,
        keyCount,
        100,
        number ->
            replacePayload(
                createPut(number),
                value ->
                    new CompressedValue(
                        dictionaries.get(number / valuesPerDictionary),
                        value.getBytes(),
                        value.getPlainLength())));

    int storedCount = 0;
    for (Path file : listFilesWithDictionary()) {
      String text = Files.readString(file, ISO_8859_1);
      storedCount +=
          (text.length() - text.replace(DICTIONARY_TEXT, "").length()) / DICTIONARY_TEXT.length();
    }
    assertThat(storedCount).isGreaterThan(1_024);
    fixture.verifyKeys(0, keyCount, CompressedValuesTest::createPut);
    fixture.restartAfterPowerLoss();
    fixture.verifyKeys(0, keyCount, CompressedValuesTest::createPut);
    assertThat(fixture.getStatus().corruptionCount()).isZero();
  }

  @Test
  void dictionaryLeavesTheDiskWithItsSegmentsAndLiveValuesSurvive() throws IOException {
    fixture.settings.put("storage.checkpoint_kib", "64");
    fixture.restart();
    fixture.writeKeysInBursts(0, 3_000, 100, CompressedValuesTest::createPut);
    List<Path> files = listFilesWithDictionary();
    assertThat(files).hasSizeGreaterThan(5);

    IntFunction<KeyState> lastStates =
        number ->
            number % 100 == 0
                ? createPut(number)
                : Writes.createPut(
                    Writes.createDot(Writes.VEHICLE_PREFIX + number, 2),
                    Writes.START_MS + 2,
                    Version.NEVER_EXPIRES,
                    10);
    fixture.writeKeysInBursts(0, 3_000, 100, lastStates);
    StoreFixture.waitUntil(
        () -> {
          fixture.writeCheckpoint();
          fixture.runMaintenance();
          return files.stream().filter(Files::exists).count() < files.size() / 2;
        });

    fixture.restartAfterPowerLoss();
    fixture.verifyKeys(0, 3_000, lastStates);
    assertThat(fixture.getStatus().corruptionCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cleanerSliceCountsDecompressedBytes(boolean isRestarted) throws IOException {
    fixture.writeKeysInBursts(0, 1_000, 100, CompressedValuesTest::createPut);
    fixture.writeCheckpoint();
    String fileName =
        listFilesWithDictionary().stream()
            .sorted()
            .findFirst()
            .orElseThrow()
            .getFileName()
            .toString();
    if (isRestarted) {
      fixture.restart(); // The scan then reads all frames, and not only the live ones.
    }
    var scan = new SegmentScan(fixture.store.resources);
    scan.selectSegment(Integer.parseInt(fileName.substring(0, fileName.indexOf('.'))));

    SegmentScan.Slice slice = fixture.loop.call(() -> scan.readSlice(50_000, true));

    assertThat(slice.values().stream().mapToInt(stored -> stored.value().get().length).sum())
        .isBetween(25_000, 52_000);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100})
  void corruptDictionaryDropsOnlyItsValuesAndReportsTheLoss(int checkpointedCount)
      throws IOException {
    fixture.writeKeysInBursts(0, checkpointedCount, 50, CompressedValuesTest::createPut);
    fixture.writeCheckpoint();
    fixture.writeKeysInBursts(checkpointedCount, 100, 50, CompressedValuesTest::createPut);
    fixture.writeKeys(100, 101, StoreTestBase::createFirstPut);
    fixture.close();
    Path file = listFilesWithDictionary().get(0);
    byte[] bytes = Files.readAllBytes(file);
    bytes[new String(bytes, ISO_8859_1).indexOf(DICTIONARY_TEXT) + 10] ^= 4;
    Files.write(file, bytes);

    fixture.restart();

    if (checkpointedCount < 100) {
      assertThat(fixture.store.getRecoveredPosition()).isEqualTo(LogPosition.EMPTY);
      assertThat(fixture.scanPartition(0)).doesNotContainKey(getKey(99));
    }
    assertThat(fixture.read(0, getKey(49))).isEqualTo(KeyState.EMPTY);
    assertThat(fixture.read(0, getKey(99))).isEqualTo(KeyState.EMPTY);
    assertThat(fixture.getStatus().corruptionCount()).isPositive();
    fixture.verifyKeys(0, 1, CompressedValuesTest::createPut); // It precedes the dictionary.
    fixture.verifyKeys(100, 101, StoreTestBase::createFirstPut);
  }
}
