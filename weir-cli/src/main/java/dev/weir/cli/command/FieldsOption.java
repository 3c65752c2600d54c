package dev.weir.cli.command;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The option that selects fields of JSON values. */
final class FieldsOption {
  @Option(
      names = "--fields",
      paramLabel = "PATH,...",
      description = "Only these fields of JSON values, such as lat,lon,engine.rpm.")
  @Nullable String paths;
}
