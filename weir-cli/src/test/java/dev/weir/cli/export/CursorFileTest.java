package dev.weir.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CursorFileTest {
  @TempDir Path directory;

  @Test
  void savesNoCursorIfTheSyncOfTheOutputFails() throws IOException {
    Path file = directory.resolve("cursor");
    var cursors =
        new CursorFile(
            file,
            () -> {
              throw new IOException("sync failed");
            });
    cursors.addPage(10, "first");

    assertThatThrownBy(cursors::saveCursor).hasMessage("sync failed");
    assertThat(file).doesNotExist();
  }

  @Test
  void repeatsTheFirstLineOnlyAfterAnInterruptedWrite() throws IOException {
    Path file = directory.resolve("cursor");
    byte[] lines = "first\nsecond\n".getBytes(UTF_8);
    assertThat(new CursorFile(file, () -> 0).startPage(lines)).isEqualTo(lines);

    var restarted = new CursorFile(file, () -> 0);
    restarted.addPage(restarted.startPage(new byte[0]).length, "empty");
    byte[] written = restarted.startPage(lines);
    restarted.addPage(written.length, "next");

    assertThat(written).asString(UTF_8).isEqualTo("first\nfirst\nsecond\n");
    assertThat(new CursorFile(file, () -> 0).startPage(lines)).isEqualTo(lines);
  }

  @Test
  void savesOnlyACursorWhoseLinesHaveLeftThePipe() throws IOException {
    Path file = directory.resolve("cursor");
    var pendingBytes = new AtomicLong(11);
    var cursors = new CursorFile(file, pendingBytes::get);
    cursors.addPage(0, "empty");
    cursors.addPage(10, "first");
    cursors.addPage(10, "second");
    cursors.addPage(0, "third");

    assertThat(cursors.saveCursor()).isEqualTo(11);
    assertThat(file).hasContent("empty");
    pendingBytes.set(10);
    cursors.saveCursor();
    assertThat(file).hasContent("first");
    pendingBytes.set(0);
    assertThat(cursors.saveCursor()).isZero();
    assertThat(file).hasContent("third");
  }
}
