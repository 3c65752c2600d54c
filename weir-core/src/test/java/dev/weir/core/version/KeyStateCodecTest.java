package dev.weir.core.version;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.weir.core.Fuzzer;
import dev.weir.core.codec.Wire;
import dev.weir.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class KeyStateCodecTest {
  private static final Key KEY = Key.of("vehicle-17");

  @Property(seed = "1", tries = 300)
  void everyFormRoundTrips(@ForAll long seed) {
    KeyState state = createState(new Random(seed));
    KeyState located = createLocatedState(state, seed);

    assertThat(roundTrip(KeyStateCodec.METADATA, state)).isEqualTo(state);
    assertThat(roundTrip(KeyStateCodec.WITH_VALUES, state).versions())
        .usingRecursiveComparison()
        .isEqualTo(state.versions());
    assertThat(roundTrip(KeyStateCodec.WITH_LOCATIONS, located).versions())
        .usingRecursiveComparison()
        .isEqualTo(located.versions());
  }

  @Test
  void markerKeepsItsExpiryTimeAtNoCostInBytesAndWithTheSameHash() {
    var dot = new Dot(new Actor(true, new byte[] {'w'}), 7, 1);
    Version version = Version.ofValue(dot, 1_000, 5_000, new byte[3]).withStamp(900, 800);
    KeyState undated = KeyState.ofWrite(version, 9_000, VersionVector.EMPTY);
    KeyState dated = KeyState.ofDatedWrite(version, 9_000, VersionVector.EMPTY);
    KeyState deleted = dated.retainVersions(it -> false);

    assertThat(roundTrip(KeyStateCodec.WITH_VALUES, dated)).isEqualTo(dated).isNotEqualTo(undated);
    assertThat(roundTrip(KeyStateCodec.WITH_VALUES, deleted)).isEqualTo(deleted);
    assertThat(KeyStateCodec.WITH_VALUES.toBytes(dated))
        .hasSizeLessThan(KeyStateCodec.WITH_VALUES.toBytes(undated).length);
    assertThat(dated.vector().getHash()).isEqualTo(undated.vector().getHash());
  }

  @Property(seed = "2", tries = 5_000)
  void damagedEncodingIsRefusedOrDecodesToAValidState(@ForAll long seed) {
    var random = new Random(seed);
    byte[] bytes = KeyStateCodec.WITH_VALUES.toBytes(createState(random));
    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    KeyState decoded;
    try {
      decoded = KeyStateCodec.WITH_VALUES.fromBytes(bytes);
    } catch (IllegalArgumentException | IndexOutOfBoundsException expected) {
      return;
    }

    assertThat(decoded.versions()).allMatch(version -> decoded.vector().covers(version));
    assertThat(roundTrip(KeyStateCodec.WITH_VALUES, decoded)).isEqualTo(decoded);
  }

  @Property(seed = "3", tries = 1_000)
  void damagedOrTruncatedTokenIsRefused(@ForAll long seed) {
    var random = new Random(seed);
    byte[] token = ContextToken.encode(1, KEY, createState(random).vector());
    byte[] damaged = token.clone();
    damaged[random.nextInt(damaged.length)] ^= (byte) (1 + random.nextInt(255));
    byte[] truncated = Arrays.copyOf(token, random.nextInt(token.length));

    assertThatIllegalArgumentException().isThrownBy(() -> decodeToken(1, KEY, damaged));
    assertThatIllegalArgumentException().isThrownBy(() -> decodeToken(1, KEY, truncated));
  }

  @Test
  void storedStateWithNegativeHorizonStaysUsable() {
    Version tombstone =
        Version.ofTombstone(new Dot(new Actor(false, new byte[1]), 0, 0), 5).withStamp(5, -1);
    var stored = new KeyState(VersionVector.of(Coverage.of(tombstone, 5)), List.of(tombstone));
    Version value =
        Version.ofValue(
            new Dot(new Actor(true, new byte[1]), 1, 0), 6, Version.NEVER_EXPIRES, new byte[1]);

    KeyState decoded = KeyStateCodec.METADATA.fromBytes(KeyStateCodec.METADATA.toBytes(stored));

    assertThat(decoded).isEqualTo(stored);
    assertThat(decoded.merge(KeyState.ofWrite(value, VersionVector.EMPTY)).collect(6).versions())
        .containsExactly(value);
  }

  /** A client can compute the checksum, so the parser behind it must withstand any bytes. */
  @Test
  void fuzzedTokenWithValidChecksumIsRefusedOrDecoded() {
    List<byte[]> bodies =
        IntStream.range(0, 20)
            .mapToObj(seed -> ContextToken.encode(1, KEY, createState(new Random(seed)).vector()))
            .map(Base64.getUrlDecoder()::decode)
            .map(bytes -> Arrays.copyOf(bytes, bytes.length - Long.BYTES))
            .toList();
    var decodedCount = new AtomicInteger();
    Fuzzer.fuzzParser(
        bodies,
        10_000,
        body -> {
          VersionVector context;
          try {
            context = decodeToken(1, KEY, createToken(body));
          } catch (IllegalArgumentException expected) {
            return;
          }
          decodedCount.incrementAndGet();
          // A coordinator sends the context to replicas, which must be able to decode it.
          ByteBuf encoded = Unpooled.buffer();
          KeyStateCodec.encodeVector(context, encoded);
          assertThat(KeyStateCodec.decodeVector(encoded)).isEqualTo(context);
        });
    assertThat(decodedCount).hasPositiveValue();
  }

  /** A store that cannot encode a merged state can neither write a checkpoint nor restart. */
  @Property(seed = "4", tries = 3_000)
  void mergesOfRetriesAndArbitraryContextsRoundTrip(@ForAll long seed) {
    var random = new Random(seed);
    KeyState[] states = {KeyState.EMPTY, KeyState.EMPTY, KeyState.EMPTY};
    for (int step = 0; step < 30; step++) {
      int index = random.nextInt(states.length);
      KeyState other =
          random.nextInt(3) == 0
              ? states[random.nextInt(states.length)]
              : RandomStates.createArbitraryWrite(random);
      KeyState state = states[index].merge(other);
      VersionVector context =
          ReadContext.createContext(
              state, random.nextInt(12), ReadTime.ofWallTime(random.nextInt(12)));

      assertThat(roundTrip(KeyStateCodec.WITH_VALUES, state)).isEqualTo(state);
      assertThat(decodeToken(1, KEY, ContextToken.encode(1, KEY, context))).isEqualTo(context);
      states[index] = state;
    }
  }

  @Test
  void tokenWithOversizedActorIsRefused() {
    var dot = new Dot(new Actor(true, new byte[Limits.MAX_WRITER_BYTES + 1]), 1, 0);
    byte[] token =
        ContextToken.encode(
            1, KEY, VersionVector.of(WriterCoverage.of(new WriterEntry(dot, 1, 1))));

    assertThatIllegalArgumentException().isThrownBy(() -> decodeToken(1, KEY, token));
  }

  /** This form is the body of a delta record in the log. */
  @Test
  void fuzzedStateWithLocationsIsRefusedOrRoundTrips() {
    KeyStateCodec codec = KeyStateCodec.WITH_LOCATIONS;
    List<byte[]> encodings =
        IntStream.range(0, 20)
            .mapToObj(seed -> createLocatedState(createState(new Random(seed)), seed))
            .map(codec::toBytes)
            .toList();
    Fuzzer.fuzzParser(
        encodings,
        10_000,
        bytes -> {
          KeyState decoded;
          try {
            decoded = codec.fromBytes(bytes);
          } catch (IllegalArgumentException | IndexOutOfBoundsException expected) {
            return;
          }
          assertThat(roundTrip(codec, decoded)).isEqualTo(decoded);
        });
  }

  /** All replicas hold the same state, so one that throws would stop them all. */
  @Test
  void everyDecodableStateCanBeMergedCollectedAndStored() {
    KeyStateCodec codec = KeyStateCodec.METADATA;
    var random = new Random(5);
    List<KeyState> states = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      states.add(
          Stream.generate(() -> RandomStates.createArbitraryWrite(random))
              .limit(1 + i % 5)
              .reduce(KeyState.EMPTY, KeyState::merge));
    }
    Fuzzer.fuzzParser(
        states.stream().map(codec::toBytes).toList(),
        Integer.getInteger("weir.model_seed_count", 50_000),
        bytes -> {
          KeyState decoded;
          try {
            decoded = codec.fromBytes(bytes);
          } catch (IllegalArgumentException | IndexOutOfBoundsException expected) {
            return;
          }
          KeyState merged = decoded.merge(states.get(random.nextInt(states.size())));
          for (KeyState state : List.of(decoded, merged, merged.collect(random.nextInt(12)))) {
            ReadContext.createContext(state, random.nextInt(12), ReadTime.ofWallTime(5));
            assertThat(roundTrip(codec, state)).isEqualTo(state);
          }
        });
  }

  @Test
  void format1ContextWhoseBoundOverflowsIsRefused() {
    ByteBuf body = Unpooled.buffer().writeBytes(new byte[] {1, 1, 1, 1, 'w'});
    Wire.writeVarLong(body, Long.MAX_VALUE);
    body.writeByte(6).writeByte(1).writeLong(0);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeToken(1, KEY, createToken(ByteBufUtil.getBytes(body))))
        .withMessageContaining("update time");
  }

  @Test
  void stateThatWasStoredWithAnOverflowedBoundKeepsItsValue() {
    var writer = new Actor(true, new byte[1]);
    Version value =
        Version.ofValue(new Dot(writer, 5, 1), 1L << 40, Version.NEVER_EXPIRES, new byte[1]);
    List<WriterEntry> markers =
        List.of(
            new WriterEntry(new Dot(writer, 5, 0), 1, 5),
            new WriterEntry(value.dot(), value.timestampMs(), Bounds.PERMANENT),
            new WriterEntry(new Dot(writer, 6, 0), Long.MAX_VALUE, Long.MIN_VALUE + 599_999));
    var stored = new KeyState(VersionVector.of(WriterCoverage.of(markers)), List.of(value));

    assertThat(roundTrip(KeyStateCodec.WITH_VALUES, stored).versions()).containsExactly(value);
  }

  @Test
  void contextThatCanCoverFutureWritesIsTrustedOnlyWithAnAcceptedSignature() {
    var ranges = new RangeCoverage(new Actor(false, new byte[1]), new long[] {0, 9}, 1, 1);
    for (VersionVector context :
        List.of(
            VersionVector.of(ranges),
            new VersionVector(List.of(), new PrunedVersionBounds(0, 5, 5)))) {
      byte[] signed = ContextToken.encodeSigned(1, KEY, context, createSigner(7));
      byte[] unsigned = ContextToken.encode(1, KEY, context);

      assertThat(ContextToken.decode(1, KEY, signed, 9, createSigner(8, 7)))
          .isEqualTo(new ContextToken.Decoded(context, true));
      assertThat(ContextToken.decode(1, KEY, signed, 9, createSigner(8)).isTrusted()).isFalse();
      assertThat(ContextToken.decode(1, KEY, unsigned, 9, createSigner(7)).isTrusted()).isFalse();
    }
  }

  @Test
  void tokenIsValidOnlyForItsKeyAndCluster() {
    KeyState state = createState(new Random(4));
    byte[] token = ContextToken.encode(1, KEY, state.vector());

    assertThat(decodeToken(1, KEY, token)).isEqualTo(state.vector());
    assertThatIllegalArgumentException().isThrownBy(() -> decodeToken(2, KEY, token));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeToken(1, Key.of("vehicle-18"), token));
  }

  private static VersionVector decodeToken(long clusterId, Key key, byte[] token) {
    return ContextToken.decode(clusterId, key, token, 9, createSigner(1)).context();
  }

  private static ContextSigner createSigner(long... secrets) {
    return message ->
        LongStream.of(secrets)
            .map(secret -> Key.HASHER.hashLongLongToLong(secret, new Key(message).getHash()))
            .mapToObj(mac -> ByteBuffer.allocate(Long.BYTES).putLong(mac).array())
            .toList();
  }

  private static byte[] createToken(byte[] body) {
    long checksum = ContextToken.computeChecksum(1, KEY, body, body.length);
    return Base64.getUrlEncoder()
        .withoutPadding()
        .encode(ByteBuffer.allocate(body.length + Long.BYTES).put(body).putLong(checksum).array());
  }

  private static KeyState createState(Random random) {
    return RandomStates.createReplicaStates(random, 2).get(0);
  }

  private static KeyState roundTrip(KeyStateCodec codec, KeyState state) {
    return codec.fromBytes(codec.toBytes(state));
  }

  private static KeyState createLocatedState(KeyState state, long location) {
    return state.mapVersions(
        version -> version.kind() == Version.Kind.VALUE ? version.withLocation(location) : version);
  }
}
