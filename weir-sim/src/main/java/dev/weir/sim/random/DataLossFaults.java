package dev.weir.sim.random;

import static dev.weir.sim.random.RandomChoices.pickRandom;

import dev.weir.core.version.Key;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.disk.DiskImage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * The faults that destroy data. In one round they hit a single host, any number of times. Each
 * {@code try} method returns false if its fault is not possible now.
 */
final class DataLossFaults {
  private record Backup(long timeMs, DiskImage image) {}

  private final SimulatedCluster cluster;
  private final SplittableRandom random;
  private final UndoSchedule undos;
  private final HostFaults hostFaults;
  private final NetworkFaults networkFaults;
  private final DataLossLog dataLosses;
  private final Map<SimulatedHost, List<Backup>> backups = new HashMap<>();
  private @Nullable SimulatedHost affectedHost;
  private boolean allowsFurtherLoss;
  private boolean hasScheduledLoss;
  private @Nullable SimulatedHost clone;

  DataLossFaults(
      SimulatedCluster cluster,
      UndoSchedule undos,
      HostFaults hostFaults,
      NetworkFaults networkFaults,
      DataLossLog dataLosses) {
    this.cluster = cluster;
    this.random = cluster.getSimulator().getRandom().split();
    this.undos = undos;
    this.hostFaults = hostFaults;
    this.networkFaults = networkFaults;
    this.dataLosses = dataLosses;
  }

  void startRound() {
    affectedHost = null;
    allowsFurtherLoss = true;
    clone = null;
    cluster.getHosts().forEach(this::takeBackup);
  }

  boolean hasLostDisk() {
    return affectedHost != null || !allowsFurtherLoss;
  }

  void takeBackup(SimulatedHost host) {
    backups.computeIfAbsent(host, unused -> new ArrayList<>()).add(createBackup(host));
  }

  /**
   * Accounts for an operator command that may discard the disk of {@code host}. After a loss on
   * another host, it is Weir that must refuse the command for as long as it needs this disk.
   *
   * @param acceptDataLoss whether the command overrides that refusal
   */
  boolean tryAbandonDisk(SimulatedHost host, boolean acceptDataLoss) {
    if (!allowsFurtherLoss
        || hasScheduledLoss
        || (clone != null && clone.isRunning())
        || (acceptDataLoss && !tryClaimHost(host))) {
      return false;
    }
    allowsFurtherLoss = false;
    return true;
  }

  boolean tryEmptyDisk(SimulatedHost host) {
    if (!tryClaimHost(host)) {
      return false;
    }
    hostFaults.stopTemporarily(host, () -> replaceDisk(host, new DiskImage()));
    return true;
  }

  boolean tryRollBackDisk(SimulatedHost host) {
    List<Backup> candidates = backups.get(host);
    if (candidates == null || !tryClaimHost(host)) {
      return false;
    }
    Backup backup =
        random.nextBoolean()
            ? pickRandom(random, candidates)
            : candidates.get(candidates.size() - 1);
    hostFaults.stopTemporarily(host, () -> restoreBackup(host, backup));
    return true;
  }

  /** Backs up the disk of {@code host} now, and restores it after {@code delayMs}. */
  boolean tryScheduleRollback(SimulatedHost host, long delayMs) {
    if (!tryClaimHost(host)) {
      return false;
    }
    hasScheduledLoss = true;
    Backup backup = createBackup(host);
    undos.scheduleUndo(
        "restore backup " + host,
        delayMs,
        () -> {
          hasScheduledLoss = false;
          restoreBackup(host, backup);
          scheduleStart(host);
        });
    return true;
  }

  boolean tryRestoreUniqueWrites(SimulatedHost host) {
    if (!tryClaimHost(host)) {
      return false;
    }
    hasScheduledLoss = true;
    Runnable endIsolation = networkFaults.isolateNodes(List.of(host.getId()));
    Runnable takeBackup =
        () -> {
          Backup backup = createBackup(host);
          if (random.nextBoolean()) {
            replaceDisk(host, new DiskImage());
            scheduleStart(host);
          }
          endIsolation.run();
          undos.scheduleUndo(
              "restore backup " + host,
              random.nextLong(4_000, 30_000),
              () -> {
                hasScheduledLoss = false;
                restoreBackup(host, backup);
                scheduleStart(host);
              });
        };
    undos.scheduleUndo("take backup " + host, random.nextLong(500, 14_000), takeBackup);
    return true;
  }

  /** {@code onLoss} makes {@code partner} unreachable, at the instant of the loss. */
  boolean tryLoseIsolatedCopy(SimulatedHost host, SimulatedHost partner, Runnable onLoss) {
    if (host == partner || !tryClaimHost(host)) {
      return false;
    }
    hasScheduledLoss = true;
    Runnable endIsolation = networkFaults.isolateNodes(List.of(host.getId(), partner.getId()));
    Backup backup = random.nextBoolean() ? createBackup(host) : new Backup(0, new DiskImage());
    undos.scheduleUndo(
        "end isolation of " + host + " and " + partner,
        random.nextLong(500, 4_000),
        () -> {
          hasScheduledLoss = false;
          restoreBackup(host, backup);
          scheduleStart(host);
          endIsolation.run();
          onLoss.run();
        });
    return true;
  }

  /**
   * The clone's disk is the lost one: the clone stops for good when the fault ends. It may reach
   * {@code partner} alone.
   */
  boolean tryCloneDisk(SimulatedHost host, SimulatedHost partner, Runnable onStop) {
    if (affectedHost != null
        || !host.isRunning()
        || host.getNode().getTopology().getDurableView() == null
        || !tryClaimHost(host)) {
      return false;
    }
    SimulatedHost started = cluster.startClone(host, host.getDisk().getImage().copy());
    clone = started;
    Runnable separate =
        () ->
            undos.scheduleUndo(
                "end partition of " + started,
                host != partner && random.nextBoolean()
                    ? networkFaults.isolateNodes(List.of(started.getAddress(), partner.getId()))
                    : networkFaults.separateNodes(host.getAddress(), started.getAddress()));
    if (random.nextBoolean()) {
      separate.run();
    } else {
      undos.scheduleUndo("partition " + started, random.nextLong(4_000), separate);
    }
    undos.scheduleUndo(
        "stop " + started,
        random.nextLong(random.nextBoolean() ? 4_000 : 20_000),
        () -> {
          started.crash();
          if (!cluster.getView().hasAddressConflict(started.getDescriptor())) {
            dataLosses.recordOldDisk(host.getDisk().getImage());
          }
          onStop.run();
        });
    return true;
  }

  boolean tryCorruptKey(SimulatedHost host) {
    if (!host.isResponsive()
        || host.getStore().getPartitionsWithData().isEmpty()
        || !tryClaimHost(host)) {
      return false;
    }
    int partitionIndex = pickRandom(random, host.getStore().getPartitionsWithData());
    Key key = pickRandom(random, List.copyOf(host.getStore().getStates(partitionIndex).keySet()));
    host.getStore().corruptKey(partitionIndex, key);
    dataLosses.recordLoss(host, cluster.getSimulator().getNanos());
    return true;
  }

  private boolean tryClaimHost(SimulatedHost host) {
    if (!allowsFurtherLoss
        || hasScheduledLoss
        || clone != null
        || (affectedHost != null && affectedHost != host)) {
      return false;
    }
    affectedHost = host;
    return true;
  }

  private Backup createBackup(SimulatedHost host) {
    return new Backup(
        cluster.getSimulator().getNanos() / 1_000_000, host.getDisk().getImage().copy());
  }

  private void restoreBackup(SimulatedHost host, Backup backup) {
    cluster
        .getSimulator()
        .trace(() -> "disk of " + host + " is rolled back to " + backup.timeMs() + " ms");
    dataLosses.recordOldDisk(backup.image());
    replaceDisk(host, backup.image().copy());
    dataLosses.recordClockRollback(host, backup.timeMs() * 1_000_000);
  }

  void replaceDisk(SimulatedHost host, DiskImage image) {
    dataLosses.recordLoss(host, cluster.getSimulator().getNanos());
    if (random.nextInt(4) == 0) {
      host.cutPower();
    }
    host.replaceDisk(image);
  }

  private void scheduleStart(SimulatedHost host) {
    undos.scheduleUndo("start " + host, 0, () -> hostFaults.startUnlessDestroyed(host));
  }
}
