package dev.weir.storage.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.store.ApplyResult;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.storage.StoreFixture;
import dev.weir.storage.StoreTestBase;
import dev.weir.storage.Writes;
import dev.weir.storage.index.RowEditor;
import java.io.IOException;
import java.util.Map;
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

  @Test
  void undecodableRowFailsOnlyTheRequestsThatReadIt() throws IOException {
    fixture.writeKeys(0, 2, StoreTestBase::createFirstPut);
    emptyCaches();
    RowEditor.replaceStateRow(fixture.store.resources.database, KEY, new byte[] {-1});
    fixture.loop.toleratesRequestFailures = true;
    Key otherKey = StoreFixture.getKey(1);
    KeyState write = Writes.createPut("other", 1);

    assertThatThrownBy(() -> fixture.scanPartition(0)).hasMessageContaining("internal error");
    assertThat(fixture.loop.get(fixture.store::findRecentKeyError)).contains("a read");
    assertThat(fixture.read(0, KEY)).isNull();
    var results = fixture.startApplyAtOnce(Map.of(KEY, write, otherKey, write));
    assertThat(fixture.loop.await(results.get(KEY))).isEqualTo(ApplyResult.FAILED);
    assertThat(fixture.loop.await(results.get(otherKey))).isEqualTo(ApplyResult.DURABLE);
    fixture.restartAfterPowerLoss();
    assertThat(fixture.read(0, otherKey)).isEqualTo(createFirstPut(1).merge(write));
  }
}
