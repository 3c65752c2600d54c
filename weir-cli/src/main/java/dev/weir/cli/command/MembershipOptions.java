package dev.weir.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a command that adds, removes or replaces members. */
final class MembershipOptions {
  /** A rebalance of full disks can take days. */
  private static final Duration WAIT_TIMEOUT = Duration.ofDays(365);

  @Option(
      names = "--wait",
      description =
          "Show the progress until the rebalance ends. Exit with 1 after --timeout (default: none).")
  boolean waitsForRebalance;

  @Option(
      names = "--accept-risk",
      description = "Make the change even if the data may not fit, or zone redundancy ends.")
  boolean acceptsRisk;

  @Mixin ChangeOptions change;
  @Mixin HostOptions host;

  /** {@code isRemoved} selects the rows of the status that the change must end. */
  void requestChange(String path, Map<String, ?> parameters, Predicate<JsonNode> isRemoved) {
    Map<String, Object> allParameters = new HashMap<>(parameters);
    if (acceptsRisk) {
      allParameters.put("accept_risk", true);
    }
    JsonNode reply = change.requestChange(host, path, allParameters);
    if (waitsForRebalance && !change.dryRun) {
      Duration timeout = host.getTimeout(WAIT_TIMEOUT);
      new RebalanceWatcher(
              host.createPollingClient(timeout), host.spec.commandLine().getErr()::println)
          .awaitRebalance(reply.path("epoch").asLong(), isRemoved, timeout);
    }
  }
}
