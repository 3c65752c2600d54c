package dev.weir.storage.read;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.Origin;
import dev.weir.core.version.KeyState;
import dev.weir.protocol.Limits;
import dev.weir.storage.StoreTestBase;
import dev.weir.storage.Writes;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LargeStateReadsTest extends StoreTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void burstOfReadsOfALargeStateIsBoundedAndLaterReadsSucceed(boolean isCold) throws IOException {
    fixture.settings.put("storage.state_cache_mib", "64");
    fixture.restart();
    KeyState state =
        IntStream.rangeClosed(0, Limits.MAX_METADATA_ENTRY_COUNT)
            .mapToObj(
                index -> Writes.createPut("writer" + index, 1).retainVersions(it -> index == 0))
            .reduce(KeyState.EMPTY, KeyState::merge);
    fixture.loop.await(fixture.startApply(0, KEY, state, Origin.REPAIR));
    if (isCold) {
      emptyCaches();
    }
    var results = Stream.generate(CompletableFuture<Boolean>::new).limit(500).toList();

    fixture.loop.execute(
        () ->
            results.forEach(
                result -> fixture.store.read(0, KEY, 0, read -> result.complete(read != null))));

    assertThat(results.stream().filter(fixture.loop::await).count())
        .isBetween(
            (long) LargeStateReads.MAX_PENDING_COUNT,
            isCold ? results.size() : (long) LargeStateReads.MAX_PENDING_COUNT);
    assertThat(fixture.read(0, KEY)).isEqualTo(state);
  }
}
