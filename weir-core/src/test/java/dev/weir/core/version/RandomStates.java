package dev.weir.core.version;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** Generates the states that replicas reach when each one misses some writes. */
final class RandomStates {
  private RandomStates() {}

  static List<KeyState> createReplicaStates(Random random, int replicaCount) {
    List<KeyState> states = new ArrayList<>(Collections.nCopies(replicaCount, KeyState.EMPTY));
    List<DotGenerator> generators = List.of(new DotGenerator(random), new DotGenerator(random));
    for (int remaining = random.nextInt(20); remaining > 0; remaining--) {
      VersionVector context =
          random.nextInt(3) == 0
              ? states.get(random.nextInt(replicaCount)).vector()
              : VersionVector.EMPTY;
      byte[] value = random.nextInt(5) == 0 ? null : new byte[] {(byte) random.nextInt(2)};
      byte[] writer = {(byte) random.nextInt(2)};
      Dot dot =
          random.nextBoolean()
              ? generators
                  .get(random.nextInt(2))
                  .generateDot(Key.of("key"), Version.NEVER_EXPIRES, 0)
                  .dot()
              : DotGenerator.createWriterDot(
                  writer,
                  random.nextInt(5) / 4,
                  random.nextInt(4),
                  value,
                  ContextToken.encode(1, Key.of("key"), context));
      long timestampMs = 1L + random.nextInt(3);
      long expiresAtMs = random.nextBoolean() ? Version.NEVER_EXPIRES : 10L + random.nextInt(2);
      Version version =
          value == null
              ? Version.ofTombstone(dot, timestampMs)
              : Version.ofValue(dot, timestampMs, expiresAtMs, value);
      // Some bounds lie below other writes' horizons, but none below that of its own retry.
      long horizonMs = Math.floorMod(dot.getHash(), 4);
      KeyState write =
          KeyState.ofWrite(
              version.withStamp(timestampMs, horizonMs), horizonMs + random.nextInt(3), context);
      if (write.versions().isEmpty()) {
        continue;
      }
      states.replaceAll(state -> random.nextBoolean() ? state.merge(write) : state);
    }
    return states;
  }

  /** Returns a writer's state with the cover bounds of a restore by release 0.4.1. */
  static KeyState createRestoredState(Random random) {
    KeyState state = KeyState.EMPTY;
    long timeMs = 0;
    for (int sequence = random.nextInt(3); sequence < 6; sequence += 1 + random.nextInt(6)) {
      timeMs += 10_000L * (1 + random.nextInt(3));
      var dot = new Dot(new Actor(true, new byte[1]), sequence, random.nextInt(2));
      long expiresAtMs =
          random.nextInt(3) == 0 ? Version.NEVER_EXPIRES : timeMs + 10_000L * random.nextInt(4);
      Version version = Version.ofValue(dot, timeMs, expiresAtMs, new byte[1]);
      state = state.merge(KeyState.ofWrite(version, expiresAtMs, VersionVector.EMPTY));
    }
    long coverBoundMs = timeMs;
    List<WriterEntry> entries =
        ((WriterCoverage) state.vector().getCoverages().get(0))
            .getEntries().stream()
                .map(
                    it ->
                        new WriterEntry(
                            it.dot(),
                            it.timestampMs(),
                            it.boundMs(),
                            it.localBoundMs(),
                            it.expiresAtMs(),
                            Math.min(it.boundMs(), coverBoundMs)))
                .toList();
    var vector = VersionVector.of(WriterCoverage.of(entries));
    return new KeyState(vector, state.versions())
        .retainVersions(it -> vector.hasEntry(it) && random.nextInt(4) > 0);
  }

  /** Returns a write that may repeat a dot with other times, and whose context no read gave. */
  static KeyState createArbitraryWrite(Random random) {
    VersionVector context = VersionVector.EMPTY;
    if (random.nextInt(4) == 0) {
      context =
          new VersionVector(
              List.of(Coverage.of(createArbitraryVersion(random), random.nextInt(12))),
              random.nextBoolean()
                  ? PrunedVersionBounds.NONE
                  : new PrunedVersionBounds(
                      random.nextInt(6), random.nextInt(6), random.nextInt(12)));
    }
    Version version = createArbitraryVersion(random);
    return KeyState.ofWrite(version, (version.timestampMs() + random.nextInt(3)) | 3, context);
  }

  private static Version createArbitraryVersion(Random random) {
    var actor = new Actor(random.nextInt(4) > 0, new byte[] {(byte) random.nextInt(2)});
    var dot = new Dot(actor, random.nextInt(3), actor.isWriter() ? random.nextInt(2) : 0);
    long timestampMs = 2L + random.nextInt(6);
    return Version.ofValue(dot, timestampMs, timestampMs + random.nextInt(3), new byte[1])
        .withStamp(timestampMs, timestampMs - random.nextInt(3));
  }
}
