package dev.weir.cli.host;

import dev.weir.cli.api.CommandException;
import dev.weir.cli.host.HostDisk.SavedLayout;
import dev.weir.server.config.ConfigurationException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The names and directories of a host's nodes.
 *
 * <p>Invariant: a node keeps its name, index and directory across starts, whatever the cores or the
 * order of the disks. Every disk stores the whole layout, so a failed or replaced disk affects only
 * its own nodes.
 */
public record HostLayout(List<HostNode> nodes, MountPoints mountPoints) {
  private static final Logger LOG = LoggerFactory.getLogger(HostLayout.class);
  private static final int MAX_NODE_COUNT = 256;

  /** The collector's pauses grow with the nodes of a process (journal/shared-process.md). */
  private static final int MAX_PROCESS_NODE_COUNT = 6;

  private static final Duration DISK_TIMEOUT = Duration.ofSeconds(10);

  /** {@code diskNodeCount} nodes, this one included, share the file system of its directory. */
  public record HostNode(int index, String name, Path dataDirectory, int diskNodeCount) {}

  /**
   * The options that determine a layout. The defaults apply only at the first start.
   *
   * @param name the value of {@code --name}
   * @param nodeCount the value of {@code --nodes}
   */
  public record Request(
      List<Path> directories,
      @Nullable String name,
      Supplier<String> defaultName,
      @Nullable Integer nodeCount,
      int defaultNodeCount) {}

  /** Reads the disks, extends the layout, and saves it unless {@code validator} throws. */
  public static HostLayout open(Request request, Consumer<HostNode> validator) {
    List<Path> directories =
        request.directories().stream().map(path -> path.toAbsolutePath().normalize()).toList();
    if (Set.copyOf(directories).size() < directories.size()) {
      throw new ConfigurationException("--data-dir repeats a directory: " + directories);
    }
    List<HostDisk> disks = callOnDisks(directories, path -> () -> HostDisk.open(path));
    SavedLayout saved = selectLayout(request, disks);
    List<Path> nodeDisks = assignDisks(request, directories, disks, saved);

    Map<Path, Object> deviceIds = new HashMap<>();
    disks.forEach(disk -> deviceIds.put(disk.directory(), disk.deviceId()));
    List<Object> nodeDevices =
        nodeDisks.stream().map(path -> deviceIds.getOrDefault(path, path)).toList();
    List<HostNode> nodes = new ArrayList<>();
    for (int index = 0; index < nodeDisks.size(); index++) {
      nodes.add(
          new HostNode(
              index,
              saved.name() + "-" + index,
              HostDisk.getNodeDirectory(nodeDisks.get(index), index),
              Collections.frequency(nodeDevices, nodeDevices.get(index))));
    }
    nodes.forEach(validator);
    var updated = new SavedLayout(saved.name(), nodeDisks.stream().map(Path::toString).toList());
    MountPoints mountPoints = MountPoints.collect(disks);
    if (callOnDisks(disks, disk -> () -> disk.saveLayout(updated, mountPoints)).isEmpty()) {
      throw new CommandException("cannot write to any --data-dir: " + directories);
    }
    return new HostLayout(List.copyOf(nodes), mountPoints);
  }

  /**
   * Returns the nodes of each process. Only nodes of one disk share one, because a disk that stalls
   * can keep its process from exiting.
   */
  public List<List<HostNode>> groupByProcess() {
    Map<@Nullable Path, List<HostNode>> nodesByDisk = new LinkedHashMap<>();
    for (HostNode node : nodes) {
      nodesByDisk
          .computeIfAbsent(node.dataDirectory().getParent(), unused -> new ArrayList<>())
          .add(node);
    }
    List<List<HostNode>> groups = new ArrayList<>();
    for (List<HostNode> diskNodes : nodesByDisk.values()) {
      int nodeCount = diskNodes.size();
      int groupCount = (nodeCount + MAX_PROCESS_NODE_COUNT - 1) / MAX_PROCESS_NODE_COUNT;
      for (int index = 0; index < groupCount; index++) {
        groups.add(
            diskNodes.subList(
                index * nodeCount / groupCount, (index + 1) * nodeCount / groupCount));
      }
    }
    return groups;
  }

  /** A layout only grows, so the largest is the newest. */
  private static SavedLayout selectLayout(Request request, List<HostDisk> disks) {
    List<SavedLayout> layouts =
        disks.stream().map(HostDisk::savedLayout).filter(Objects::nonNull).toList();
    if (layouts.isEmpty() && disks.size() < request.directories().size()) {
      throw new CommandException(
          "the first start of a host needs every --data-dir, but not all of %s can be read"
              .formatted(request.directories()));
    }
    Set<String> names = new TreeSet<>(layouts.stream().map(SavedLayout::name).toList());
    if (names.size() > 1) {
      throw new ConfigurationException("the data directories belong to several hosts: " + names);
    }
    if (request.name() != null && !names.isEmpty() && !names.contains(request.name())) {
      throw new ConfigurationException(
          "--name is '%s', but the data directories belong to %s".formatted(request.name(), names));
    }
    return layouts.stream()
        .max(Comparator.comparingInt(layout -> layout.nodeDisks().size()))
        .orElseGet(
            () ->
                new SavedLayout(
                    Objects.requireNonNullElseGet(request.name(), request.defaultName()),
                    List.of()));
  }

  /**
   * Returns each node's disk: the one with its data, else its saved one, else the least used one.
   */
  private static List<Path> assignDisks(
      Request request, List<Path> directories, List<HostDisk> disks, SavedLayout saved) {
    NavigableMap<Integer, Path> assigned = findNodes(disks);
    List<Path> savedPaths = saved.nodeDisks().stream().map(Path::of).toList();
    Map<Path, Path> currentPaths = locateDisks(savedPaths, assigned, directories);
    for (int index = 0; index < savedPaths.size(); index++) {
      Path savedPath = savedPaths.get(index);
      if (assigned.computeIfAbsent(index, unused -> currentPaths.get(savedPath)) == null) {
        throw new ConfigurationException(
            "node %s-%d needs --data-dir %s; if that disk is destroyed, mount an empty one there"
                .formatted(saved.name(), index, savedPath));
      }
    }
    int minCount =
        (assigned.isEmpty() ? 0 : assigned.lastKey() + 1)
            + (int) directories.stream().filter(path -> !assigned.containsValue(path)).count();
    int nodeCount =
        Objects.requireNonNullElse(
            request.nodeCount(), assigned.isEmpty() ? request.defaultNodeCount() : minCount);
    if (nodeCount < minCount || nodeCount > MAX_NODE_COUNT) {
      throw new ConfigurationException(
          "--nodes must be from %d to %d, but is %d: a host keeps its nodes, and each disk needs one"
              .formatted(minCount, MAX_NODE_COUNT, nodeCount));
    }
    Comparator<Path> byNodeCount =
        Comparator.comparingInt(path -> Collections.frequency(assigned.values(), path));
    for (int index = 0; index < nodeCount; index++) {
      assigned.putIfAbsent(index, Collections.min(directories, byNodeCount));
    }
    return List.copyOf(assigned.values());
  }

  /**
   * Maps the saved path of each disk to its current one. A disk without nodes keeps its path,
   * unless another disk is mounted there: it then takes one that has no disk of the layout.
   */
  private static Map<Path, Path> locateDisks(
      List<Path> savedPaths, NavigableMap<Integer, Path> foundNodes, List<Path> directories) {
    Map<Path, Path> currentPaths = new HashMap<>();
    foundNodes
        .headMap(savedPaths.size())
        .forEach(
            (index, path) ->
                currentPaths.merge(
                    savedPaths.get(index),
                    path,
                    (old, next) -> next.equals(savedPaths.get(index)) ? next : old));
    List<Path> freePaths = new ArrayList<>(directories);
    freePaths.removeAll(foundNodes.values());
    List<Path> emptyDisks =
        savedPaths.stream()
            .distinct()
            .filter(path -> !currentPaths.containsKey(path) && directories.contains(path))
            .toList();
    for (Path path : emptyDisks) {
      if (freePaths.remove(path)) {
        currentPaths.put(path, path);
      }
    }
    for (Path path : emptyDisks) {
      currentPaths.computeIfAbsent(
          path, unused -> freePaths.isEmpty() ? path : freePaths.remove(0));
    }
    return currentPaths;
  }

  private static NavigableMap<Integer, Path> findNodes(List<HostDisk> disks) {
    NavigableMap<Integer, Path> found = new TreeMap<>();
    for (HostDisk disk : disks) {
      for (int index : disk.nodeIndexes()) {
        Path other = found.put(index, disk.directory());
        if (other != null) {
          throw new ConfigurationException(
              "%s and %s are directories of one node; move the outdated one away"
                  .formatted(
                      HostDisk.getNodeDirectory(other, index),
                      HostDisk.getNodeDirectory(disk.directory(), index)));
        }
      }
    }
    return found;
  }

  /** Runs the tasks in parallel, and omits the disks that fail or stall. */
  private static <T> List<HostDisk> callOnDisks(
      List<T> disks, Function<T, Callable<HostDisk>> createTask) {
    Map<T, Future<HostDisk>> tasks = new LinkedHashMap<>();
    for (T disk : disks) {
      var task = new FutureTask<>(createTask.apply(disk));
      tasks.put(disk, task);
      var thread = new Thread(task, "disk");
      thread.setDaemon(true);
      thread.start();
    }
    long deadlineNanos = System.nanoTime() + DISK_TIMEOUT.toNanos();
    List<HostDisk> results = new ArrayList<>();
    tasks.forEach(
        (disk, task) -> {
          try {
            results.add(task.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS));
          } catch (ExecutionException | TimeoutException e) {
            if (e.getCause() instanceof ConfigurationException invalid) {
              throw invalid;
            }
            LOG.error(
                "cannot use {}: {}",
                disk,
                String.valueOf(Objects.requireNonNullElse(e.getCause(), e)));
          } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CommandException("interrupted", e);
          }
        });
    return results;
  }
}
