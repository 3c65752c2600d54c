package dev.weir.cli.command;

import dev.weir.cli.proxy.UpstreamOptions;
import dev.weir.client.WeirClientBuilder;
import dev.weir.core.runtime.Settings;
import dev.weir.indexer.Indexer;
import dev.weir.indexer.feed.IndexDefinition;
import dev.weir.server.config.HostPort;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code weir indexer}. */
@Command(
    name = "indexer",
    sortOptions = false,
    description =
        "Keep a spatial index of JSON values, and serve GEOSEARCH, box queries and a live map.")
public final class IndexerCommand implements Callable<Integer> {
  /** They decode and parse the feed, which a start reads as fast as it can. */
  private static final int CLIENT_THREAD_COUNT = 3;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NAME",
      description = "The name of the index in queries.")
  String name;

  @Option(
      names = "--match",
      required = true,
      paramLabel = "GLOB",
      description = "The keys to index, such as 'vehicle:*:status'.")
  String glob;

  @Option(
      names = "--geo",
      required = true,
      split = ",",
      paramLabel = "FIELD",
      description =
          "The fields with the longitude and the latitude, such as lon,lat, or one field with an array of both.")
  List<String> geoPaths = new ArrayList<>();

  @Option(
      names = "--field",
      split = ",",
      paramLabel = "FIELD",
      description = "A further field that queries return and can filter by. Repeatable.")
  List<String> fieldPaths = new ArrayList<>();

  @Option(
      names = "--persistent",
      description =
          "Load only the keys without a TTL, so that a start does not read the history. A key with a TTL then appears at its next write.")
  boolean loadsOnlyPersistent;

  @Option(
      names = "--listen",
      defaultValue = "127.0.0.1:7390",
      paramLabel = "HOST:PORT",
      description =
          "The address for RESP. HTTP and the map use the next port. Default: ${DEFAULT-VALUE}.")
  String listen;

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      description = "The host that clients connect to. Default: the --listen host.")
  @Nullable String advertise;

  @Mixin UpstreamOptions upstream = new UpstreamOptions();

  @Override
  public Integer call() {
    var definition = new IndexDefinition(name, glob, geoPaths, fieldPaths, loadsOnlyPersistent);
    HostPort address = HostPort.parse("--listen", listen);
    Settings settings = upstream.loadSettings(Indexer.SETTINGS);
    WeirClientBuilder builder =
        upstream
            .createClientBuilder(settings, System.getenv())
            .directRequests(false)
            .eventLoopThreadCount(CLIENT_THREAD_COUNT);
    return Indexer.run(
        new Indexer.Options(
            definition,
            address,
            advertise == null ? address.host() : HostPort.parseHost("--advertise", advertise),
            settings,
            System.getenv(),
            builder::build));
  }
}
