package dev.weir.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TerminalEscaperTest {
  private static final byte[] TEXT = "\033[2J\233é\n".getBytes(UTF_8);

  @Test
  void terminalGetsNoControlCharacter() {
    var escaper = new TerminalEscaper(true);

    assertThat(escaper.escapeField(TEXT)).asString(UTF_8).isEqualTo("\\u001B[2J\\u009Bé\\u000A");
    assertThat(escaper.escapeLines(TEXT)).asString(UTF_8).isEqualTo("\\u001B[2J\\u009Bé\n");
    assertThat(escaper.escapeLines(new byte[] {(byte) 0x9B})).doesNotContain(0x9B);
  }

  @Test
  void pipeGetsTheStoredBytes() {
    assertThat(new TerminalEscaper(false).escapeField(TEXT)).isEqualTo(TEXT);
  }
}
