package dev.weir.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Dot;
import dev.weir.core.version.DotGenerator;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.core.version.ReadContext;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.protocol.Limits;
import java.io.IOException;
import java.util.EnumSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends random valid commands to one key while the watermark stands still. The work of a command
 * follows the size of the key's state, so that size must stay bounded.
 */
class CommandFuzzTest extends StoreTestBase {
  private static final int MAX_COMMAND_COUNT = 20_000;
  private static final int REFUSAL_COUNT = 100;
  private static final int MAX_BYTES_PER_ENTRY = 64;
  private static final Actor TRACKER = Writes.createDot("tracker", 0).actor();

  private Random random;
  private DotGenerator generator;
  private long nowMs = Writes.START_MS;

  @ParameterizedTest
  @MethodSource("dev.weir.storage.StoreModelTest#listSeeds")
  void stateStaysBoundedAndKeyRecoversWhenTheWatermarkAdvances(long seed) throws IOException {
    random = new Random(seed);
    generator = new DotGenerator(random);
    fixture.restart();
    Set<ApplyResult.Status> statuses = EnumSet.noneOf(ApplyResult.Status.class);
    KeyState state = KeyState.EMPTY;
    for (int i = 0, refusalCount = 0; i < MAX_COMMAND_COUNT && refusalCount < REFUSAL_COUNT; i++) {
      nowMs += random.nextInt(200);
      KeyState write = createCommand(state);
      if (write.versions().isEmpty()) {
        continue; // A coordinator refuses a write that its own context covers.
      }
      ApplyResult.Status status = fixture.apply(KEY, write).status();
      statuses.add(status);
      refusalCount += status == ApplyResult.Status.TOO_MUCH_METADATA ? 1 : 0;
      // Every context of such a key is current, also the empty one.
      boolean hasOnlyExpiredValues =
          state.versions().stream().allMatch(version -> version.expiresAtMs() <= nowMs);
      int oldEntryCount = state.countMetadataEntries();
      long replacedMarkerCount =
          state.vector().countWriterEntries()
              - state.versions().stream().filter(it -> it.dot().actor().isWriter()).count();
      // The limit counts at most 256 markers of replaced writes.
      int maxEntryCount =
          Limits.MAX_METADATA_ENTRY_COUNT + (int) Math.max(0, replacedMarkerCount - 256);
      state = fixture.read(0, KEY);

      // A context or a rising sequence may add its own version and marker beyond the limit.
      boolean isReplacing =
          write.vector().countEntries() > 1
              || write.versions().get(0).dot().actor().equals(TRACKER)
              || hasOnlyExpiredValues;
      assertThat(state.countMetadataEntries())
          .isLessThanOrEqualTo(Math.max(maxEntryCount, oldEntryCount + (isReplacing ? 2 : 0)));
      assertThat(KeyStateCodec.METADATA.toBytes(state).length)
          .isLessThan(Limits.MAX_METADATA_ENTRY_COUNT * MAX_BYTES_PER_ENTRY);
    }
    assertThat(statuses)
        .contains(ApplyResult.Status.TOO_MUCH_METADATA)
        .doesNotContain(ApplyResult.Status.FAILED);

    nowMs += Writes.RETENTION_MS;
    fixture.setWatermarkMs(nowMs);
    KeyState resolution =
        Writes.createDelete(
            Writes.createDot("last", 1),
            nowMs,
            ReadContext.createContext(state, nowMs, ReadTime.ofWallTime(nowMs)));
    emptyCaches();
    assertThat(fixture.apply(KEY, resolution)).isEqualTo(ApplyResult.DURABLE);
    assertThat(fixture.read(0, KEY).countLiveVersions(nowMs)).isZero();
    fixture.restartAfterPowerLoss();
    assertThat(fixture.read(0, KEY).countLiveVersions(nowMs)).isZero();
    fixture.verifySummary(0);
  }

  private KeyState createCommand(KeyState seen) {
    VersionVector context =
        random.nextInt(50) == 0
            ? ReadContext.createContext(seen, 0, ReadTime.ofWallTime(nowMs))
            : VersionVector.EMPTY;
    long ttlMs = random.nextInt(8) == 0 ? Version.NEVER_EXPIRES : random.nextInt(4) * 1000L;
    if (random.nextInt(4) == 0) {
      generator = new DotGenerator(random);
    }
    Dot dot =
        switch (random.nextInt(4)) {
          case 0 -> generator.generateDot(KEY, ttlMs, nowMs).dot();
          case 1 -> Writes.createDot("writer-" + random.nextInt(), 1);
          case 2 -> Writes.createDot("tracker", nowMs - random.nextInt(500));
          default -> new Dot(Writes.createDot("stuck", 1).actor(), 1, random.nextLong());
        };
    long expiresAtMs = ttlMs == Version.NEVER_EXPIRES ? ttlMs : nowMs + ttlMs;
    return ttlMs == 0
        ? Writes.createDelete(dot, nowMs, context)
        : KeyState.ofWrite(
            Version.ofValue(dot, nowMs, expiresAtMs, Writes.createValue(dot, 10)), context);
  }
}
