package dev.weir.sim;

import dev.weir.core.Node;
import dev.weir.core.net.HostIdentity;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.VersionRange;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.runtime.Settings;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.disk.MemoryStore;
import dev.weir.sim.disk.SimulatedDisk;
import dev.weir.sim.runtime.SimulatedLoop;
import dev.weir.sim.runtime.SimulatedNetwork;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A machine: a disk and a clock that persist, and at most one process with a production node. */
public final class SimulatedHost {
  private final SimulatedCluster cluster;
  private NodeDescriptor descriptor;
  private Settings settings;
  private final SimulatedDisk disk;
  private @Nullable SimulatedLoop previousLoop;
  private long stopNanos;
  private long clockSkewMs;

  private int clockLossCount;
  private boolean hasOriginalDisk = true;
  private boolean hasPreviousRelease;
  private @Nullable SimulatedProcess process;
  private @Nullable Node node;

  SimulatedHost(SimulatedCluster cluster, NodeDescriptor descriptor, Settings settings) {
    this.cluster = cluster;
    this.descriptor = descriptor.withHostIdentity(new HostIdentity("", descriptor.host()));
    this.settings = settings;
    this.disk = new SimulatedDisk(cluster.getSimulator().getRandom().split());
    disk.setKeyLimits(cluster.getKeyLimits());
  }

  /** Starts a process on whatever the disk holds, unless one is running. */
  public void start() {
    // The slowest possible start leaves the shortest wait for the previous process's writes.
    start(cluster.getSimulator().getNanos() - stopNanos);
  }

  /** The process has already run for {@code startupNanos}, without opening a connection. */
  public void start(long startupNanos) {
    if (!isRunning()) {
      var loop = new SimulatedLoop(cluster.getSimulator(), toString());
      loop.setStartupNanos(startupNanos);
      startProcess(loop);
    }
  }

  /** Runs the cluster while a new process replays its log for {@code replayTime}. */
  public void startWithReplay(Duration replayTime) {
    var loop = new SimulatedLoop(cluster.getSimulator(), toString());
    cluster.runFor(replayTime);
    startProcess(loop);
  }

  private void startProcess(SimulatedLoop loop) {
    loop.setClockSkewMs(clockSkewMs);
    if (previousLoop != null) {
      loop.continueClockOf(previousLoop);
    }
    SimulatedNetwork.Endpoint endpoint = cluster.getNetwork().createEndpoint(descriptor, loop);
    endpoint.setProtocolVersions(
        hasPreviousRelease ? cluster.getPreviousVersions() : VersionRange.SUPPORTED);
    process =
        SimulatedProcess.start(
            descriptor, settings, loop, endpoint, disk, cluster.getSeedNodeIds());
    if (previousLoop != null && !process.context().lineage().isContinued()) {
      clockLossCount++;
    }
    var started = new Node(process.context());
    node = started;
    started.getTopology().addListener(() -> cluster.checkView(this));
    started.start();
  }

  /**
   * Selects the release from the next start on. The previous one is this code with another peer
   * protocol version, so the two releases refuse each other.
   */
  public void setPreviousRelease(boolean isPrevious) {
    hasPreviousRelease = isPrevious;
  }

  public boolean hasPreviousRelease() {
    return hasPreviousRelease;
  }

  /** Installs this release instead of the previous one, and restarts the process if one runs. */
  public void upgrade() {
    if (hasPreviousRelease) {
      hasPreviousRelease = false;
      if (isRunning()) {
        crash();
        start();
      }
    }
  }

  /** Kills the process. Peers see their connections reset. */
  public void crash() {
    stop(false);
  }

  /** As {@link #crash}, but the next process cannot measure the time in between. */
  public void crashAndResetMonotonicClock() {
    crash();
    if (previousLoop != null) {
      previousLoop.resetClock();
      clockLossCount++;
    }
  }

  /** Kills the process. Peers see only silence. */
  public void cutPower() {
    stop(true);
  }

  /** Kills the process and replaces the disk's content: a new image, or an earlier copy. */
  public void replaceDisk(DiskImage image) {
    crash();
    disk.setImage(image);
    hasOriginalDisk = false;
  }

  public boolean hasOriginalDisk() {
    return hasOriginalDisk;
  }

  private void stop(boolean isPowerLoss) {
    if (process != null) {
      process.crash(isPowerLoss);
      stopNanos = cluster.getSimulator().getNanos();
      previousLoop = isPowerLoss ? null : process.loop();
      clockLossCount += isPowerLoss ? 1 : 0;
      if (isPowerLoss) {
        setHostIdentity(
            new HostIdentity(descriptor.hostIdentity().hostId(), this + "/" + clockLossCount));
      }
      process = null;
      node = null;
    }
  }

  public void setClockSkewMs(long skewMs) {
    clockSkewMs = skewMs;

    if (process != null) {
      process.loop().setClockSkewMs(skewMs);
    }
  }

  /** Applies from the next start on. */
  public void setHostIdentity(HostIdentity identity) {
    descriptor = descriptor.withHostIdentity(identity);
  }

  /** Replaces all settings from the next start on. */
  public void setSettings(Settings newSettings) {
    settings = newSettings;
  }

  public NodeId getId() {
    return descriptor.id();
  }

  /** Returns the name of this host in {@code SimulatedNetwork}: its id, unless it is a clone. */
  public NodeId getAddress() {
    return cluster.getNetwork().getAddress(descriptor);
  }

  public NodeDescriptor getDescriptor() {
    return descriptor;
  }

  /** Counts the stops whose length the next process cannot measure. */
  public int getClockLossCount() {
    return clockLossCount;
  }

  public long getClockSkewMs() {
    return clockSkewMs;
  }

  public boolean isRunning() {
    return process != null;
  }

  /** Returns whether the process runs and is not paused. */
  public boolean isResponsive() {
    return process != null && !process.loop().isPaused();
  }

  public SimulatedDisk getDisk() {
    return disk;
  }

  public Node getNode() {
    return Objects.requireNonNull(node, "the node is not running");
  }

  public SimulatedProcess getProcess() {
    return Objects.requireNonNull(process, "the node is not running");
  }

  public SimulatedLoop getLoop() {
    return getProcess().loop();
  }

  public MemoryStore getStore() {
    return getProcess().store();
  }

  /** Returns null if the node is not running or has not joined. */
  public @Nullable ClusterView getView() {
    return node == null ? null : node.getTopology().getView();
  }

  @Override
  public String toString() {
    return getAddress().name();
  }
}
