package dev.weir.cli.train;

import dev.weir.cli.local.TemporaryDirectoryOption;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code weir train}. */
@Command(
    name = "train",
    description =
        "Create the JVM's ahead-of-time cache, which keeps latency flat after a restart and when a"
            + " fault begins. Runs a temporary cluster for about a minute. Needs JDK 25.")
public final class TrainCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Mixin TemporaryDirectoryOption temporaryDirectory = new TemporaryDirectoryOption();

  @Option(names = "--base-port", paramLabel = "PORT", description = "Default: any free range.")
  @Nullable Integer basePort;

  @Override
  public Integer call() throws IOException {
    PrintWriter out = spec.commandLine().getOut();
    Optional<AotCache> cache = AotCache.findForLauncher();
    if (cache.isEmpty()) {
      out.println(
          "Nothing to do: the cache needs JDK 25, the default WEIR_FOOTPRINT and no collector in"
              + " WEIR_JAVA_OPTS; this is JDK "
              + Runtime.version().feature());
    } else if (cache.get().exists()) {
      out.println(cache.get().file() + " is current");
    } else {
      cache.get().create(temporaryDirectory, basePort, out);
    }
    return 0;
  }
}
