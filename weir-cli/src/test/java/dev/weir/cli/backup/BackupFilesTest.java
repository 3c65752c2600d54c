package dev.weir.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.cli.api.CommandException;
import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.backup.RestorePage;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.ValueBudget;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyTransfer;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.server.backup.BackupManifest;
import dev.weir.server.backup.PageCompression;
import dev.weir.server.backup.PartitionFileWriter;
import dev.weir.server.backup.SlotRange;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class BackupFilesTest {
  private static final SlotRange ALL_SLOTS = new SlotRange(0, 16_383);
  private static final SlotRange LOWER_SLOTS = new SlotRange(0, 8_191);
  private static final SlotRange UPPER_SLOTS = new SlotRange(8_192, 16_383);
  private static final int PARTITION_COUNT = 4;

  @TempDir Path directory;

  @Test
  void shardsFormBackupOnlyWhenTheyCoverTheSlots() throws IOException {
    writeShard(LOWER_SLOTS, "a").markComplete();
    assertThat(countKeys(LOWER_SLOTS)).isEqualTo(6);
    assertRefused("2 of 4 partitions");

    Shard upper = writeShard(UPPER_SLOTS, "a");
    assertRefused(upper.directory().resolve(BackupManifest.FILE_NAME) + " is missing");

    upper.markComplete();
    assertThat(countKeys(ALL_SLOTS)).isEqualTo(12);
  }

  @Test
  void shardsOfTwoClustersAreRefused() throws IOException {
    writeShard(LOWER_SLOTS, "a").markComplete();
    writeShard(UPPER_SLOTS, "b").markComplete();
    assertRefused("different clusters");
  }

  @Test
  void everyChangedByteAndEveryTruncationNamesTheFile() throws IOException {
    Shard shard = writeShard(ALL_SLOTS, "a");
    shard.markComplete();
    Path file = shard.getFile(2).path();
    byte[] intact = Files.readAllBytes(file);
    for (int index = 0; index < intact.length; index++) {
      byte[] changed = intact.clone();
      changed[index] ^= (byte) (1 << (index % 8));
      for (byte[] content : List.of(changed, Arrays.copyOf(intact, index))) {
        Files.write(file, content);
        assertRefused(file + " is damaged");
      }
    }
    Files.write(file, Arrays.copyOf(intact, intact.length + 1));
    assertRefused(file + " is damaged");
  }

  @Test
  void repeatedBlockAndExchangedOrMissingFileAreRefused() throws IOException {
    Shard shard = writeShard(ALL_SLOTS, "a");
    shard.markComplete();
    PartitionFile file = shard.getFile(1);
    byte[] bytes = Files.readAllBytes(file.path());
    int blockBytes =
        Integer.BYTES
            + PageCompression.compressPage(createPage("a", false).toBytes()).length
            + Long.BYTES;
    int firstBlockIndex = shard.manifest().formatFileHeader(1).length();
    System.arraycopy(bytes, firstBlockIndex, bytes, firstBlockIndex + blockBytes, blockBytes);
    Files.write(file.path(), bytes);
    assertRefused(file.path() + " is damaged");

    Files.copy(shard.getFile(0).path(), file.path(), StandardCopyOption.REPLACE_EXISTING);
    assertRefused(file.path() + " is damaged");

    Files.delete(file.path());
    assertRefused(file.path().toString());
  }

  /** A resumed backup of an earlier release keeps its format. */
  @ParameterizedTest
  @CsvSource({"3, false, 1000", "3, true, 100300", "2, false, 100300"})
  void pageIsCompressedFromFormat3On(int formatVersion, boolean isRandom, long maxFileBytes)
      throws IOException {
    byte[] value = new byte[100_000];
    if (isRandom) {
      new Random(1).nextBytes(value);
    }
    var dot = new Dot(new Actor(true, new byte[1]), 1, 0);
    KeyState state =
        KeyState.ofWrite(
            Version.ofValue(dot, 1, Version.NEVER_EXPIRES, value), VersionVector.EMPTY);
    var file =
        new PartitionFile(
            directory.resolve("file"), 0, createManifest(formatVersion, ALL_SLOTS, "a"));

    file.writePages(afterKey -> new BackupPage(List.of(new KeyEntry(Key.of("a"), state)), null));

    assertThat(Files.size(file.path())).isLessThan(maxFileBytes);
    List<KeyEntry> entries = new ArrayList<>();
    file.readPages(page -> entries.addAll(page.entries()));
    assertThat(entries).hasSize(1);
    assertThat(entries.get(0).state().versions().get(0).value()).isEqualTo(value);
  }

  @ParameterizedTest
  @CsvSource({
    "'', pageBytes=-1",
    "0102030405060708, pageBytes=-",
    "28b52ffda000000040, pageBytes=1073741824",
    "28b52ffd2010, decompression failed"
  })
  void invalidFrameWithValidChecksumIsRefused(String frameHex, String expectedMessage)
      throws IOException {
    Shard shard = writeShard(ALL_SLOTS, "a");
    shard.markComplete();
    String header = shard.manifest().formatFileHeader(0);
    byte[] frame = HexFormat.of().parseHex(frameHex);
    Files.write(
        shard.getFile(0).path(),
        ByteBuffer.allocate(header.length() + Integer.BYTES + frame.length + Long.BYTES)
            .put(header.getBytes(UTF_8))
            .putInt(frame.length)
            .put(frame)
            .putLong(PartitionFileWriter.startChecksum(header).putByteArray(frame).getAsLong())
            .array());

    assertRefused(expectedMessage);
  }

  @Test
  void damagedOrNewerManifestIsRefused() throws IOException {
    Shard shard = writeShard(ALL_SLOTS, "a");
    shard.markComplete();
    Path file = shard.directory().resolve(BackupManifest.FILE_NAME);
    String intact = Files.readString(file);

    Files.writeString(file, intact.substring(0, 40));
    assertRefused(file + " is damaged");
    Files.writeString(file, intact.replace("\"partition_count\" : 4", "\"partition_count\" : 0"));
    assertRefused(file + " is damaged");
    Files.writeString(file, intact.replace("\"format_version\" : 4", "\"format_version\" : 5"));
    assertRefused(file + " has format_version=5");
    Files.writeString(file, intact.replace("2020", "2021"));
    assertRefused("does not match its name and the manifest");
  }

  @ParameterizedTest
  @ValueSource(longs = {1, ValueBudget.MAX_PART_BYTES, Long.MAX_VALUE})
  void everyRequestForALargeKeyHasItsWholeMetadata(long filePartBytes) throws IOException {
    Key key = Key.of("large");
    KeyState large = KeyState.EMPTY;
    for (int counter = 0; counter < 5; counter++) {
      var dot = new Dot(new Actor(false, new byte[1]), counter, 0);
      Version version = Version.ofValue(dot, 1, Version.NEVER_EXPIRES, new byte[800_000]);
      large = large.merge(KeyState.ofWrite(version, VersionVector.EMPTY));
    }
    Iterator<BackupPage> pages =
        Stream.concat(
                KeyTransfer.splitState(key, large, filePartBytes).stream()
                    .map(part -> new BackupPage(List.of(new KeyEntry(key, part)), key)),
                Stream.of(new BackupPage(List.of(), null)))
            .iterator();
    PartitionFile file = writeShard(ALL_SLOTS, "a").getFile(0);
    file.writePages(afterKey -> pages.next());
    List<KeyState> requests = new ArrayList<>();

    new FileRestore(
            file,
            PARTITION_COUNT,
            (partitionIndex, body) ->
                requests.add(RestorePage.fromBytes(body.toBytes()).page().entries().get(0).state()))
        .restorePages(state -> true, page -> {});

    assertThat(requests).containsOnly(large);
    List<Long> loadedBytes =
        requests.stream().map(state -> state.getValueBytes(it -> it.value() != null)).toList();
    assertThat(loadedBytes)
        .allMatch(it -> it <= ValueBudget.MAX_PART_BYTES)
        .containsOnlyOnce(0L)
        .endsWith(0L);
    assertThat(loadedBytes.stream().reduce(0L, Long::sum)).isEqualTo(large.getValueBytes());
  }

  @Test
  void keyThatAnIncrementRepeatsKeepsItsLaterValue() throws IOException {
    Key key = Key.of("a");
    var later = new KeyEntry(key, createPage("later", true).entries().get(0).state());
    Iterator<BackupPage> pages =
        List.of(
                createPage("a", false),
                createPage("a", false),
                createPage("b", false),
                new BackupPage(List.of(later), null))
            .iterator();
    PartitionFile file = writeShard(ALL_SLOTS, "a").getFile(0);
    file.writePages(afterKey -> pages.next());
    List<KeyEntry> sent = new ArrayList<>();

    new FileRestore(file, PARTITION_COUNT, (index, body) -> sent.addAll(body.page().entries()))
        .restorePages(state -> true, page -> {});

    assertThat(sent).filteredOn(entry -> entry.state().isLoaded()).contains(later);
  }

  @Test
  void rangeThatSplitsPartitionIsRefused() {
    assertThatThrownBy(() -> SlotRange.parse("0-100").listPartitions(256))
        .hasMessageContaining("multiples of 64");
  }

  private Shard writeShard(SlotRange slots, String clusterId) throws IOException {
    Shard shard =
        Shard.create(
            Files.createDirectory(BackupManifest.getDirectory(directory, slots)),
            createManifest(BackupManifest.FORMAT_VERSION, slots, clusterId));
    for (int partitionIndex : shard.listPartitions()) {
      Iterator<BackupPage> pages =
          List.of(createPage("a", false), createPage("b", false), createPage("c", true)).iterator();
      shard.getFile(partitionIndex).writePages(afterKey -> pages.next());
    }
    return shard;
  }

  private static BackupManifest createManifest(
      int formatVersion, SlotRange slots, String clusterId) {
    return new BackupManifest(
        formatVersion,
        clusterId,
        PARTITION_COUNT,
        slots,
        "2020-01-01T00:00:00Z",
        /* stampOffsetMs= */ -1,
        BackupManifest.Previous.NONE);
  }

  private static BackupPage createPage(String name, boolean isLast) {
    byte[] bytes = name.getBytes(UTF_8);
    Version version =
        Version.ofValue(new Dot(new Actor(true, bytes), 1, 0), 1, Version.NEVER_EXPIRES, bytes);
    var entry = new KeyEntry(new Key(bytes), KeyState.ofWrite(version, VersionVector.EMPTY));
    return new BackupPage(List.of(entry), isLast ? null : entry.key());
  }

  private long countKeys(SlotRange slots) {
    var pass = new ParallelPass(1, new PrintWriter(Writer.nullWriter()));
    return new BackupReader(directory, slots).verifyFiles(pass).totals().keyCount();
  }

  private void assertRefused(String expectedMessage) {
    assertThatThrownBy(() -> countKeys(ALL_SLOTS))
        .isInstanceOf(CommandException.class)
        .hasMessageContaining(expectedMessage);
  }
}
