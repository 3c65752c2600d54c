package dev.weir.cli;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores the backups of each release into a new cluster. */
@ParameterizedClass
@ValueSource(strings = {"0.3.0", "0.4.0", "0.4.1"})
class ReleaseBackupIT extends ReleaseArchiveFixture {
  @ParameterizedTest
  @ValueSource(strings = {"source", "before-loss", "final"})
  void restoresOneBackupIntoANewCluster(String name) {
    startNewCluster();

    restoreBackup(name);

    assertValues(toValues(expectedBackups.get(name)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"source before-loss final", "final before-loss source"})
  void restoresAllBackupsIntoANewClusterInEitherOrder(String names) {
    startNewCluster();

    Stream.of(names.split(" ")).forEach(this::restoreBackup);

    Map<String, List<String>> expected = toValues(expectedBackups.get("final"));
    addValues(expected, expectedBackups.get("lost_values"));
    assertValues(expected);
  }
}
