package dev.weir.storage.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import dev.weir.core.codec.Wire;
import dev.weir.core.store.KeyBound;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.storage.io.DiskFaults;
import dev.weir.storage.io.DurableFiles;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.FrameFormat;
import dev.weir.storage.log.SegmentFiles;
import dev.weir.storage.log.SegmentWriter;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes, merges and reads runs against a sorted map. */
class RunFormatTest {
  private static final FrameFormat FORMAT = new FrameFormat(7);
  private static final List<String> KEY_FORMATS =
      List.of(
          "v:{%d}:report:%05d", "v:{%d}:event:%d", "{%d}%d", "a{%d}é%d}", "b{%d}x%d", "c{%d}{%d");

  private final NavigableMap<Key, KeyState> expected = new TreeMap<>();
  private final Random random = new Random(1);
  @TempDir private Path directory;
  private SegmentFiles files;
  private BlockCache blocks;
  private int segmentCount;

  @BeforeEach
  void openFiles() throws IOException {
    files = new SegmentFiles(directory, FileChannel::open, new DiskFaults());
    blocks = new BlockCache(files, FORMAT, 16 << 20);
  }

  @AfterEach
  void closeFiles() throws IOException {
    files.close();
  }

  private SegmentWriter createSegment() {
    return new SegmentWriter(files, FORMAT, 1 + 2 * segmentCount++);
  }

  private Run finishRun(RunWriter writer) throws IOException {
    var run =
        new Run(
            segmentCount, RunLayout.CODEC.fromBytes(RunLayout.CODEC.toBytes(writer.finishRun())));
    writer.syncSegments();
    return run;
  }

  private Run writeRun(Stream<Key> keys) throws IOException {
    var writer = new RunWriter(createSegment(), createSegment());
    for (Key key : keys.filter(each -> !expected.containsKey(each)).distinct().sorted().toList()) {
      int maxBytes = random.nextInt(100) == 0 ? RunWriter.MAX_VALUE_BYTES : 600;
      byte[] value = new byte[Math.max(0, random.nextInt(-50, maxBytes))];
      random.nextBytes(value);
      if (key.getOrderHash() > 0) {
        Arrays.fill(value, value.length / 8, value.length, (byte) 'x');
      }
      var dot = new Dot(new Actor(true, key.getTag()), random.nextInt(300), random.nextLong());
      KeyState state =
          KeyState.ofWrite(
              Version.ofValue(dot, random.nextInt(99_000), 100_000, value), VersionVector.EMPTY);
      expected.put(key, state);
      writer.addEntry(key, state, value, 0, value.length);
    }
    return finishRun(writer);
  }

  private Key createRandomKey(int tag) {
    return Key.of(
        KEY_FORMATS.get(random.nextInt(KEY_FORMATS.size())).formatted(tag, random.nextInt(500)));
  }

  private List<Run> writeRandomRuns() throws IOException {
    var runs = new ArrayList<Run>();
    for (int keyCount : new int[] {1, 40, 256, 3000, 1500}) {
      runs.add(writeRun(random.ints(keyCount, 0, 12).mapToObj(this::createRandomKey)));
    }
    return runs;
  }

  private void markEntriesDead(Run run, IntPredicate isSelected) throws IOException {
    for (var cursor = new RunCursor(run, KeyRange.ALL, blocks); cursor.nextEntry(); ) {
      if (isSelected.test(cursor.getEntryIndex())) {
        run.markDead(cursor.getEntryIndex());
        expected.remove(cursor.getKey());
      }
    }
  }

  private void verifyRange(List<Run> runs, KeyRange range) throws IOException {
    var keys = new ArrayList<Key>();
    var scan = new RunScan(runs, range, () -> blocks);
    for (RunCursor entry; (entry = scan.nextEntry()) != null; ) {
      keys.add(entry.getKey());
      KeyState state = entry.getState();
      assertThat(state).isEqualTo(expected.get(entry.getKey()));
      long location = state.versions().get(0).location();
      assertThat(RunLocations.getRunId(location)).isEqualTo(entry.getRun().getId());
      assertArrayEquals(
          expected.get(entry.getKey()).versions().get(0).value(),
          entry.getRun().findValue(RunLocations.getEntryIndex(location), blocks).readValue(blocks));
    }
    assertThat(keys)
        .isEqualTo(
            expected.keySet().stream()
                .filter(range::contains)
                .sorted(range.getScanOrder())
                .toList());
  }

  private void verifyRandomRanges(List<Run> runs) throws IOException {
    for (boolean isReversed : new boolean[] {false, true}) {
      verifyRange(runs, new KeyRange(KeyRange.ALL.lower(), KeyRange.ALL.upper(), isReversed));
      for (int i = 0; i < 150; i++) {
        int tag = random.nextInt(13);
        Key first = createRandomKey(tag);
        Key last = random.nextBoolean() ? first : createRandomKey(tag);
        verifyRange(
            runs,
            new KeyRange(
                KeyBound.below(first),
                KeyBound.above(last),
                isReversed,
                i % 3 == 0 ? null : first));
      }
    }
  }

  @Test
  void scansLiveEntriesOfAnyRange() throws IOException {
    List<Run> runs = writeRandomRuns();
    verifyRandomRanges(runs);
    markEntriesDead(runs.get(0), index -> true);
    markEntriesDead(runs.get(3), index -> index % 7 == 0 || index / 700 == 1);
    verifyRandomRanges(runs);
  }

  @Test
  void mergeCopiesOnlySelectedValuesAndOmitsDeadEntries() throws IOException {
    List<Run> runs = writeRandomRuns();
    Run copied = runs.get(3);
    markEntriesDead(copied, index -> index % 3 == 0);
    markEntriesDead(runs.get(4), index -> index % 2 == 0);
    int copiedId = copied.getLayout().valueShares().get(0).segmentId();
    var writer = new RunWriter(createSegment(), createSegment());
    var merge = new RunMerge(runs, segmentId -> segmentId == copiedId, files, FORMAT, writer);
    while (merge.copyEntries(50_000) >= 50_000) {
      assertThat(writer.getEntryCount()).isPositive();
    }
    Run merged = finishRun(writer);
    files.removeSegment(copiedId, false);

    assertThat(merged.getLayout().entryCount()).isEqualTo(expected.size());
    assertThat(merged.getLayout().valueShares())
        .hasSize(runs.size())
        .noneMatch(share -> share.segmentId() == copiedId);
    assertThat(merge.getOutputIndexes(copied)[0]).isEqualTo(RunMerge.NOT_COPIED);
    var cursor = new RunCursor(copied, KeyRange.ALL, blocks);
    assertThat(cursor.nextEntry()).isTrue();
    assertThat(merge.getOutputIndexes(copied)[1])
        .isEqualTo(expected.headMap(cursor.getKey()).size());
    verifyRandomRanges(List.of(merged));
  }

  @Test
  void latestKeyOfSeriesReadsOneKeyBlock() throws IOException {
    var runs = new ArrayList<Run>();
    for (int time = 1000; time < 1100; time += 10) {
      int firstTime = time;
      runs.add(
          writeRun(
              IntStream.range(0, 200)
                  .mapToObj(
                      i ->
                          Key.of(
                              "v:{%d}:%s:%d"
                                  .formatted(
                                      i / 20,
                                      i % 20 < 10 ? "event" : "report",
                                      firstTime + i % 10)))));
    }
    Key prefix = Key.of("v:{3}:event:");
    var readBlocks = new ArrayList<BlockAddress>();
    BlockSource recorder =
        block -> {
          readBlocks.add(block);
          return blocks.readContent(block);
        };
    KeyRange range =
        KeyRange.ofPrefix(prefix.getOrderHash(), prefix.getBytes(), true).withTagKey(prefix);

    assertThat(new RunScan(runs, range, () -> recorder).nextEntry().getKey())
        .isEqualTo(Key.of("v:{3}:event:1099"));
    assertThat(readBlocks).hasSize(2).startsWith(runs.get(9).getLayout().directory());
  }

  @Test
  void corruptKeyBlockNamesItsEntriesAndIsSkippedOnceTheyAreDead() throws IOException {
    Run run = writeRun(random.ints(2000, 0, 12).mapToObj(this::createRandomKey));
    try (var file = new RandomAccessFile(DurableFiles.listFiles(directory).get(0).toFile(), "rw")) {
      file.seek(Addresses.getOffset(run.loadDirectory(blocks).getAddress(2).address()) + 50L);
      file.writeLong(-1);
    }
    LostEntriesException loss =
        assertThrows(LostEntriesException.class, () -> verifyRange(List.of(run), KeyRange.ALL));
    assertThat(loss.endIndex - loss.firstIndex).isBetween(1, 256);

    IntStream.range(loss.firstIndex, loss.endIndex).forEach(run::markDead);
    List.copyOf(expected.keySet())
        .subList(loss.firstIndex, loss.endIndex)
        .forEach(expected::remove);
    verifyRandomRanges(List.of(run));
  }

  @ParameterizedTest
  @ValueSource(
      ints = {0, 999, 1001, BlockCodec.MAX_COMPRESSED_CONTENT_BYTES + 1, Integer.MAX_VALUE})
  void rejectsWrongContentSize(int statedBytes) throws IOException {
    var writer = new BlockWriter(createSegment());
    BlockAddress block = writer.appendBlock(Wire.wrapBytes(new byte[1000]), true);
    writer.segment.syncFrames();

    assertThatThrownBy(
            () ->
                blocks.readContent(
                    new BlockAddress(block.address(), block.frameBytes(), statedBytes)))
        .isInstanceOf(CorruptBlockException.class);
    assertThatThrownBy(
            () -> blocks.readContent(new BlockAddress(block.address(), statedBytes, 1000)))
        .isInstanceOf(CorruptBlockException.class);
    assertThat(blocks.readContent(block)).isEqualTo(new byte[1000]);
  }

  @Test
  void filterPassesEveryKeyAndFewOthers() throws IOException {
    Run run = writeRun(IntStream.range(0, 3000).mapToObj(i -> Key.of("{tag}" + i)));
    run.loadFilter(blocks);

    assertThat(expected.keySet()).allMatch(run::passesFilter);
    assertThat(
            IntStream.range(3000, 13_000)
                .filter(i -> run.passesFilter(Key.of("{tag}" + i)))
                .count())
        .isLessThan(200);
  }

  @Test
  void readsNoKeyBlockWhoseValuesAreAllInSkippedShares() throws IOException {
    Run expired = writeRun(IntStream.range(10_000, 15_000).mapToObj(i -> Key.of("{tag}" + i)));
    Run live = writeRun(IntStream.range(15_000, 15_003).mapToObj(i -> Key.of("{tag}" + i)));
    var writer = new RunWriter(createSegment(), createSegment());
    new RunMerge(List.of(live, expired), segmentId -> false, files, FORMAT, writer)
        .copyEntries(Long.MAX_VALUE);
    var readBlocks = new ArrayList<BlockAddress>();
    BlockSource recorder =
        block -> {
          readBlocks.add(block);
          return blocks.readContent(block);
        };

    var scan =
        new RunScan(
            List.of(finishRun(writer)),
            KeyRange.ALL,
            () -> recorder,
            run -> 1,
            ReadErrorHandler.RETHROW);

    for (int i = 15_000; i < 15_003; i++) {
      assertThat(scan.nextEntry().getKey()).isEqualTo(Key.of("{tag}" + i));
    }
    assertThat(scan.nextEntry()).isNull();
    assertThat(readBlocks).hasSizeBetween(2, 3);
  }
}
