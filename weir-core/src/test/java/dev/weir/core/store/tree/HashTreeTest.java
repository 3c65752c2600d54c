package dev.weir.core.store.tree;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.version.Actor;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class HashTreeTest {
  private static final long NOW_MS = 1_800_000_000_000L;
  private static final long YEAR_MS = 365L * 86_400_000;
  private static final Key KEY = Key.of("key");

  private record Write(Key key, KeyState delta) {}

  @Property(tries = 30, seed = "1")
  void equalStatesCompareEqualWhateverTheWriteOrder(@ForAll long seed) {
    var random = new Random(seed);
    List<Write> writes = createWrites(random);
    HashTree tree = buildTree(writes);
    Collections.shuffle(writes, random);
    HashTree shuffled = buildTree(writes);

    assertThat(shuffled.copyLeaves()).isEqualTo(tree.copyLeaves());
    assertThat(tree.findDifferences(shuffled.listBuckets(0, 0))).isEmpty();
    assertThat(shuffled.findDifferences(tree.listBuckets(0, 0))).isEmpty();
  }

  @Property(tries = 30, seed = "2")
  void findsTheBucketOfOneExtraKeyInMergedBuckets(@ForAll long seed) {
    var random = new Random(seed);
    List<Write> writes = createWrites(random);
    HashTree local = buildTree(writes);
    long timestampMs = drawTimestampMs(random);
    writes.add(new Write(KEY, createWrite("writer", 1, timestampMs, VersionVector.EMPTY)));
    Collections.shuffle(writes, random);

    List<BucketDigest> different =
        local.findDifferences(buildTree(writes).listBuckets(0, 0)).stream()
            .map(BucketDifference::remote)
            .toList();
    assertThat(different)
        .anyMatch(bucket -> bucket.startMs() <= timestampMs && timestampMs < bucket.endMs());
    assertThat(different.stream().mapToLong(BucketDigest::versionCount).sum()).isLessThan(100);
  }

  private static KeyState createReport(long timestampMs) {
    return createWrite("writer", 1, timestampMs, VersionVector.EMPTY);
  }

  private static KeyState createLatestState(String writer) {
    var dot = new Dot(new Actor(true, writer.getBytes(UTF_8)), 1, 0);
    return KeyState.ofWrite(
        Version.ofValue(dot, NOW_MS, Version.NEVER_EXPIRES, new byte[1]), VersionVector.EMPTY);
  }

  private static HashTree buildMixedTree(String latestWriter, int reportCount) {
    var tree = new HashTree();
    tree.updateKey(KEY, KeyState.EMPTY, createLatestState(latestWriter));
    for (int i = 0; i < reportCount; i++) {
      tree.updateKey(Key.of("report" + i), KeyState.EMPTY, createReport(NOW_MS));
    }
    return tree;
  }

  private static BucketDifference findDifference(HashTree local, HashTree remote) {
    return local.findDifferences(remote.listBuckets(0, 0)).get(0);
  }

  @Test
  void comparesHistoryApartThroughEveryKindOfUpdate() {
    HashTree local = HashTree.decode(buildMixedTree("a", 2).encode());
    HashTree remote = buildMixedTree("b", 2);
    assertThat(findDifference(local, remote).countListedVersions()).isEqualTo(1);

    Key key = Key.of("late");
    remote.addTerms(HashTree.computeTerms(key, createReport(NOW_MS)));
    assertThat(findDifference(local, remote).countListedVersions()).isEqualTo(4);
    assertThat(findDifference(local, remote).missingHistoryCount()).isEqualTo(1);

    TermSum sum = remote.createTermSum();
    sum.addKey(key, createReport(NOW_MS));
    sum.addKey(KEY, createLatestState("b"));
    remote.removeTerms(sum);
    assertThat(findDifference(local, remote).hasEqualHistory()).isTrue();

    local.updateKey(Key.of("report0"), createReport(NOW_MS), KeyState.EMPTY);
    assertThat(findDifference(local, remote).hasEqualHistory()).isFalse();
  }

  private static HashTree decodeAsFormat2(HashTree tree) {
    byte[] bytes = tree.encode();
    bytes[0] = 2;
    int historyBytes = 1 + Long.BYTES; // Of its only bucket.
    return HashTree.decode(Arrays.copyOf(bytes, bytes.length - historyBytes));
  }

  @Test
  void treesOfFormat2DoNotHideMissingHistory() {
    HashTree local = decodeAsFormat2(buildMixedTree("a", 2));

    assertThat(findDifference(local, decodeAsFormat2(buildMixedTree("a", 3))).hasEqualHistory())
        .isFalse();
    assertThat(findDifference(local, buildMixedTree("a", 3)).hasEqualHistory()).isFalse();
  }

  @Test
  void boundsTheBucketCountOfYearsOfData() {
    var tree = new HashTree();
    for (long timestampMs = NOW_MS - 5 * YEAR_MS; timestampMs < NOW_MS; timestampMs += 1_000_000) {
      tree.updateKey(
          KEY, KeyState.EMPTY, createWrite("writer", 1, timestampMs, VersionVector.EMPTY));
    }

    assertThat(tree.listBuckets(0, 0)).hasSizeBetween(256, 1024);
    assertThat(tree.getOldestTimeMs()).isBetween(NOW_MS - 6 * YEAR_MS, NOW_MS - 5 * YEAR_MS);
  }

  @Test
  void differsInKnowledgeOfReplacedSibling() {
    KeyState sibling = createWrite("other", 1, NOW_MS - 60_000, VersionVector.EMPTY);
    var resolution = new Write(KEY, createWrite("writer", 1, NOW_MS - 30_000, sibling.vector()));
    var latest = new Write(KEY, createWrite("writer", 2, NOW_MS, VersionVector.EMPTY));
    List<BucketDigest> informed = buildTree(List.of(resolution, latest)).listBuckets(0, 0);

    VersionVector olderContext = createWrite("other", 0, NOW_MS, VersionVector.EMPTY).vector();
    var olderResolution = new Write(KEY, createWrite("writer", 0, NOW_MS, olderContext));
    assertThat(buildTree(List.of(olderResolution, latest)).findDifferences(informed)).hasSize(1);
    assertThat(buildTree(List.of(latest)).findDifferences(informed)).hasSize(1);
    assertThat(buildTree(List.of(new Write(KEY, sibling), latest)).findDifferences(informed))
        .hasSize(1);
  }

  @Test
  void freeingAnExpiredValueChangesNothingAndRemovalEmptiesTheTree() {
    KeyState state = createWrite("writer", 1, NOW_MS, VersionVector.EMPTY);
    HashTree tree = buildTree(List.of(new Write(KEY, state)));
    List<BucketDigest> buckets = tree.listBuckets(0, 0);
    KeyState expired = state.mapVersions(Version::toExpired);

    tree.updateKey(KEY, state, expired);
    assertThat(tree.listBuckets(0, 0)).isEqualTo(buckets);
    tree.updateKey(KEY, expired, KeyState.EMPTY);
    assertThat(tree.listBuckets(0, 0)).isEmpty();
    assertThat(tree.copyLeaves()).containsOnly(0);
  }

  @Test
  void decodesWhatItEncodedAndRefusesAnotherFormat() {
    HashTree tree = buildTree(createWrites(new Random(3)));
    byte[] bytes = tree.encode();
    HashTree decoded = HashTree.decode(bytes);

    assertThat(decoded.copyLeaves()).isEqualTo(tree.copyLeaves());
    assertThat(decoded.findDifferences(tree.listBuckets(0, 0))).isEmpty();
    assertThat(tree.copy().encode()).isEqualTo(bytes);
    bytes[0]++;
    assertThatThrownBy(() -> HashTree.decode(bytes)).hasMessageContaining("formatVersion=4");
  }

  @Test
  void overwriteLogListsKeysUntilItOverflows() {
    var log = new OverwriteLog();
    log.recordOverwrite(Key.of("earlier"));
    long startSequence = log.startRecording();
    for (int i = 0; i < OverwriteLog.CAPACITY; i++) {
      log.recordOverwrite(KEY);
    }

    long laterSequence = log.startRecording();
    assertThat(log.finishRecording(startSequence)).containsExactly(KEY);
    log.recordOverwrite(Key.of("later"));
    assertThat(log.finishRecording(startSequence)).isNull();
    assertThat(log.finishRecording(laterSequence)).containsExactly(Key.of("later"));
  }

  @Test
  void overwriteLogNeverReportsAcrossGapInRecording() {
    var log = new OverwriteLog();
    long startSequence = log.startRecording();
    assertThat(log.finishRecording(startSequence)).isEmpty();
    log.recordOverwrite(KEY);
    log.startRecording();

    assertThat(log.finishRecording(startSequence)).isNull();
  }

  /** Returns overwrites and siblings over enough distinct times that buckets are merged. */
  private static List<Write> createWrites(Random random) {
    List<Write> writes = new ArrayList<>();
    for (int sequence = 0; sequence < 4_000; sequence++) {
      String writer = "writer" + random.nextInt(2);
      writes.add(
          new Write(
              Key.of("key" + random.nextInt(2_000)),
              createWrite(writer, sequence, drawTimestampMs(random), VersionVector.EMPTY)));
    }
    return writes;
  }

  /** Ages are log-uniform from a minute to a year. */
  private static long drawTimestampMs(Random random) {
    return NOW_MS - (long) (60_000 * Math.pow(YEAR_MS / 60_000.0, random.nextDouble()));
  }

  private static HashTree buildTree(List<Write> writes) {
    var tree = new HashTree();
    Map<Key, KeyState> states = new HashMap<>();
    for (Write write : writes) {
      KeyState oldState = states.getOrDefault(write.key(), KeyState.EMPTY);
      KeyState newState = oldState.merge(write.delta());
      states.put(write.key(), newState);
      tree.updateKey(write.key(), oldState, newState);
    }
    return tree;
  }

  private static KeyState createWrite(
      String writer, long sequence, long timestampMs, VersionVector context) {
    var dot = new Dot(new Actor(true, writer.getBytes(UTF_8)), sequence, 0);
    return KeyState.ofWrite(
        Version.ofValue(dot, timestampMs, timestampMs + 1_000, new byte[1]), context);
  }
}
