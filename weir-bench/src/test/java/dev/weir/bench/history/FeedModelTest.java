package dev.weir.bench.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.bench.findings.Violations;
import dev.weir.bench.payload.RandomPayload;
import dev.weir.bench.store.DataOperations;
import dev.weir.bench.store.DataOperations.Write;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class FeedModelTest {
  private final History history =
      new History(
          60, new KeySpace("run", new int[] {3, 17}, new RandomPayload(64)), new WriteLog(0));
  private final FeedModel model = new FeedModel(history);
  private boolean isCaughtUp = true;

  private Write acknowledgeReport(KeyKind kind) {
    Write write = history.sendReport(history.log.append(kind, 1, 0), 0);
    history.recordWriteReply(write.sequence(), DataOperations.HINTED, 0);
    return write;
  }

  private boolean deliverWrite(Write write) {
    return model.applyEntry(write.key(), List.of(write.value()));
  }

  private Map<Violations.Type, Long> countViolations(byte[]... sharedValues) {
    return model
        .findViolations(key -> Optional.of(List.of(sharedValues)), key -> isCaughtUp)
        .getCounts();
  }

  @Test
  void reportsAMissedReportAndAFinalOldState() {
    Write report = acknowledgeReport(KeyKind.HISTORY);
    Write older = acknowledgeReport(KeyKind.LATEST);
    Write newer = acknowledgeReport(KeyKind.LATEST);

    assertThat(deliverWrite(newer)).isTrue();
    assertThat(deliverWrite(newer)).isFalse();
    assertThat(countViolations()).isEqualTo(Map.of(Violations.Type.FEED_GAP, 1L));
    deliverWrite(report);
    assertThat(countViolations()).isEmpty();
    deliverWrite(older);
    assertThat(countViolations()).isEqualTo(Map.of(Violations.Type.FEED_GAP, 1L));
  }

  @Test
  void reportsABacklogUntilTheConsumerHasCaughtUp() {
    Write report = acknowledgeReport(KeyKind.HISTORY);
    history.recordWriteReply(report.sequence(), DataOperations.OK, 0);
    isCaughtUp = false;

    assertThat(countViolations()).isEqualTo(Map.of(Violations.Type.FEED_BACKLOG, 1L));
    deliverWrite(report);
    isCaughtUp = true;
    assertThat(countViolations()).isEmpty();
  }

  @Test
  void reportsAGapIfAnOkWriteFollowsACaughtUpPage() {
    Write report = acknowledgeReport(KeyKind.HISTORY);
    history.recordWriteReply(report.sequence(), DataOperations.OK, 0);

    assertThat(countViolations()).isEqualTo(Map.of(Violations.Type.FEED_GAP, 1L));
    deliverWrite(report);
    assertThat(countViolations()).isEqualTo(Map.of(Violations.Type.FEED_GAP, 1L));
  }

  @Test
  void reportsAMissedDeleteAndDamagedBytes() {
    Write write = history.sendSharedWrite(0, "cab", null, false, 0);
    history.recordWriteReply(write.sequence(), DataOperations.OK, 0);
    deliverWrite(write);

    assertThat(countViolations(write.value())).isEmpty();
    assertThat(countViolations()).containsOnlyKeys(Violations.Type.FEED_GAP);
    model.applyEntry(write.key(), List.of(new byte[64]));
    assertThat(countViolations(write.value())).containsOnlyKeys(Violations.Type.INVALID_VALUE);
  }
}
