package dev.weir.core.version;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.weir.core.Fuzzer;
import dev.weir.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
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

    assertThatIllegalArgumentException().isThrownBy(() -> ContextToken.decode(1, KEY, damaged, 9));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ContextToken.decode(1, KEY, truncated, 9));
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
          long checksum = ContextToken.computeChecksum(1, KEY, body, body.length);
          byte[] bytes =
              ByteBuffer.allocate(body.length + Long.BYTES).put(body).putLong(checksum).array();
          VersionVector context;
          try {
            context =
                ContextToken.decode(
                    1, KEY, Base64.getUrlEncoder().withoutPadding().encode(bytes), 9);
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
      assertThat(ContextToken.decode(1, KEY, ContextToken.encode(1, KEY, context), 9))
          .isEqualTo(context);
      states[index] = state;
    }
  }

  @Test
  void tokenWithOversizedActorIsRefused() {
    var dot = new Dot(new Actor(true, new byte[Limits.MAX_WRITER_BYTES + 1]), 1, 0);
    byte[] token =
        ContextToken.encode(1, KEY, VersionVector.of(WriterCoverage.of(new Marker(dot, 1, 1))));

    assertThatIllegalArgumentException().isThrownBy(() -> ContextToken.decode(1, KEY, token, 9));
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

  @Test
  void tokenIsValidOnlyForItsKeyAndCluster() {
    KeyState state = createState(new Random(4));
    byte[] token = ContextToken.encode(1, KEY, state.vector());

    assertThat(ContextToken.decode(1, KEY, token, 9)).isEqualTo(state.vector());
    assertThatIllegalArgumentException().isThrownBy(() -> ContextToken.decode(2, KEY, token, 9));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ContextToken.decode(1, Key.of("vehicle-18"), token, 9));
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
