package dev.weir.server.resp;

import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.runtime.EventLoop;
import dev.weir.protocol.RespWriter;
import dev.weir.server.data.Arguments;
import dev.weir.server.health.ClusterStatus;
import dev.weir.server.health.Readiness;
import dev.weir.server.process.ProcessSampler;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code INFO}. Thread ownership: the event loop; {@code worker} reads the process statistics. */
final class InfoCommand {
  private static final List<String> ALL_SECTIONS = List.of("ALL", "DEFAULT", "EVERYTHING");

  private record Section(String name, List<String> lines) {
    Section(String name, String... lines) {
      this(name, List.of(lines));
    }

    boolean isSelected(byte[] argument) {
      return Stream.concat(ALL_SECTIONS.stream(), Stream.of(name.toUpperCase(Locale.ROOT)))
          .anyMatch(keyword -> Arguments.matchesKeyword(argument, keyword));
    }

    String formatText() {
      return "# " + name + "\r\n" + String.join("\r\n", lines) + "\r\n";
    }
  }

  private final NodeDescriptor self;
  private final EventLoop loop;
  private final ClusterCommands cluster;
  private final Executor worker;
  private final IntSupplier clientCount;
  private final long startNanos;
  private final long pid = ProcessHandle.current().pid();

  /** The calls that share the sample being read. */
  private final List<Consumer<List<Section>>> waiters = new ArrayList<>();

  InfoCommand(
      NodeDescriptor self,
      EventLoop loop,
      ClusterCommands cluster,
      Executor worker,
      IntSupplier clientCount) {
    this.self = self;
    this.loop = loop;
    this.cluster = cluster;
    this.worker = worker;
    this.clientCount = clientCount;
    startNanos = loop.getNanos();
  }

  /** Returns null, because it finishes {@code call} later. */
  @Nullable ReplyWriter startInfo(Session session, Call call, byte[][] arguments) {
    waiters.add(
        sections ->
            session.replies.finishCall(
                call,
                (output, version) ->
                    RespWriter.writeBulkString(output, formatText(sections, arguments))));
    if (waiters.size() == 1) {
      worker.execute(
          () -> {
            ProcessSampler.Sample sample = ProcessSampler.readSample();
            loop.execute(() -> answerWaiters(listSections(sample)));
          });
    }
    return null;
  }

  private void answerWaiters(List<Section> sections) {
    waiters.forEach(waiter -> waiter.accept(sections));
    waiters.clear();
  }

  private static String formatText(List<Section> sections, byte[][] arguments) {
    return sections.stream()
        .filter(
            section ->
                arguments.length == 1 || Stream.of(arguments).skip(1).anyMatch(section::isSelected))
        .map(Section::formatText)
        .collect(Collectors.joining("\r\n"));
  }

  private List<Section> listSections(ProcessSampler.Sample sample) {
    ClusterStatus status = cluster.getStatus();
    Readiness readiness = cluster.getReadiness();
    // A load balancer sends writes to the nodes with role:master.
    String role = readiness == Readiness.READY ? "master" : "none";
    return List.of(
        new Section(
            "Server",
            "redis_version:" + SessionCommands.REDIS_VERSION,
            "redis_mode:cluster",
            "server_name:weir",
            "process_id:" + pid,
            "tcp_port:" + self.clientPort(),
            "uptime_in_seconds:" + (loop.getNanos() - startNanos) / 1_000_000_000),
        new Section("Clients", "connected_clients:" + clientCount.getAsInt()),
        new Section("Memory", "used_memory_rss:" + sample.residentBytes()),
        new Section("Persistence", "loading:0"),
        new Section("Replication", "role:" + role, "master_repl_offset:0"),
        new Section(
            "CPU",
            String.format(Locale.ROOT, "used_cpu_sys:%.2f", sample.systemSeconds()),
            String.format(Locale.ROOT, "used_cpu_user:%.2f", sample.userSeconds())),
        new Section("Cluster", "cluster_enabled:1"),
        new Section(
            "Weir",
            "weir_node_name:" + self.id(),
            "weir_readiness:" + readiness,
            "weir_epoch:" + status.epoch(),
            "weir_partition_count:" + status.partitionCount()));
  }
}
