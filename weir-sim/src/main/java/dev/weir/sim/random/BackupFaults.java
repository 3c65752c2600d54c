package dev.weir.sim.random;

import static dev.weir.sim.random.RandomChoices.pickRandom;

import dev.weir.core.Node;
import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.backup.RestorePage;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.runtime.OperationException;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.check.RequestInterval;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Injects {@link Fault#RESTORED_BACKUP}: it exports pages, and restores any earlier one into the
 * same cluster. That must change no answer, although nothing stops the watermarks meanwhile.
 */
final class BackupFaults {
  private record SavedPage(int partitionIndex, BackupPage page, BackupSource source) {}

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final Counters counters;
  private final ClockHistory clocks;
  private final List<Workload> workloads = new ArrayList<>();
  private final List<SavedPage> pages = new ArrayList<>();

  BackupFaults(SimulatedCluster cluster, Counters counters, ClockHistory clocks) {
    this.cluster = cluster;
    this.random = cluster.getSimulator().getRandom().split();
    this.counters = counters;
    this.clocks = clocks;
  }

  void addWorkload(Workload workload) {
    workloads.add(workload);
  }

  /** Returns false if {@code host} can serve no request. */
  boolean tryRestoreAndExport(SimulatedHost host) {
    ClusterView view = host.getView();
    if (view == null || !host.isResponsive()) {
      return false;
    }
    for (int index = 0; index < view.getPartitionCount(); index++) {
      if (!pages.isEmpty()) {
        restorePage(host, view, pickRandom(random, pages));
      }
      exportPage(host, view, index);
    }
    return true;
  }

  private void exportPage(SimulatedHost host, ClusterView view, int partitionIndex) {
    long wallMs = host.getNode().getContext().clock().getMillis();
    long stampMs = host.getNode().getContext().stamps().getMillis();
    var source =
        new BackupSource(
            view.getClusterId(),
            wallMs,
            stampMs - wallMs,
            Set.of(BackupSource.Flag.ACCEPTS_CLOCK_JUMP));
    RequestInterval interval = clocks.openInterval(host);
    sendCall(
        host,
        "export of partition " + partitionIndex,
        node -> node.getBackup().readPage(view, partitionIndex, null),
        page -> {
          clocks.closeInterval(interval);
          counters.increment("exported page");
          workloads.forEach(it -> it.checkExportedPage(partitionIndex, page, interval));
          pages.add(new SavedPage(partitionIndex, BackupPage.fromBytes(page.toBytes()), source));
        });
  }

  private void restorePage(SimulatedHost host, ClusterView view, SavedPage saved) {
    workloads.forEach(it -> it.recordRestore(saved.page));
    var body = new RestorePage(saved.page, saved.source);
    sendCall(
        host,
        "restore of partition " + saved.partitionIndex + " from " + saved.source,
        node -> node.getBackup().restoreEntries(view, saved.partitionIndex, body),
        result -> counters.increment("restored page"));
  }

  private <T> void sendCall(
      SimulatedHost host,
      String name,
      Function<Node, CompletableFuture<T>> call,
      Consumer<T> onSuccess) {
    cluster
        .submitCall(host, call)
        .whenComplete(
            (result, failure) -> {
              cluster
                  .getSimulator()
                  .trace(() -> name + " via " + host + " -> " + (failure == null ? "OK" : failure));
              if (failure == null) {
                cluster.getSimulator().schedule(0, () -> onSuccess.accept(result));
              } else if (!(OperationException.unwrap(failure) instanceof OperationException)) {
                cluster.getSimulator().fail(name + " failed: " + failure, failure);
              }
            });
  }
}
