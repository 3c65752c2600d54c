package dev.weir.cli.command;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.HashMap;
import java.util.Map;
import picocli.CommandLine.Option;

/** The options of a command that changes the ring. */
final class ChangeOptions {
  @Option(names = "--dry-run", description = "Check the change and describe it, without making it.")
  boolean dryRun;

  /** Prints and returns the reply. */
  JsonNode requestChange(HostOptions host, String path, Map<String, ?> parameters) {
    Map<String, Object> allParameters = new HashMap<>(parameters);
    allParameters.put("dry_run", dryRun);
    JsonNode reply = host.createChangeClient().post(path, allParameters);
    host.printMessage(reply);
    return reply;
  }
}
