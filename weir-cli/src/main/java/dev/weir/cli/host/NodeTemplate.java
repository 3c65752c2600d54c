package dev.weir.cli.host;

import dev.weir.cli.host.HostLayout.HostNode;
import dev.weir.cli.local.ClusterOptions;
import dev.weir.cli.local.Launcher;
import dev.weir.core.replication.scheduler.Scheduler;
import dev.weir.core.runtime.Settings;
import dev.weir.server.NameSequence;
import dev.weir.server.config.DerivedOptions;
import dev.weir.server.config.HostPort;
import dev.weir.storage.state.StorageSettings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * Derives the {@code weir server} command of each process from the host's one configuration.
 *
 * @param listen the address of node 0
 * @param sharedArguments passed to every node unchanged
 * @param settingsLoader called for each start, because the config file may have changed
 */
public record NodeTemplate(
    HostPort listen,
    List<String> sharedArguments,
    Supplier<Settings> settingsLoader,
    HostResources resources) {
  /** The direct memory that bin/weir gives a node beyond its caches. */
  private static final long SOCKET_BUFFER_MIB = 1280;

  public String getListenAddress(HostNode node) {
    return new HostPort(listen.host(), listen.port() + node.index() * ClusterOptions.PORT_STRIDE)
        .toString();
  }

  /** Returns one process for {@code nodes}, which share a disk. */
  public ProcessBuilder createProcessBuilder(List<HostNode> nodes, int hostNodeCount)
      throws IOException {
    HostNode node = nodes.get(0);
    boolean isSmall = isSmallFootprint();
    Settings settings = settingsLoader.get();
    Map<String, String> overrides =
        deriveOverrides(
            settings,
            isSmall
                ? StorageSettings.SMALL_FOOTPRINT
                : StorageSettings.scaleCaches(resources.getCacheFactor(hostNodeCount)),
            node.diskNodeCount());

    List<String> command = new ArrayList<>(List.of(Launcher.getPath(), "server"));
    command.addAll(
        List.of("--data-dir", node.dataDirectory().toString(), "--name", resolveName(node)));
    command.addAll(List.of("--listen", getListenAddress(node)));
    for (HostNode further : nodes.subList(1, nodes.size())) {
      command.addAll(List.of("--further-node", further.dataDirectory().toString()));
      command.addAll(List.of(resolveName(further), getListenAddress(further)));
    }
    command.addAll(sharedArguments);
    overrides.forEach((name, value) -> command.add("--set=" + name + "=" + value));
    command.addAll(List.of("--supervised", "--exit-with-pid=" + ProcessHandle.current().pid()));

    var builder = new ProcessBuilder(command);
    builder.environment().put("WEIR_NO_BUILD", "1");
    builder.environment().put("WEIR_PROCESS_NODE_COUNT", Integer.toString(nodes.size()));
    Set<String> derivedNames = new TreeSet<>(overrides.keySet());
    if (!isSmall
        && !builder
            .environment()
            .getOrDefault("WEIR_JAVA_OPTS", "")
            .contains(DerivedOptions.DIRECT_MEMORY_LIMIT)) {
      derivedNames.add(DerivedOptions.DIRECT_MEMORY_LIMIT);
    }
    new DerivedOptions(derivedNames).writeTo(builder.environment());
    if (!isSmall) {
      long cacheMib = StorageSettings.getDirectCacheBytes(settings.withOverrides(overrides)) >> 20;
      // The JVM takes the last of repeated options, so the user's value wins.
      builder
          .environment()
          .merge(
              "WEIR_JAVA_OPTS",
              "-XX:MaxDirectMemorySize=" + nodes.size() * (cacheMib + SOCKET_BUFFER_MIB) + "m",
              (userOptions, option) -> option + " " + userOptions);
    }
    return builder;
  }

  /**
   * Throws {@code ConfigurationException} if the host cannot run {@code node} and its predecessors.
   */
  public void checkMemory(HostNode node) {
    if (!isSmallFootprint()) {
      resources.checkMemory(node.index() + 1);
    }
  }

  private static boolean isSmallFootprint() {
    return "small".equals(System.getenv("WEIR_FOOTPRINT"));
  }

  private static String resolveName(HostNode node) throws IOException {
    return NameSequence.resolveName(node.dataDirectory(), node.name());
  }

  /** The user's settings take precedence over derived ones. */
  static Map<String, String> deriveOverrides(
      Settings settings, Map<String, String> cacheSizes, int diskNodeCount) {
    Map<String, String> overrides = new TreeMap<>(cacheSizes);
    overrides.put(Scheduler.DISK_NODE_COUNT.name(), Integer.toString(diskNodeCount));
    overrides.keySet().removeIf(settings::isOverridden);
    return overrides;
  }
}
