package dev.weir.cli.backup;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.NodeAddress;
import dev.weir.cli.api.RequestRefusedException;
import dev.weir.core.codec.Codec;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.backup.ChangedStates;
import dev.weir.core.request.backup.Export;
import dev.weir.core.request.backup.RestoreCheck;
import dev.weir.core.request.backup.RestorePage;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.ring.Placement;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.PartRequest;
import dev.weir.server.backup.BackupManifest;
import dev.weir.server.backup.SlotRange;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends each page request to a replica of its partition, and repeats it on other nodes until the
 * timeout. Any node serves any page, so an outdated layout costs only a network hop. Thread-safe.
 */
public class PageClient {
  static final String NOW_CURSOR = "NOW";

  /** Longer than a node waits for one replica, so that its answer arrives. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(30);

  /** Longer than a node waits for the members' delivery reports. */
  private static final Duration OTHER_NODE_TIMEOUT = Duration.ofSeconds(4);

  private static final Duration HOLD_TIMEOUT = Duration.ofSeconds(2);
  private static final long RETRY_DELAY_MS = 500;
  private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long LAYOUT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(10);
  private static final int HTTP_TOO_MANY_REQUESTS = 429;
  private static final String LAYOUT_PATH = "/v1/backup/layout";

  private final Duration timeout;
  private final String clusterId;
  private final long stampOffsetMs;
  private final long clockOffsetMs;
  private final int formatVersion;
  private final AtomicLong layoutTimeNanos = new AtomicLong(System.nanoTime());
  private final Map<NodeAddress, Long> failureTimesNanos = new ConcurrentHashMap<>();
  private final Set<NodeAddress> holdAddresses = ConcurrentHashMap.newKeySet();

  /** By partition: the nodes that had the only copy of a write which this client has read. */
  private final Map<Integer, Set<String>> soleHolders = new ConcurrentHashMap<>();

  private volatile AdminClient seed;

  /** Until then a link's requests get {@link #REQUEST_TIMEOUT}. */
  private volatile long busyUntilNanos = System.nanoTime();

  private volatile List<List<NodeAddress>> replicas = List.of();
  private final @Nullable ClusterSeeds linkSeeds;

  /** The timeout of {@code client} bounds all attempts at one page together. */
  public PageClient(AdminClient client) {
    this(client, /* linkSeeds= */ null);
  }

  /** A link also tries {@code linkSeeds}, and reads their credentials again after a failure. */
  PageClient(AdminClient client, @Nullable ClusterSeeds linkSeeds) {
    this.linkSeeds = linkSeeds;
    timeout = client.timeout();
    seed = client.withTimeout(Collections.min(List.of(timeout, REQUEST_TIMEOUT)));
    JsonNode layout = seed.get(LAYOUT_PATH);
    clusterId = layout.path("cluster_id").asText();
    stampOffsetMs = layout.path("stamp_offset_ms").asLong(BackupSource.NO_OFFSET);
    long nowMs = System.currentTimeMillis();
    clockOffsetMs = layout.path("time_ms").asLong(nowMs) - nowMs;
    formatVersion = layout.path("format_version").asInt();
    replicas = parseReplicas(layout);
  }

  /**
   * Returns the cluster's wall time. A restore derives the source's stamp clock from it, so a fast
   * host clock must not set it.
   */
  Instant getClusterTime() {
    return Instant.ofEpochMilli(System.currentTimeMillis() + clockOffsetMs);
  }

  /** The nodes of an earlier release would give the writers an origin, or fail to decode a page. */
  void requireCurrentFormat() {
    if (formatVersion < BackupManifest.FORMAT_VERSION) {
      throw new CommandException(
          "%s runs a release before 0.5.0, which cannot merge this command's pages; upgrade that cluster first"
              .formatted(seed.address()));
    }
  }

  /** Returns the gaps of {@link dev.weir.core.request.backup.DeliveryCheck#findGaps}. */
  JsonNode checkDelivery(long checkId, int firstIndex, int lastIndex) {
    return callWithRetries(
        firstIndex, client -> requestGaps(client, checkId, firstIndex, lastIndex));
  }

  /**
   * As {@link #checkDelivery}, but it makes one attempt on another node, which {@code pollIndex}
   * selects in rotation. Returns an empty result if that fails.
   */
  Optional<JsonNode> checkDeliveryOnOtherNode(
      long checkId, int firstIndex, int lastIndex, int pollIndex) {
    List<NodeAddress> addresses =
        listCandidates(firstIndex).stream()
            .skip(1)
            .filter(address -> !failureTimesNanos.containsKey(address))
            .toList();
    if (addresses.isEmpty()) {
      return Optional.empty();
    }
    NodeAddress address = addresses.get(Math.floorMod(pollIndex, addresses.size()));
    AdminClient client = seed.withAddress(address).withTimeout(OTHER_NODE_TIMEOUT);
    try {
      return Optional.of(requestGaps(client, checkId, firstIndex, lastIndex));
    } catch (CommandException e) {
      failureTimesNanos.put(address, System.nanoTime());
      return Optional.empty();
    }
  }

  private JsonNode requestGaps(AdminClient client, long checkId, int firstIndex, int lastIndex) {
    Map<String, Object> parameters =
        Map.of("cluster_id", clusterId, "id", checkId, "first", firstIndex, "last", lastIndex);
    return client.post("/v1/backup/delivery", parameters).required("gaps");
  }

  /**
   * As {@link #readChanges}, but it only advances {@code cursor}, which expires after a loss or a
   * rollback.
   */
  ChangedStates skipChanges(SlotRange slots, String cursor) {
    return readChanges(slots, cursor, Map.of("probe", true));
  }

  /** Returns {@code cursor} so that it also expires if a state that was exported since is lost. */
  String confirmExport(SlotRange slots, String cursor) {
    Set<String> holders =
        soleHolders.getOrDefault(
            SlotRange.getPartitionIndex(slots.first(), getPartitionCount()), Set.of());
    return readChanges(
            slots, cursor, Map.of("confirm", true, "sole_holders", String.join(",", holders)))
        .cursor();
  }

  private <T> T acceptExport(
      int partitionIndex, AdminClient client, byte[] reply, Codec<Export<T>> codec) {
    Export<T> export = decodeReply(client, reply, bytes -> BackupPage.decodeBody(codec, bytes));
    for (NodeId node : export.soleHolders()) {
      soleHolders
          .computeIfAbsent(partitionIndex, unused -> ConcurrentHashMap.newKeySet())
          .add(node.name());
    }
    return export.content();
  }

  String getClusterId() {
    return clusterId;
  }

  long getStampOffsetMs() {
    return stampOffsetMs;
  }

  Duration getTimeout() {
    return timeout;
  }

  int getPartitionCount() {
    return replicas.size();
  }

  /** Lists the nodes that are replicas in the latest layout. */
  List<String> listAddresses() {
    return replicas.stream().flatMap(List::stream).distinct().map(NodeAddress::toString).toList();
  }

  BackupPage readPage(int partitionIndex, @Nullable Key afterKey) {
    Map<String, Object> parameters = createParameters(partitionIndex);
    if (afterKey != null) {
      parameters.put("after", HexFormat.of().formatHex(afterKey.getBytes()));
    }
    return callWithRetries(
        partitionIndex,
        client ->
            acceptExport(
                partitionIndex,
                client,
                client.getBytes("/v1/backup/page", parameters),
                Export.PAGE_CODEC));
  }

  /** Throws {@link CursorExpiredException} if only a full copy can follow {@code cursor}. */
  ChangedStates readChanges(SlotRange slots, String cursor, long blockMs) {
    return readChanges(slots, cursor, blockMs > 0 ? Map.of("block", blockMs) : Map.of());
  }

  /** As {@link #readChanges}, but the changes before {@code startStampMs} yield to clients. */
  ChangedStates readIncrementPage(
      SlotRange slots, String cursor, long blockMs, long startStampMs, long previousStampMs) {
    Map<String, Object> options = new HashMap<>(blockMs > 0 ? Map.of("block", blockMs) : Map.of());
    options.put("yield_before", startStampMs);
    options.put("previous_stamp", previousStampMs);
    return readChanges(slots, cursor, options);
  }

  private ChangedStates readChanges(SlotRange slots, String cursor, Map<String, ?> options) {
    Map<String, Object> parameters = new HashMap<>(options);
    parameters.putAll(Map.of("cluster_id", clusterId, "slots", slots, "cursor", cursor));
    try {
      return callWithRetries(
          SlotRange.getPartitionIndex(slots.first(), getPartitionCount()),
          client ->
              decodeReply(
                  client,
                  client.getBytes("/v1/backup/changes", parameters),
                  ChangedStates::fromBytes));
    } catch (RequestRefusedException e) {
      throw e.getHttpStatus() == HttpURLConnection.HTTP_GONE ? new CursorExpiredException(e) : e;
    }
  }

  KeyState readPart(int partitionIndex, PartRequest request) {
    byte[] body = BackupPage.encodeBody(PartRequest.CODEC, request, /* expectedBytes= */ 0);
    return callWithRetries(
        partitionIndex,
        client ->
            acceptExport(
                partitionIndex,
                client,
                client.exchangeBytes("/v1/backup/part", Map.of("cluster_id", clusterId), body),
                Export.PART_CODEC));
  }

  private static <T> T decodeReply(AdminClient client, byte[] bytes, Function<byte[], T> decoder) {
    try {
      return decoder.apply(bytes);
    } catch (IllegalArgumentException e) {
      throw new CommandException("reply of " + client.address() + ": " + e.getMessage(), e);
    }
  }

  BackupPage checkRestore(int partitionIndex, RestoreCheck check) {

    byte[] body = check.toBytes();
    return callWithRetries(
        partitionIndex,
        client ->
            decodeReply(
                client,
                client.exchangeBytes("/v1/restore/check", createParameters(partitionIndex), body),
                BackupPage::fromBytes));
  }

  /**
   * Returns once the entries are durable on a quorum, with the count of values presumed replaced.
   */
  long restorePage(int partitionIndex, RestorePage page) {

    byte[] bytes = page.toBytes();
    return callWithRetries(
            partitionIndex,
            client -> client.postBytes("/v1/restore/page", createParameters(partitionIndex), bytes))
        .path("presumed_replaced_count")
        .asLong();
  }

  /** Tells several nodes, of which one suffices. A node that is down stops collection by itself. */
  void setHold(long holdId, long durationMs) {
    Map<String, Object> parameters =
        Map.of("cluster_id", clusterId, "id", holdId, "duration_ms", durationMs);
    holdAddresses.addAll(listCandidates(0));
    for (NodeAddress address : holdAddresses) {
      try {
        seed.withAddress(address).withTimeout(HOLD_TIMEOUT).post("/v1/restore/hold", parameters);
      } catch (CommandException e) {
        failureTimesNanos.put(address, System.nanoTime());
      }
    }
  }

  private Map<String, Object> createParameters(int partitionIndex) {
    return new HashMap<>(Map.of("cluster_id", clusterId, "partition", partitionIndex));
  }

  private <T> T callWithRetries(int partitionIndex, Function<AdminClient, T> request) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (true) {
      CommandException failure = null;
      List<NodeAddress> candidates = listCandidates(partitionIndex);
      int refusalCount = 0;
      for (NodeAddress address : candidates) {
        AdminClient client = seed.withAddress(address);
        try {
          T result = sendRequest(client, request);
          refreshLayoutIfDue(client);
          return result;
        } catch (CommandException e) {
          reloadCredentials();
          if (e instanceof RequestRefusedException refusal
              && !isTransient(refusal)
              && (!mayDependOnNode(refusal)
                  || ++refusalCount == Math.min(candidates.size(), Placement.REPLICA_COUNT))) {
            throw e;
          }
          failureTimesNanos.put(address, System.nanoTime());
          // A node's own account names the replicas that are missing; a connection error does not.
          failure = failure instanceof RequestRefusedException ? failure : e;
          if (System.nanoTime() - deadlineNanos >= 0) {
            throw new CommandException(
                "no progress on partition %d for %d s: %s"
                    .formatted(partitionIndex, timeout.toSeconds(), failure.getMessage()),
                failure);
          }
        }
      }
      try {
        Thread.sleep(RETRY_DELAY_MS);
      } catch (InterruptedException e) {
        throw new CommandException("interrupted", e);
      }
    }
  }

  /**
   * A link's short timeout is for a paused node, which it then avoids. A busy cluster still runs an
   * abandoned request, so repeating requests at that timeout would use up its whole budget.
   */
  private <T> T sendRequest(AdminClient client, Function<AdminClient, T> request) {
    long startNanos = System.nanoTime();
    boolean isBusy = linkSeeds != null && startNanos - busyUntilNanos < 0;
    try {
      return request.apply(isBusy ? client.withTimeout(REQUEST_TIMEOUT) : client);
    } finally {
      if (System.nanoTime() - startNanos > client.timeout().toNanos() / 2) {
        busyUntilNanos = System.nanoTime() + REQUEST_TIMEOUT.toNanos();
      }
    }
  }

  private void reloadCredentials() {
    if (linkSeeds != null) {
      seed = linkSeeds.reloadClient().withAddress(seed.address()).withTimeout(seed.timeout());
    }
  }

  /** A conflict means that the address has passed to another cluster; other nodes still serve. */
  static boolean isTransient(RequestRefusedException refusal) {
    int status = refusal.getHttpStatus();
    return status == HttpURLConnection.HTTP_UNAVAILABLE
        || status == HttpURLConnection.HTTP_CONFLICT
        || status == HTTP_TOO_MANY_REQUESTS;
  }

  /** One node can have another password, another program on its port or an internal error. */
  private static boolean mayDependOnNode(RequestRefusedException refusal) {
    int status = refusal.getHttpStatus();
    return status == HttpURLConnection.HTTP_UNAUTHORIZED
        || status == HttpURLConnection.HTTP_FORBIDDEN
        || status == HttpURLConnection.HTTP_NOT_FOUND
        || status >= HttpURLConnection.HTTP_INTERNAL_ERROR;
  }

  /** Returns the replicas and then {@code --host}, with those that failed lately at the end. */
  private List<NodeAddress> listCandidates(int partitionIndex) {
    Set<NodeAddress> addresses = new LinkedHashSet<>(replicas.get(partitionIndex));
    addresses.add(seed.address());
    if (linkSeeds != null) {
      addresses.addAll(linkSeeds.getAddresses());
    }
    List<NodeAddress> candidates = new ArrayList<>(addresses);
    long nowNanos = System.nanoTime();
    failureTimesNanos.values().removeIf(nanos -> nowNanos - nanos > AVOIDANCE_NANOS);
    Map<NodeAddress, Long> failures = Map.copyOf(failureTimesNanos);
    candidates.sort(
        Comparator.comparingLong(
            address -> failures.getOrDefault(address, nowNanos - 2 * AVOIDANCE_NANOS) - nowNanos));
    return candidates;
  }

  private void refreshLayoutIfDue(AdminClient client) {
    long timeNanos = layoutTimeNanos.get();
    long nowNanos = System.nanoTime();
    if (nowNanos - timeNanos > LAYOUT_LIFETIME_NANOS
        && layoutTimeNanos.compareAndSet(timeNanos, nowNanos)) {
      client
          .getIfAvailable(LAYOUT_PATH)
          .filter(layout -> layout.path("cluster_id").asText().equals(clusterId))
          .ifPresent(layout -> replicas = parseReplicas(layout));
    }
  }

  private static List<List<NodeAddress>> parseReplicas(JsonNode layout) {
    Map<String, NodeAddress> addresses = new HashMap<>();
    for (JsonNode node : layout.path("nodes")) {
      addresses.put(
          node.path("name").asText(),
          new NodeAddress(node.path("host").asText(), node.path("client_port").asInt()));
    }
    List<List<NodeAddress>> partitions = new ArrayList<>();
    for (JsonNode names : layout.path("replicas")) {
      List<NodeAddress> partition = new ArrayList<>();
      for (JsonNode name : names) {
        NodeAddress address = addresses.get(name.asText());
        if (address != null) {
          partition.add(address);
        }
      }
      partitions.add(partition);
    }
    return partitions;
  }
}
