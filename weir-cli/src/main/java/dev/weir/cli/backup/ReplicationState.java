package dev.weir.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.weir.cli.api.CommandException;
import dev.weir.server.backup.BackupManifest;
import dev.weir.server.backup.SlotRange;
import dev.weir.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** The progress of one {@code weir replication run}, as its directory holds it. */
public record ReplicationState(
    Cluster source,
    Cluster target,
    SlotRange slots,
    List<Stream> streams,
    Confirmation confirmation) {
  private static final String FILE_NAME = "replication.json";
  private static final String METRICS_NAME = "replication.prom";

  /**
   * What the link knows of the target as a whole.
   *
   * @param targetCursor of the target's change feed, which expires it after a data loss; empty
   *     before the first check, or a placeholder of release 0.4.1
   * @param lossCount how often it has expired
   * @param answeredRequests the {@link WaitRequests} for which the target has every write that got
   *     {@code OK} or {@code HINTED} before the request
   * @param error why a request is not answered, or empty
   */
  public record Confirmation(
      String targetCursor, long lossCount, List<String> answeredRequests, String error) {
    static final Confirmation NONE = new Confirmation("", 0, List.of(), "");
  }

  /** {@code addresses} are those of its members, which a restart tries after the seeds. */
  public record Cluster(String id, List<String> addresses) {
    static final Cluster UNKNOWN = new Cluster("", List.of());

    static Cluster of(PageClient client) {
      return new Cluster(client.getClusterId(), client.listAddresses());
    }
  }

  /**
   * The part of a stream's full copy that is still to come.
   *
   * @param partitionCount counts back from the stream's last partition
   * @param afterKeys the last key that the first of them has copied, or none
   */
  public record PendingCopy(int partitionCount, List<byte[]> afterKeys) {}

  /**
   * The progress of one range of slots. The target has durably applied all of it. In a saved state,
   * {@link Confirmation#targetCursor} expires if it loses any.
   *
   * @param caughtUpAtMs the target has every write that got {@code OK} before this time; 0 until
   *     the first copy has ended
   * @param lossCount the {@link Confirmation#lossCount} at which the latest full copy began
   * @param error why the last step failed, or empty
   */
  public record Stream(
      SlotRange slots,
      String cursor,
      PendingCopy copy,
      long caughtUpAtMs,
      long keyCount,
      long lossCount,
      String error) {
    Stream withPositionOf(Stream other) {
      return new Stream(
          slots, other.cursor, other.copy, other.caughtUpAtMs, keyCount, other.lossCount, error);
    }

    Stream withCaughtUpTime(long timeMs) {
      return new Stream(slots, cursor, copy, timeMs, keyCount, lossCount, error);
    }
  }

  public static boolean exists(Path directory) {
    return Files.exists(directory.resolve(FILE_NAME));
  }

  public static ReplicationState readFrom(Path directory) {
    Path file = directory.resolve(FILE_NAME);
    try {
      JsonNode json = BackupManifest.JSON.readValue(file.toFile(), ObjectNode.class);
      // Release 0.4.0 wrote neither field.
      json.withObject("")
          .putIfAbsent("confirmation", BackupManifest.JSON.valueToTree(Confirmation.NONE));
      for (JsonNode stream : json.path("streams")) {
        if (stream instanceof ObjectNode fields) {
          fields.putIfAbsent("loss_count", LongNode.valueOf(0));
        }
      }
      return BackupManifest.JSON.treeToValue(json, ReplicationState.class);
    } catch (JacksonException e) {
      throw new CommandException(
          "%s is damaged: %s; delete it to copy all keys again"
              .formatted(file, e.getOriginalMessage()),
          e);
    } catch (IOException e) {
      throw new CommandException(
          "cannot read %s; pass the --dir of a `weir replication run` that has reached both clusters"
              .formatted(e.getMessage()),
          e);
    }
  }

  void writeTo(Path directory) throws IOException {
    DurableFiles.replaceFile(
        directory.resolve(FILE_NAME), BackupManifest.JSON.writeValueAsBytes(this));
  }

  /** Has a timestamp instead of the lag, which must keep rising after this process has ended. */
  void writeMetricsTo(Path directory) throws IOException {
    String labels = "{target=\"%s\",slots=\"%s\"}".formatted(target.id(), slots);
    DurableFiles.replaceFile(
        directory.resolve(METRICS_NAME),
        String.format(
                Locale.ROOT,
                """
        # TYPE weir_replication_caught_up_timestamp_seconds gauge
        weir_replication_caught_up_timestamp_seconds%1$s %2$.3f
        # TYPE weir_replication_uncopied_partitions gauge
        weir_replication_uncopied_partitions%1$s %3$d
        # TYPE weir_replication_keys_total counter
        weir_replication_keys_total%1$s %4$d
        """,
                labels,
                findCaughtUpAtMs() / 1e3,
                countUncopiedPartitions(),
                countKeys())
            .getBytes(UTF_8));
  }

  public long findCaughtUpAtMs() {
    return streams.stream().mapToLong(Stream::caughtUpAtMs).min().orElse(0);
  }

  public int countUncopiedPartitions() {
    return streams.stream().mapToInt(stream -> stream.copy.partitionCount).sum();
  }

  public long countKeys() {
    return streams.stream().mapToLong(Stream::keyCount).sum();
  }

  /** Returns the error of any stream or of the confirmation, or an empty string. */
  public String findError() {
    return streams.stream()
        .map(Stream::error)
        .filter(it -> !it.isEmpty())
        .findFirst()
        .orElse(confirmation.error());
  }
}
