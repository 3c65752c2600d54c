package dev.weir.storage.write;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.Origin;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.VersionVector;
import dev.weir.protocol.Limits;
import dev.weir.storage.StoreTestBase;
import dev.weir.storage.Writes;
import dev.weir.storage.index.PartitionKey;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class MetadataBudgetTest extends StoreTestBase {
  private static final int WRITER_COUNT = Limits.MAX_METADATA_ENTRY_COUNT / 2;

  private long nowNanos;

  @ParameterizedTest
  @ValueSource(longs = {100_000, 1_000_000, 4_000_000})
  void floodLeavesAThirdOfTheTimeAndAdmitsSmallerKeys(long writeNanos) {
    var budget = new MetadataBudget(() -> nowNanos);
    var key = new PartitionKey(0, KEY);
    long idleNanos = 0;
    while (nowNanos < 60_000_000_000L) {
      while (!budget.isStillRefused(key) && budget.tryStartWrite(key, 896)) {
        nowNanos += writeNanos;
        budget.finishWrite(896);
      }
      assertThat(budget.isStillRefused(key)).isTrue();
      assertThat(budget.tryStartWrite(new PartitionKey(1, KEY), 130)).isTrue();
      nowNanos += 2_000_000;
      idleNanos += 2_000_000;
    }
    assertThat(idleNanos).isGreaterThan(nowNanos / 3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesTheExcessOfABurstAndReplaysOnlyUnknownOutcomes(boolean isCold) throws IOException {
    fixture.settings.put("storage.state_cache_mib", "64");
    fixture.restart();
    assertThat(awaitResults(startBurst(WRITER_COUNT, index -> createDelete(index, 0))))
        .containsOnly(ApplyResult.DURABLE);
    if (isCold) {
      emptyCaches();
    }

    List<ApplyResult> results = awaitResults(startBurst(1_000, index -> createDelete(0, index)));

    assertThat(results)
        .contains(isCold ? ApplyResult.FAILED : ApplyResult.METADATA_BUDGET_EXCEEDED);
    fixture.writeKeys(1, 2, StoreTestBase::createFirstPut);
    fixture.restartAfterPowerLoss();
    long minSequence = Math.max(0, results.lastIndexOf(ApplyResult.DURABLE));
    assertThat(fixture.read(0, KEY).versions().get(0).dot().sequence())
        .isBetween(minSequence, Math.max(minSequence, results.lastIndexOf(ApplyResult.FAILED)));
  }

  @Test
  void stalledLookupLetsNoKeyGrowWithoutBound() throws IOException {
    fixture.apply(KEY, createFirstPut(0));
    emptyCaches();
    var release = blockThreads(fixture.store.resources.lookupThread);

    var results = startBurst(WRITER_COUNT + 10, index -> createDelete(index, 0));
    waitUntilUnmergedWritesAreDurable(results.size());
    release.complete(null);
    assertThat(awaitResults(results)).startsWith(ApplyResult.DURABLE);

    assertThat(fixture.read(0, KEY).countMetadataEntries())
        .isBetween(WRITER_COUNT, Limits.MAX_METADATA_ENTRY_COUNT);
  }

  @Test
  @ExpectedToFail("CL-17: a flood on a key with 128 metadata entries is not metered")
  void chargesWritesToAKeyWith128Entries() throws IOException {
    awaitResults(startBurst(128 / 2, index -> createDelete(index, 0)));

    assertThat(MetadataBudget.countChargedEntries(fixture.read(0, KEY), createDelete(0, 1)))
        .isPositive();
  }

  /** Applies the writes in one task of the event loop. */
  private List<CompletableFuture<ApplyResult>> startBurst(
      int writeCount, IntFunction<KeyState> deltaFactory) {
    List<KeyState> deltas = IntStream.range(0, writeCount).mapToObj(deltaFactory).toList();
    var results = deltas.stream().map(delta -> new CompletableFuture<ApplyResult>()).toList();
    fixture.loop.execute(
        () -> {
          for (int i = 0; i < writeCount; i++) {
            fixture.store.apply(0, KEY, deltas.get(i), Origin.CLIENT, results.get(i)::complete);
          }
        });
    return results;
  }

  private List<ApplyResult> awaitResults(List<CompletableFuture<ApplyResult>> results) {
    return results.stream().map(fixture.loop::await).toList();
  }

  private static KeyState createDelete(int writerIndex, long sequence) {
    return Writes.createDelete(
        Writes.createDot("w" + writerIndex, sequence), Writes.START_MS, VersionVector.EMPTY);
  }
}
