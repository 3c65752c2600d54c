package dev.weir.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.weir.cli.Programs.Result;
import dev.weir.cli.local.Ports;
import dev.weir.server.ServerOptions;
import dev.weir.server.WeirServer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TlsIT {
  @TempDir Path directory;
  private final String address = "127.0.0.1:" + Ports.findBasePort(1);

  @Test
  void commandsReachANodeOnlyWithItsCertificate() {
    assumeTrue(Programs.isInstalled("openssl"));
    Programs.generateCertificate(directory.resolve("node"));
    Programs.generateCertificate(directory.resolve("other"));
    List<String> overrides =
        List.of(
            "tls.certificate_file=" + directory.resolve("node.pem"),
            "tls.key_file=" + directory.resolve("node.key"));
    WeirServer server =
        WeirServer.start(
            ServerOptions.builder(directory.resolve("data"), "n0", address)
                .overrides(overrides)
                .environment(Map.of())
                .build());
    try (server) {
      assertThat(runWeir("node.pem", "status --json").stdout()).contains("\"n0\"");
      assertThat(runWeir("node.pem", "get k").stderr()).contains("not in a cluster");
      Result untrusted = runWeir("other.pem", "status --json");
      assertThat(untrusted.exitStatus()).isNotZero();
      assertThat(untrusted.stderr()).contains("SSLHandshakeException");
      assertThat(runWeir("absent.pem", "status").stderr()).contains("--trust-file");
      List<String> plaintextCommand = List.of("" + Programs.LAUNCHER, "status", "--host", address);
      assertThat(Programs.runProgram(Map.of(), plaintextCommand).stderr())
          .contains("if the node uses TLS");
      assertThat(runWeir("absent.pem", "bench").stderr()).contains("cannot read", "absent.pem");
      assertThat(runWeir("node.pem", "bench --rate 10 --phase healthy:1").stderr())
          .contains("not in a cluster");
    }
  }

  private Result runWeir(String trustFileName, String words) {
    return Programs.runProgram(
        Map.of("WEIR_TRUST_FILE", directory.resolve(trustFileName).toString()),
        List.of(
            "sh", "-c", "\"$0\" " + words + " --host " + address, Programs.LAUNCHER.toString()));
  }
}
