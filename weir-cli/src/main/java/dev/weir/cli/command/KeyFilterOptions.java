package dev.weir.cli.command;

import picocli.CommandLine.Option;

/** The options that select the keys of a scan or of the change feed. */
final class KeyFilterOptions {
  @Option(
      names = "--slots",
      paramLabel = "FIRST-LAST",
      description = "Only these slots. Default: 0-16383.")
  String slots = "0-16383";

  @Option(
      names = "--match",
      paramLabel = "GLOB",
      description = "Only the keys that match, such as 'vehicle:*'.")
  String glob = "*";
}
