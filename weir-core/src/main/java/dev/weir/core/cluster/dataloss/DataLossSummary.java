package dev.weir.core.cluster.dataloss;

import dev.weir.core.replication.catchup.DataLoss;
import dev.weir.core.ring.Placement;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The nodes' records of data loss, merged into one per partition. */
public record DataLossSummary(List<DataLoss> losses) {
  private static final int MAX_LISTED_COUNT = 10;

  public static DataLossSummary mergeRecords(Stream<DataLoss> records) {
    return new DataLossSummary(DataLoss.mergeByPartition(records));
  }

  /** Requires at least one loss. */
  public String describeLosses() {
    long firstMillis = losses.stream().mapToLong(DataLoss::detectedAtMillis).min().orElseThrow();
    long totalLossCount =
        losses.stream().filter(loss -> loss.nodes().size() >= Placement.REPLICA_COUNT).count();
    return ("acknowledged writes may be lost: the data on %s was erased, rolled back, corrupted or"
            + " removed at the same time (detected at %s). %d partitions lost all copies and %d"
            + " lost 2 of 3: %s. Next: restore or rewrite their keys (`weir status --json` lists"
            + " the partitions), then `weir repair acknowledge-loss`")
        .formatted(
            formatList(DataLoss.listNodes(losses)),
            Instant.ofEpochMilli(firstMillis).truncatedTo(ChronoUnit.SECONDS),
            totalLossCount,
            losses.size() - totalLossCount,
            formatList(losses.stream().map(DataLoss::partitionIndex).toList()));
  }

  public static String formatList(Collection<?> items) {
    return items.stream()
            .limit(MAX_LISTED_COUNT)
            .map(String::valueOf)
            .collect(Collectors.joining(", "))
        + (items.size() > MAX_LISTED_COUNT
            ? " and " + (items.size() - MAX_LISTED_COUNT) + " more"
            : "");
  }
}
