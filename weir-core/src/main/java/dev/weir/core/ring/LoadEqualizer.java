package dev.weir.core.ring;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.Arrays;

/**
 * Brings every node's load within a tolerance of its target, one unit per step, along shortest
 * augmenting paths between ring neighbours. A balanced input is left unchanged.
 */
final class LoadEqualizer {
  /** The quantity to equalize: replicas, or first replicas. */
  interface Assignment {
    int getLoad(int node);

    /** Returns a partition whose unit of load can go from {@code from} to {@code to}, or -1. */
    int findMovablePartition(int from, int to);

    void moveUnit(int partitionIndex, int from, int to);
  }

  private static final int UNVISITED = -1;

  private final NodeLayout layout;
  private final Assignment assignment;
  private final double totalPerShare;
  private final double tolerance;
  private final int neighbourCount;
  private final int[] parents;

  /** Ordered pairs found to have no movable partition, since the current node was selected. */
  private final IntOpenHashSet blockedPairs = new IntOpenHashSet();

  private int node = -1;

  /** +1 while the current node receives load, -1 while it sheds load, 0 when it is finished. */
  private int direction;

  private int remainingAttempts;

  LoadEqualizer(NodeLayout layout, Assignment assignment, double totalPerShare, double tolerance) {
    this.layout = layout;
    this.assignment = assignment;
    this.totalPerShare = totalPerShare;
    this.tolerance = tolerance;
    this.neighbourCount = layout.getNeighbourCount(2 * layout.getSpan());
    this.parents = new int[layout.getActiveCount()];
  }

  /** Runs one step, and returns false once every node has been handled. */
  boolean runStep() {
    if (direction != 0) {
      if (remainingAttempts-- == 0 || !shiftUnit()) {
        direction = 0;
      }
      return true;
    }
    if (++node >= layout.getActiveCount()) {
      return false;
    }
    direction = getSlack(node, 1) < 0 ? 1 : getSlack(node, -1) < 0 ? -1 : 0;
    remainingAttempts = 2 * (int) Math.abs(getExcess(node)) + 2;
    blockedPairs.clear();
    return true;
  }

  private double getExcess(int candidate) {
    return assignment.getLoad(candidate) - layout.getShare(candidate) * totalPerShare;
  }

  /** Returns how many units {@code candidate} can give (sign +1) or take (-1) within tolerance. */
  private int getSlack(int candidate, int sign) {
    double target = layout.getShare(candidate) * totalPerShare;
    int load = assignment.getLoad(candidate);
    return sign > 0
        ? load - (int) Math.min(Math.floor(target + 1e-6), Math.ceil(target * (1 - tolerance)))
        : (int) Math.max(Math.ceil(target - 1e-6), Math.floor(target * (1 + tolerance))) - load;
  }

  /** Within tolerance the node approaches its target further, but only by direct moves. */
  private boolean shiftUnit() {
    boolean withinTolerance = getSlack(node, direction) >= 0;
    if (withinTolerance && getExcess(node) * direction > -0.5) {
      return false;
    }
    double minSurplus =
        withinTolerance ? getExcess(node) * direction + 1.5 : Double.NEGATIVE_INFINITY;
    Arrays.fill(parents, UNVISITED);
    parents[node] = node;
    IntArrayList frontier = IntArrayList.of(node);
    while (!frontier.isEmpty()) {
      int end = findPathEnd(frontier, minSurplus);
      if (end >= 0) {
        shiftAlongPath(end);
        return true;
      }
      frontier = withinTolerance ? new IntArrayList() : expandFrontier(frontier);
    }
    return false;
  }

  /** Returns the neighbour of {@code frontier} that best can give or take a unit, or -1. */
  private int findPathEnd(IntArrayList frontier, double minSurplus) {
    int best = -1;
    int bestParent = UNVISITED;
    double bestSurplus = minSurplus;
    for (int i = 0; i < frontier.size(); i++) {
      int parent = frontier.getInt(i);
      for (int index = 0; index < neighbourCount; index++) {
        int candidate = layout.getNeighbour(parent, index);
        double surplus = getExcess(candidate) * direction;
        if (parents[candidate] == UNVISITED
            && surplus > bestSurplus
            && getSlack(candidate, direction) > 0
            && findPartition(parent, candidate) >= 0) {
          best = candidate;
          bestParent = parent;
          bestSurplus = surplus;
        }
      }
    }
    if (best >= 0) {
      parents[best] = bestParent;
    }
    return best;
  }

  private IntArrayList expandFrontier(IntArrayList frontier) {
    var next = new IntArrayList();
    for (int i = 0; i < frontier.size(); i++) {
      int parent = frontier.getInt(i);
      for (int index = 0; index < neighbourCount; index++) {
        int candidate = layout.getNeighbour(parent, index);
        if (parents[candidate] == UNVISITED && findPartition(parent, candidate) >= 0) {
          parents[candidate] = parent;
          next.add(candidate);
        }
      }
    }
    return next;
  }

  private void shiftAlongPath(int end) {
    for (int child = end; child != node; child = parents[child]) {
      int parent = parents[child];
      int partitionIndex = findPartition(parent, child);
      if (partitionIndex < 0) {
        return; // An earlier move of this path changed the only partition that fitted.
      }
      assignment.moveUnit(
          partitionIndex, direction > 0 ? child : parent, direction > 0 ? parent : child);
    }
  }

  private int findPartition(int parent, int child) {
    int pair = parent * parents.length + child;
    if (blockedPairs.contains(pair)) {
      return -1;
    }
    int partitionIndex =
        direction > 0
            ? assignment.findMovablePartition(child, parent)
            : assignment.findMovablePartition(parent, child);
    if (partitionIndex < 0) {
      blockedPairs.add(pair);
    }
    return partitionIndex;
  }
}
