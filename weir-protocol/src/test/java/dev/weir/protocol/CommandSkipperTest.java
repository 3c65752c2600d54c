package dev.weir.protocol;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;

class CommandSkipperTest {
  /** Its argument looks like a command. */
  private static final String GET = "*2\r\n$3\r\nGET\r\n$13\r\n*1\r\n$3\r\nGET\r\n\r\n";

  private final CommandSkipper skipper =
      new CommandSkipper(
          (bytes, offset, length) -> new String(bytes, offset, length, ISO_8859_1).equals("GET"));

  private void assertSkips(int expectedCount, String remainder) {
    ByteBuf input = Unpooled.copiedBuffer(GET.repeat(expectedCount) + remainder, ISO_8859_1);
    int totalCount = 0;
    for (int count; (count = skipper.skipCommands(input)) > 0; ) {
      totalCount += count;
    }
    assertThat(totalCount).isEqualTo(expectedCount);
    assertThat(input.toString(ISO_8859_1)).isEqualTo(remainder);
  }

  @Test
  void skipsCommandsAcrossWindows() {
    assertSkips(5_000, "");
  }

  /** The earlier call leaves the missing bytes in the window. */
  @Test
  void leavesAnIncompleteCommand() {
    for (int length = 0; length < GET.length(); length++) {
      assertSkips(3, "");
      assertSkips(2, GET.substring(0, length));
    }
  }

  @Test
  void leavesOtherFramesToTheDecoder() {
    for (String frame :
        List.of(
            "*1\r\n$4\r\nPING\r\n",
            "GET k\r\n",
            "*0\r\n",
            "*1\r\n$3\r\nGETS\r\n",
            "*2\r\n$3\r\nGET\r\n$-1\r\n",
            "*2\r\n$3\r\nGET\r\n$4294967297\r\nk\r\n",
            "*2\r\n$3\r\nGET\r\n$20000\r\n" + "k".repeat(20_000) + "\r\n")) {
      assertSkips(1, frame + GET);
    }
  }
}
