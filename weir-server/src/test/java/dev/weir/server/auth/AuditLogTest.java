package dev.weir.server.auth;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class AuditLogTest {
  private static final AuditEvent OPERATION =
      new AuditEvent(AuditEvent.Type.OPERATION, "admin", "h", "remove", null);

  private final AuditLog log = new AuditLog();
  private final List<String> lines = new ArrayList<>();

  private static AuditEvent createDenial(String host, String detail) {
    return new AuditEvent(AuditEvent.Type.DENIED, "billing", host, "write", detail);
  }

  @Test
  void countsTheRepetitionsOfAPeriodInOneLine() {
    for (int index = 0; index < 1000; index++) {
      log.recordFrequentEvent(createDenial("h", "key " + index));
    }
    log.finishPeriod();
    log.recordFrequentEvent(createDenial("h", "later"));
    log.writeLines(lines::add);

    String common =
        "\"event\":\"denied\",\"user\":\"billing\",\"host\":\"h\",\"action\":\"write\",";
    assertThat(lines.stream().map(line -> line.replaceFirst("\\{\"time\":\"[^\"]+Z\",", "")))
        .containsExactly(
            common + "\"detail\":\"key 0\",\"count\":1}",
            common + "\"count\":999}",
            common + "\"detail\":\"later\",\"count\":1}");
  }

  @Test
  void floodFromManyHostsDisplacesNoOperation() {
    for (int index = 0; index < 10 * AuditLog.MAX_QUEUED_COUNT; index++) {
      log.recordFrequentEvent(createDenial("host" + index, null));
    }
    log.finishPeriod();
    log.recordEvent(OPERATION);
    log.writeLines(lines::add);

    assertThat(lines).hasSize(AuditLog.MAX_DISTINCT_COUNT + 3).last().asString().contains("admin");
  }

  @Test
  @Timeout(30)
  void blockedSinkDelaysNoCallerAndDroppedEventsAreCounted() throws Exception {
    var isBlocked = new CompletableFuture<Boolean>();
    var isReleased = new CompletableFuture<Boolean>();
    var droppedLine = new CompletableFuture<String>();
    AutoCloseable writer =
        log.start(
            line -> {
              isBlocked.complete(true);
              isReleased.join();
              if (line.contains("dropped")) {
                droppedLine.complete(line);
              }
            });
    try (writer) {
      log.recordEvent(OPERATION);
      isBlocked.get();
      for (int index = 0; index < AuditLog.MAX_QUEUED_COUNT + 7; index++) {
        log.recordEvent(OPERATION);
      }
      isReleased.complete(true);

      assertThat(droppedLine.get()).endsWith("\"count\":7}");
    }
  }

  @Test
  void fileKeepsThreeOlderFiles(@TempDir Path directory) throws IOException {
    var file = new AuditFile(directory, 4);
    for (int index = 0; index < 10; index++) {
      file.accept(Integer.toString(index));
    }

    assertThat(directory.toFile().list()).hasSize(4);
    assertThat(Files.readString(directory.resolve(AuditFile.NAME))).isEqualTo("8\n9\n");
    assertThat(Files.readString(directory.resolve(AuditFile.NAME + ".3"))).isEqualTo("2\n3\n");
  }
}
