package dev.weir.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.core.admin.CopyStatus;
import dev.weir.core.admin.HealthCode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusCommandsTest {
  @ParameterizedTest
  @CsvSource({"3000, 200", "200, 3000"})
  void lagFromBeforeTheCommandBlocksARestart(long hintAgeMs, long syncLagMs) {
    ObjectNode status = JsonNodeFactory.instance.objectNode();
    status
        .withArray("nodes")
        .addObject()
        .putObject("report")
        .set(
            "copies",
            new ObjectMapper()
                .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .valueToTree(new CopyStatus(hintAgeMs, syncLagMs, false, 0)));

    assertThat(StatusCommands.Status.listBlockingCodes(status, 2_000))
        .containsExactly("COPIES_MISSING");
    assertThat(StatusCommands.Status.listBlockingCodes(status, 4_000)).isEmpty();
  }

  @Test
  void everyCodeExceptAnExpiringCertificateBlocksARestart() {
    ObjectNode status = JsonNodeFactory.instance.objectNode();
    for (HealthCode code : HealthCode.values()) {
      status.withArray("health").addObject().put("code", code.name());
    }

    assertThat(StatusCommands.Status.listBlockingCodes(status, 0))
        .hasSize(HealthCode.values().length - 1)
        .doesNotContain("CERTIFICATE_EXPIRING");
  }
}
