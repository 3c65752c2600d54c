package dev.weir.core.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.weir.core.cluster.metadata.RaftJson.ViewUpdate;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ViewStateMachineTest {
  @Test
  void failedEntryIsReportedAndFailsLaterEntriesAndSnapshots() {
    List<Throwable> failures = new ArrayList<>();
    var stateMachine = new ViewStateMachine((view, update) -> {}, failures::add);
    Object emptyEntry = stateMachine.getNewTermOperation();
    assertThat(stateMachine.runOperation(1, emptyEntry)).isEqualTo(true);

    Throwable failure =
        catchThrowable(() -> stateMachine.runOperation(2, new ViewUpdate(new byte[] {-1})));

    assertThat(failures).containsExactly(failure);
    assertThatThrownBy(() -> stateMachine.runOperation(3, emptyEntry)).hasCause(failure);
    assertThatThrownBy(() -> stateMachine.takeSnapshot(3, chunk -> {})).hasCause(failure);
  }
}
