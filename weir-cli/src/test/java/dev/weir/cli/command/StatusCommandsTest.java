package dev.weir.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.core.admin.HealthCode;
import org.junit.jupiter.api.Test;

class StatusCommandsTest {
  @Test
  void everyCodeExceptAnExpiringCertificateBlocksARestart() {
    ObjectNode status = JsonNodeFactory.instance.objectNode();
    for (HealthCode code : HealthCode.values()) {
      status.withArray("health").addObject().put("code", code.name());
    }

    assertThat(StatusCommands.Status.listBlockingCodes(status))
        .hasSize(HealthCode.values().length - 1)
        .doesNotContain("CERTIFICATE_EXPIRING");
  }
}
