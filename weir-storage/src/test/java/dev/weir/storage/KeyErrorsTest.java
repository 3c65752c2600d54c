package dev.weir.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.version.KeyState;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class KeyErrorsTest extends StoreTestBase {
  @Test
  void deltaThatGivesNoStorableStateFailsOnlyThatWrite() throws IOException {
    fixture.loop.toleratesRequestFailures = true;
    KeyState stored = createFirstPut(0);
    fixture.apply(KEY, stored);
    var withoutMarker = new KeyState(createFirstPut(1).vector(), createFirstPut(2).versions());

    assertThat(fixture.apply(KEY, withoutMarker)).isEqualTo(ApplyResult.FAILED);

    assertThat(fixture.loop.get(fixture.store::findRecentKeyError)).contains("partition 0");
    assertThat(fixture.apply(StoreFixture.getKey(1), stored)).isEqualTo(ApplyResult.DURABLE);
    fixture.restartAfterPowerLoss();
    assertThat(fixture.read(0, KEY)).isEqualTo(stored);
  }
}
