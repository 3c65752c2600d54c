package dev.weir.core.version;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class KeyStateCodecTest {
  private static final Key KEY = Key.of("vehicle-17");

  @Property(seed = "1", tries = 300)
  void everyFormRoundTrips(@ForAll long seed) {
    KeyState state = createState(new Random(seed));
    KeyState located =
        state.mapVersions(
            version -> version.kind() == Version.Kind.VALUE ? version.withLocation(seed) : version);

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

    assertThat(decoded.versions()).allMatch(version -> decoded.vector().covers(version.dot()));
    assertThat(roundTrip(KeyStateCodec.WITH_VALUES, decoded)).isEqualTo(decoded);
  }

  @Property(seed = "3", tries = 1_000)
  void damagedOrTruncatedTokenIsRefused(@ForAll long seed) {
    var random = new Random(seed);
    byte[] token = ContextToken.encode(1, KEY, createState(random));
    byte[] damaged = token.clone();
    damaged[random.nextInt(damaged.length)] ^= (byte) (1 + random.nextInt(255));
    byte[] truncated = Arrays.copyOf(token, random.nextInt(token.length));

    assertThatIllegalArgumentException().isThrownBy(() -> ContextToken.decode(1, KEY, damaged, 9));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> ContextToken.decode(1, KEY, truncated, 9));
  }

  @Test
  void tokenIsValidOnlyForItsKeyAndCluster() {
    KeyState state = createState(new Random(4));
    byte[] token = ContextToken.encode(1, KEY, state);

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
}
