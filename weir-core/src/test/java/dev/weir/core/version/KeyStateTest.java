package dev.weir.core.version;

import static dev.weir.core.version.KeyState.COLLECTION_DELAY_MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class KeyStateTest {
  private static final Key KEY = Key.of("vehicle-17");

  private final DotGenerator generator = new DotGenerator(new Random(1));

  @Property(seed = "1", tries = 500)
  void mergeIsCommutativeAssociativeAndIdempotent(@ForAll long seed) {
    List<KeyState> states = RandomStates.createReplicaStates(new Random(seed), 3);
    KeyState first = states.get(0);
    KeyState second = states.get(1);
    KeyState third = states.get(2);

    assertThat(first.merge(second)).isEqualTo(second.merge(first));
    assertThat(first.merge(second).merge(third)).isEqualTo(first.merge(second.merge(third)));
    assertThat(first.merge(first)).isSameAs(first);
    assertThat(first.merge(second).vector().getHash())
        .isEqualTo(second.merge(first).vector().getHash());
  }

  @Test
  void laterSequenceReplacesEarlierInEitherOrder() {
    KeyState earlier = createWriterWrite("truck", 5, "a", 100);
    KeyState later = createWriterWrite("truck", 9, "b", 50);

    assertThat(getValues(earlier.merge(later))).containsExactly("b");
    assertThat(getValues(later.merge(earlier))).containsExactly("b");
  }

  @Test
  void sameSequenceWithOtherBytesKeepsBothValues() {
    KeyState merged =
        createWriterWrite("truck", 5, "a", 100).merge(createWriterWrite("truck", 5, "b", 100));

    assertThat(getValues(merged)).containsExactlyInAnyOrder("a", "b");
  }

  @Test
  void retryWithLaterTimestampChangesNothing() {
    KeyState original = createWriterWrite("truck", 5, "a", 100);

    assertThat(original.merge(createWriterWrite("truck", 5, "a", 900))).isSameAs(original);
  }

  @Test
  void contextCoversOnlyTheDigestsThatItSaw() {
    KeyState seen = createWriterWrite("truck", 5, "seen", 100);
    KeyState unseen = createWriterWrite("truck", 5, "unseen", 100);

    KeyState merged = seen.merge(unseen).merge(createContextWrite(seen, "resolved", 200));

    assertThat(getValues(merged)).containsExactlyInAnyOrder("unseen", "resolved");
  }

  @Test
  void contextDoesNotCoverAnUnseenEarlierDotOfTheSameActor() {
    KeyState unseen = createContextWrite(KeyState.EMPTY, "unseen", 100);
    KeyState seen = createContextWrite(KeyState.EMPTY, "seen", 101);

    KeyState merged = unseen.merge(seen).merge(createContextWrite(seen, "resolved", 200));

    assertThat(getValues(merged)).containsExactlyInAnyOrder("unseen", "resolved");
  }

  @Test
  void readModifyWriteChainKeepsConstantMetadata() {
    KeyState state = KeyState.EMPTY;
    for (int i = 0; i < 5_000; i++) {
      state = state.merge(createContextWrite(state, "v" + i, 100L + i));
    }

    assertThat(getValues(state)).containsExactly("v4999");
    assertThat(KeyStateCodec.METADATA.toBytes(state)).hasSizeLessThan(48);
  }

  @Test
  void chainThroughEverNewActorsIsBoundedByTheWatermark() {
    var random = new Random(2);
    KeyState state = KeyState.EMPTY;
    for (long timestampMs = 100; timestampMs < 1_100; timestampMs++) {
      Dot dot = new DotGenerator(random).generateDot(KEY);
      state =
          state
              .merge(createWrite(dot, state, "v", timestampMs))
              .collect(timestampMs - 10 + COLLECTION_DELAY_MS);
    }

    assertThat(getValues(state)).containsExactly("v");
    assertThat(state.vector().getActorCount()).isEqualTo(12);
  }

  @Test
  void replacedActorIsKeptUntilTheWatermarkPassesTheReplacingWrite() {
    KeyState replaced = createWriterWrite("truck", 1, "old", 100);
    KeyState state = replaced.merge(createContextWrite(replaced, "new", 5_000));

    assertThat(getValues(state.collect(5_000 + COLLECTION_DELAY_MS).merge(replaced)))
        .containsExactly("new");
    assertThat(state.collect(5_001 + COLLECTION_DELAY_MS).vector().getActorCount()).isEqualTo(1);
  }

  @Test
  void lowerSequenceDoesNotRenewVectorEntryInEitherOrder() {
    KeyState higher = createWriterWrite("truck", 9, "higher", 100);
    KeyState replacement = createContextWrite(higher, "replacement", 100);
    KeyState lower = createWriterWrite("truck", 5, "lower", 60_000);

    for (KeyState merged : List.of(lower.merge(replacement), replacement.merge(lower))) {
      assertThat(merged.collect(101 + COLLECTION_DELAY_MS).vector().getActorCount()).isEqualTo(1);
    }
  }

  @Test
  void deleteIsKeptUntilTheWatermarkPassesValueThatClockSkewStampedLater() {
    long valueMs = 100 + 2 * Version.MAX_CLOCK_SKEW_MS;
    KeyState value = createWriterWrite("truck", 1, "deleted", valueMs);
    Dot deleteDot = createWriterWrite("truck", 2, "", 100).versions().get(0).dot();
    KeyState tombstone = KeyState.ofWrite(Version.ofTombstone(deleteDot, 100), VersionVector.EMPTY);

    assertThat(tombstone.collect(valueMs).merge(value).countLiveVersions(valueMs)).isZero();
  }

  @Test
  void collectionDropsOnlyDeadVersions() {
    Dot dot = generator.generateDot(KEY);
    KeyState expiring =
        KeyState.ofWrite(Version.ofValue(dot, 100, 900, new byte[1]), VersionVector.EMPTY);
    KeyState tombstone = KeyState.ofWrite(Version.ofTombstone(dot, 100), VersionVector.EMPTY);
    KeyState permanent = createWriterWrite("truck", 1, "a", 100);

    assertThat(expiring.collect(900 + COLLECTION_DELAY_MS)).isSameAs(expiring);
    assertThat(expiring.collect(901 + COLLECTION_DELAY_MS).isEmpty()).isTrue();
    assertThat(tombstone.collect(100 + COLLECTION_DELAY_MS)).isSameAs(tombstone);
    assertThat(tombstone.collect(101 + COLLECTION_DELAY_MS).isEmpty()).isTrue();
    assertThat(permanent.collect(Long.MAX_VALUE)).isSameAs(permanent);
  }

  private static KeyState createWriterWrite(
      String writer, long sequence, String value, long timestampMs) {
    Dot dot =
        DotGenerator.createWriterDot(
            writer.getBytes(UTF_8), sequence, value.getBytes(UTF_8), VersionVector.EMPTY);
    return createWrite(dot, KeyState.EMPTY, value, timestampMs);
  }

  private KeyState createContextWrite(KeyState seen, String value, long timestampMs) {
    return createWrite(generator.generateDot(KEY), seen, value, timestampMs);
  }

  private static KeyState createWrite(Dot dot, KeyState seen, String value, long timestampMs) {
    return KeyState.ofWrite(
        Version.ofValue(dot, timestampMs, Version.NEVER_EXPIRES, value.getBytes(UTF_8)),
        ContextToken.decode(1, KEY, ContextToken.encode(1, KEY, seen), timestampMs));
  }

  private static List<String> getValues(KeyState state) {
    List<String> values = new ArrayList<>();
    state.versions().forEach(version -> values.add(new String(version.value(), UTF_8)));
    return values;
  }
}
