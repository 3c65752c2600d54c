package dev.weir.cli.demo;

import dev.weir.cli.api.CommandException;
import dev.weir.cli.local.ClusterOptions;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;

/**
 * The cluster and the load that fit a machine.
 *
 * @param nodeCount without the spare node that the hung transfers go to
 * @param firstPinnedCpu present if each node gets its own CPUs, from this one on
 */
record DemoSizing(int coreCount, int nodeCount, int writeRate, OptionalInt firstPinnedCpu) {
  static final int CPUS_PER_NODE = 2;
  static final int FULL_NODE_COUNT = 6;
  static final int FULL_WRITE_RATE = 20_000;

  /** The nodes, the spare node and the load generator. */
  static final int FULL_CORE_COUNT = (FULL_NODE_COUNT + 2) * CPUS_PER_NODE;

  /** Three replicas and a fallback. */
  private static final int MIN_NODE_COUNT = 4;

  private static final int MIN_CORE_COUNT_FOR_ALL_NODES = 8;
  private static final int WRITE_RATE_PER_SHARED_CORE = 500;

  /** At a rate too low for batching, each write wakes about a dozen threads; journal/demo.md. */
  private static final int WRITE_RATE_PER_SCARCE_CORE = 75;

  private static final int MIN_BUSY_CORE_COUNT = 2;

  /** On a busy host, sizes for the cores that other processes leave, and pins nothing. */
  static DemoSizing forHost(HostLoad load) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    if (!load.isBusy()) {
      return forMachine(coreCount, findFirstCpu(coreCount));
    }
    int freeCount = Math.max(MIN_BUSY_CORE_COUNT, load.countFreeCpus());
    return forMachine(Math.min(coreCount, freeCount), OptionalInt.empty());
  }

  static DemoSizing forMachine(int coreCount, OptionalInt firstCpu) {
    if (coreCount >= FULL_CORE_COUNT) {
      return new DemoSizing(coreCount, FULL_NODE_COUNT, FULL_WRITE_RATE, firstCpu);
    }
    return coreCount >= MIN_CORE_COUNT_FOR_ALL_NODES
        ? new DemoSizing(
            coreCount, FULL_NODE_COUNT, coreCount * WRITE_RATE_PER_SHARED_CORE, OptionalInt.empty())
        : new DemoSizing(
            coreCount, MIN_NODE_COUNT, coreCount * WRITE_RATE_PER_SCARCE_CORE, OptionalInt.empty());
  }

  /** Gives each node at least 64 hash trees, also after the spare node has joined. */
  int getPartitionCount() {
    return nodeCount == MIN_NODE_COUNT ? 128 : 256;
  }

  /** With fewer cores than JVMs, optimizing compilers would take most of the CPU time. */
  boolean needsSmallNodes() {
    return coreCount < MIN_CORE_COUNT_FOR_ALL_NODES;
  }

  /** The nodes accept injected faults, and never abort a hung transfer. */
  ClusterOptions createClusterOptions(int basePort, Map<String, String> settings) {
    Map<String, String> allSettings = new TreeMap<>(settings);
    allSettings.put("fault_injection.enabled", "true");
    allSettings.put("transfer.stall_timeout_ms", "off");
    return new ClusterOptions(
        nodeCount,
        basePort,
        getPartitionCount(),
        allSettings,
        firstPinnedCpu.isPresent() ? CPUS_PER_NODE : 0,
        firstPinnedCpu.orElse(0),
        needsSmallNodes());
  }

  String describe() {
    if (coreCount < FULL_CORE_COUNT) {
      return "%d cores: scaled down to %d nodes that share them (the full size needs %d cores)"
          .formatted(coreCount, nodeCount, FULL_CORE_COUNT);
    }
    return "%d cores: full size, %d nodes %s"
        .formatted(
            coreCount,
            nodeCount,
            firstPinnedCpu.isPresent()
                ? "with " + CPUS_PER_NODE + " cores each"
                : "that share them");
  }

  /** Moves this process, which generates the load, off the nodes' CPUs. */
  void pinLoadGenerator() {
    if (firstPinnedCpu.isEmpty()) {
      return;
    }
    int firstCpu = firstPinnedCpu.getAsInt();
    String cpus = (firstCpu + (nodeCount + 1) * CPUS_PER_NODE) + "-" + (firstCpu + coreCount - 1);
    try {
      new ProcessBuilder("taskset", "-a", "-c", "-p", cpus, "" + ProcessHandle.current().pid())
          .redirectOutput(ProcessBuilder.Redirect.DISCARD)
          .redirectError(ProcessBuilder.Redirect.INHERIT)
          .start()
          .onExit()
          .join();
    } catch (IOException e) {
      throw new CommandException("cannot run taskset: " + e.getMessage(), e);
    }
  }

  /** Present if this process may use exactly one range of {@code coreCount} CPUs. */
  private static OptionalInt findFirstCpu(int coreCount) {
    BigInteger cpuMask = HostLoad.ALLOWED_CPUS;
    int firstCpu = cpuMask.getLowestSetBit();
    boolean isOneRange =
        cpuMask.bitCount() == coreCount && cpuMask.bitLength() - firstCpu == coreCount;
    return isOneRange ? OptionalInt.of(firstCpu) : OptionalInt.empty();
  }
}
