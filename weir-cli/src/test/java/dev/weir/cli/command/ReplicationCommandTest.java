package dev.weir.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.api.NodeAddress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

class ReplicationCommandTest {
  @Test
  void standbyDoesNotGetThePasswordOfTheSource(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("password"), "password-of-the-source");
    var command = new ReplicationCommand.Run();
    new CommandLine(command)
        .registerConverter(NodeAddress.class, NodeAddress::parse)
        .parseArgs(
            "--dir", "link", "--target", "127.0.0.1:7500", "--password-file", file.toString());

    assertThat(command.createTargetClient().password()).isNotEqualTo("password-of-the-source");
  }
}
