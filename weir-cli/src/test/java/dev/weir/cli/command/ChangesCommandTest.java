package dev.weir.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

class ChangesCommandTest {
  @Test
  void advisesTheCursorFileAtAKeyThatIsTooLarge() {
    String message = "TOOLARGE key; to skip it, use the cursor a1";
    var command = new ChangesCommand();
    assertThat(command.describeFailure(message)).isEqualTo(message);

    command.cursorFile = Path.of("saved");

    assertThat(command.describeFailure(message))
        .isEqualTo(message + " as the content of --cursor-file saved");
    assertThat(command.describeFailure("NOAUTH")).isEqualTo("NOAUTH");
  }
}
