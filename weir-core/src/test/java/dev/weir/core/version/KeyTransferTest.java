package dev.weir.core.version;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeyTransferTest {
  private static final Key KEY = Key.of("key");

  /** Moves at most one byte of values, through the codecs. */
  private static KeyState transferPart(KeyTransfer transfer, KeyState source, KeyState receiver) {
    PartRequest request =
        PartRequest.CODEC.fromBytes(
            PartRequest.CODEC.toBytes(transfer.createRequest(receiver.toMetadata())));
    KeyState part =
        StateParts.attachValues(source.toMetadata(), request.selectValues(source, 1)::findVersion);
    KeyStateCodec codec = KeyStateCodec.WITH_LOADED_VALUES;
    KeyState delta = transfer.acceptPart(codec.fromBytes(codec.toBytes(part)));
    assertThat(delta.getValueBytes()).isLessThanOrEqualTo(1);
    return KeyStateCodec.WITH_VALUES.fromBytes(KeyStateCodec.WITH_VALUES.toBytes(delta));
  }

  private static KeyState createWrite(
      int writerIndex, long sequence, int valueBytes, VersionVector context) {
    var dot = new Dot(new Actor(true, new byte[] {(byte) writerIndex}), sequence, 0);
    return KeyState.ofWrite(
        Version.ofValue(dot, 1, Version.NEVER_EXPIRES, new byte[valueBytes]), context);
  }

  @Test
  void endsAlthoughEveryValueIsReplacedBetweenTwoParts() {
    var transfer = new KeyTransfer(KEY);
    KeyState source = createWrite(9, 1, 0, VersionVector.EMPTY);
    KeyState receiver = KeyState.EMPTY;
    for (int sequence = 1; sequence <= 5; sequence++) {
      for (int writerIndex = 0; writerIndex < 5; writerIndex++) {
        source = source.merge(createWrite(writerIndex, sequence, 1, VersionVector.EMPTY));
      }
      receiver = receiver.merge(transferPart(transfer, source, receiver));
    }
    assertThat(transfer.isComplete()).isTrue();
    assertThat(receiver.versions()).hasSize(6);
  }

  @Test
  void fetchesSuccessorOfValueThatAContextReplacesDuringTheTransfer() {
    var transfer = new KeyTransfer(KEY);
    KeyState replaced = createWrite(2, 1, 1, VersionVector.EMPTY);
    KeyState source =
        createWrite(1, 1, 1, VersionVector.EMPTY)
            .merge(replaced)
            .merge(createWrite(3, 1, 1, VersionVector.EMPTY));
    KeyState receiver = transferPart(transfer, source, KeyState.EMPTY);
    source = source.merge(createWrite(0, 1, 1, replaced.vector()));
    while (!transfer.isComplete()) {
      receiver = receiver.merge(transferPart(transfer, source, receiver));
    }
    assertThat(receiver).isEqualTo(source);
  }

  @Test
  void leavesNothingMissingWithFloorsAndRetries() {
    for (int seed = 0; seed < 20_000; seed++) {
      var random = new Random(seed);
      KeyState source = KeyState.EMPTY;
      KeyState receiver = KeyState.EMPTY;
      for (int i = 0; i < 4; i++) {
        source = source.merge(RandomStates.createArbitraryWrite(random));
        receiver = receiver.merge(RandomStates.createArbitraryWrite(random));
      }
      var transfer = new KeyTransfer(KEY);
      for (int partCount = 0; !transfer.isComplete(); partCount++) {
        assertThat(partCount).as("seed %d", seed).isLessThan(10);
        receiver = receiver.merge(transferPart(transfer, source, receiver));
      }
      assertThat(receiver.merge(source)).as("seed %d", seed).isEqualTo(receiver);
    }
  }

  @Test
  void partsMergeToTheWholeStateAndNoEarlyPartRemovesAValueWithoutItsSuccessor() {
    int splitCount = 0;
    for (int seed = 0; seed < 20_000; seed++) {
      var random = new Random(seed);
      List<KeyState> states = RandomStates.createReplicaStates(random, 2);
      KeyState source = states.get(0);
      KeyState initial = random.nextBoolean() ? states.get(1) : KeyState.EMPTY;
      KeyState receiver = initial;
      var transfer = new KeyTransfer(KEY);
      for (int partCount = 1; ; partCount++) {
        KeyState delta = transferPart(transfer, source, receiver);
        KeyState previous = receiver;
        receiver = receiver.merge(delta);
        if (transfer.isComplete()) {
          splitCount += partCount > 1 ? 1 : 0;
          break;
        }
        for (Version version : previous.versions()) {
          if (receiver.findVersion(version.dot()) == null) {
            assertThat(version.dot().actor()).isEqualTo(delta.versions().get(0).dot().actor());
          }
        }
      }
      assertThat(receiver).as("seed %d", seed).isEqualTo(initial.merge(source));
      assertThat(receiver.isLoaded()).isTrue();
    }
    assertThat(splitCount).isGreaterThan(5_000);
  }
}
