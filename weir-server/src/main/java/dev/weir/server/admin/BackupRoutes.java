package dev.weir.server.admin;

import static dev.weir.server.admin.OperatorRouter.requireNumber;

import dev.weir.core.codec.Codec;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.watermark.CollectionHolds;
import dev.weir.core.request.backup.BackupCoordinator;
import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.backup.ChangedStates;
import dev.weir.core.request.backup.ClockJumpException;
import dev.weir.core.request.backup.DeliveryCheck;
import dev.weir.core.request.backup.Export;
import dev.weir.core.request.backup.LargeKeyException;
import dev.weir.core.request.backup.RestoreCheck;
import dev.weir.core.request.backup.RestorePage;
import dev.weir.core.request.feed.ChangeCoordinator;
import dev.weir.core.request.feed.ChangeCursor;
import dev.weir.core.request.feed.ChangeQuery;
import dev.weir.core.request.feed.ChangeResult;
import dev.weir.core.request.feed.ProbeCursors;
import dev.weir.core.request.range.FutureCallback;
import dev.weir.core.request.range.RangeException;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Member;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.PartRequest;
import dev.weir.server.backup.BackupManifest;
import dev.weir.server.data.ChangeArguments;
import dev.weir.server.data.ReadScope;
import dev.weir.server.data.ScanArguments;
import dev.weir.server.http.DataRoutes;
import dev.weir.server.http.HttpCall;
import dev.weir.server.http.HttpError;
import dev.weir.server.http.HttpReply;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The operator API behind {@code weir backup} and {@code weir restore}; see docs/backup.md. */
final class BackupRoutes {
  /**
   * @param clusterId hexadecimal, since it can exceed 2^53
   * @param timeMs the cluster's wall time, to which {@code stampOffsetMs} refers
   * @param formatVersion that of the pages which this node exports and merges
   * @param replicas the node names of each partition
   */
  record Layout(
      String clusterId,
      long stampOffsetMs,
      long timeMs,
      int formatVersion,
      List<NodeAddress> nodes,
      List<List<String>> replicas) {}

  record NodeAddress(String name, String host, int clientPort) {}

  /** Holds the metadata of 16,000 values with the longest writer ids. */
  private static final int MAX_PART_REQUEST_BYTES = 4 << 20;

  private final BackupCoordinator coordinator;
  private final DeliveryCheck delivery;
  private final ChangeCoordinator changes;
  private final CollectionHolds holds;
  private final Supplier<ClusterView> views;

  BackupRoutes(
      BackupCoordinator coordinator,
      DeliveryCheck delivery,
      ChangeCoordinator changes,
      CollectionHolds holds,
      Supplier<ClusterView> views) {
    this.delivery = delivery;
    this.holds = holds;
    this.changes = changes;
    this.coordinator = coordinator;
    this.views = views;
  }

  void addRoutes(OperatorRouter router) {
    router.addQuery(
        "/v1/backup/layout",
        call -> CompletableFuture.completedFuture(describeLayout(views.get())));
    router.addBulkRoute(
        "GET", "/v1/backup/page", Set.of("cluster_id", "partition", "after"), 0, this::readPage);
    router.addBulkRoute(
        "POST", "/v1/backup/part", Set.of("cluster_id"), MAX_PART_REQUEST_BYTES, this::readPart);
    router.addBulkRoute(
        "GET",
        "/v1/backup/changes",
        Set.of(
            "cluster_id",
            "slots",
            "cursor",
            "block",
            "probe",
            "yield_before",
            "previous_stamp",
            "confirm",
            "sole_holders"),
        0,
        this::readChanges);
    router.addBulkRoute(
        "POST",
        "/v1/restore/page",
        Set.of("cluster_id", "partition"),
        BackupPage.MAX_ENCODED_BYTES,
        this::restorePage);
    router.addBulkRoute(
        "POST",
        "/v1/restore/check",
        Set.of("cluster_id", "partition"),
        BackupPage.MAX_ENCODED_BYTES,
        this::checkRestore);
    router.addBulkRoute(
        "POST",
        "/v1/backup/delivery",
        Set.of("cluster_id", "id", "first", "last"),
        0,
        this::checkDelivery);
    router.addBulkRoute(
        "POST", "/v1/restore/hold", Set.of("cluster_id", "id", "duration_ms"), 0, this::setHold);
  }

  private CompletableFuture<HttpReply> checkDelivery(HttpCall call) {
    ClusterView view = requireCluster(call);
    int firstIndex = (int) requireNumber(call, "first", 0, view.getPartitionCount() - 1);
    int lastIndex = (int) requireNumber(call, "last", firstIndex, view.getPartitionCount() - 1);
    return delivery
        .findGaps(view, requireNumber(call, "id", 0, Long.MAX_VALUE), firstIndex, lastIndex)
        .thenApply(gaps -> HttpReply.ofJson(200, Map.of("gaps", gaps)));
  }

  private CompletableFuture<HttpReply> setHold(HttpCall call) {
    requireCluster(call);
    long durationMs = requireNumber(call, "duration_ms", 0, CollectionHolds.MAX_DURATION_MS);
    holds.setHold(requireNumber(call, "id", 0, Long.MAX_VALUE), durationMs);
    return CompletableFuture.completedFuture(
        HttpReply.ofJson(200, Map.of("duration_ms", durationMs)));
  }

  private CompletableFuture<HttpReply> readPage(HttpCall call) {
    ClusterView view = requireCluster(call);
    String afterHex = call.getParameter("after");
    Key afterKey =
        afterHex == null
            ? null
            : parseInput("after", () -> new Key(HexFormat.of().parseHex(afterHex)));
    return coordinator
        .exportPage(view, getPartitionIndex(call, view), afterKey)
        .thenApply(page -> createReply(Export.PAGE_CODEC, page, page.content().getCostBytes()))
        .exceptionallyCompose(BackupRoutes::reportRefusal);
  }

  /** Gives a status without a retry to the failures that every node would repeat. */
  private static CompletableFuture<HttpReply> reportRefusal(Throwable failure) {
    Throwable cause = OperationException.unwrap(failure);
    String message = String.valueOf(cause.getMessage());
    if (cause instanceof LargeKeyException) {
      return CompletableFuture.failedFuture(new HttpError(413, "TOOLARGE", message));
    }
    return CompletableFuture.failedFuture(
        cause instanceof ClockJumpException ? new HttpError(422, "REFUSED", message) : failure);
  }

  /** Returns 0 if {@code call} lacks the parameter. */
  private static long parseStampMs(HttpCall call, String name) {
    return call.parameters().containsKey(name)
        ? parseInput(name, () -> Long.parseLong(call.requireParameter(name)))
        : 0;
  }

  private CompletableFuture<HttpReply> readChanges(HttpCall call) {
    ClusterView view = requireCluster(call);
    boolean isProbe = call.getFlag("probe");
    long startStampMs = coordinator.getStampMs();
    long incrementStampMs = parseStampMs(call, "yield_before");
    long previousStampMs = parseStampMs(call, "previous_stamp");
    ScanArguments selection = DataRoutes.parseScanArguments(call, null);
    var arguments =
        new ChangeArguments(
            call.requireBytes("cursor"),
            isProbe
                ? new ScanArguments(
                    selection.firstSlot(),
                    selection.lastSlot(),
                    ProbeCursors.createGlob(),
                    false,
                    null,
                    null)
                : selection,
            call.parameters().get("block"));
    ChangeQuery query = arguments.toQuery(ReadScope.ALL);
    if (query.startsWithScan()) {
      throw HttpError.createBadRequest("the first cursor must be NOW");
    }
    var callback = new FutureCallback<ChangeResult>();
    changes.readChanges(
        call.getFlag("confirm")
            ? query.toConfirmationQuery(parseSoleHolders(call), startStampMs)
            : query.toBackupQuery(),
        call.deadlineStartNanos(),
        callback);
    return callback
        .future
        .handle(
            (result, failure) -> {
              if (failure instanceof RangeException error) {
                throw HttpError.of(error.getCode(), String.valueOf(error.getMessage()));
              }
              ChangeCursor cursor =
                  isProbe
                      ? ProbeCursors.advanceResolvedStamp(result.cursor(), startStampMs)
                      : result.cursor();
              return ChangedStates.of(
                      cursor.encodeToken(), coordinator.describeSource(view), result.states())
                  .withRestart(
                      isProbe
                          && query.cursor() != null
                          && ProbeCursors.hasRestart(query.cursor(), cursor));
            })
        .thenCompose(
            body ->
                (incrementStampMs == 0
                        ? CompletableFuture.<Void>completedFuture(null)
                        : coordinator.awaitAdmission(
                            body.page(), incrementStampMs, previousStampMs))
                    .thenApply(
                        admitted ->
                            new HttpReply(
                                200,
                                "application/octet-stream",
                                body::toBytes,
                                body.page().getCostBytes())));
  }

  private CompletableFuture<HttpReply> readPart(HttpCall call) {
    ClusterView view = requireCluster(call);
    return coordinator
        .exportPart(
            view, parseInput("body", () -> BackupPage.decodeBody(PartRequest.CODEC, call.body())))
        .thenApply(
            part ->
                createReply(
                    Export.PART_CODEC,
                    part,
                    part.content().getValueBytes(version -> version.value() != null)));
  }

  private CompletableFuture<HttpReply> restorePage(HttpCall call) {
    ClusterView view = requireCluster(call);
    int partitionIndex = getPartitionIndex(call, view);
    RestorePage body = parseInput("body", () -> RestorePage.fromBytes(call.body()));
    List<KeyEntry> entries = body.page().entries();
    requirePartition(view, partitionIndex, entries);
    return coordinator
        .restoreEntries(view, partitionIndex, body)
        .thenApply(
            count ->
                HttpReply.ofJson(
                    200, Map.of("key_count", entries.size(), "presumed_replaced_count", count)))
        .exceptionallyCompose(BackupRoutes::reportRefusal);
  }

  private CompletableFuture<HttpReply> checkRestore(HttpCall call) {
    ClusterView view = requireCluster(call);
    int partitionIndex = getPartitionIndex(call, view);
    RestoreCheck check = parseInput("body", () -> RestoreCheck.fromBytes(call.body()));
    requirePartition(view, partitionIndex, check.entries());
    return coordinator
        .checkRestore(view, partitionIndex, check)
        .thenApply(BackupRoutes::createReply)
        .exceptionallyCompose(BackupRoutes::reportRefusal);
  }

  private static HttpReply createReply(BackupPage page) {
    return new HttpReply(200, "application/octet-stream", page::toBytes, page.getCostBytes());
  }

  private static <T> HttpReply createReply(Codec<T> codec, T value, long resultBytes) {
    return new HttpReply(
        200,
        "application/octet-stream",
        () -> BackupPage.encodeBody(codec, value, resultBytes),
        resultBytes);
  }

  private static List<NodeId> parseSoleHolders(HttpCall call) {
    String names = call.getParameter("sole_holders");
    return names == null
        ? List.of()
        : Arrays.stream(names.split(",")).filter(it -> !it.isEmpty()).map(NodeId::new).toList();
  }

  private static void requirePartition(
      ClusterView view, int partitionIndex, List<KeyEntry> entries) {
    for (KeyEntry entry : entries) {
      if (view.getPartitionIndex(entry.key().getSlot()) != partitionIndex) {
        throw HttpError.createBadRequest(
            "a key of slot %d is outside partition %d"
                .formatted(entry.key().getSlot(), partitionIndex));
      }
    }
  }

  /** An address can pass to another cluster's node during a command that runs for hours. */
  private ClusterView requireCluster(HttpCall call) {
    ClusterView view = views.get();
    if (!call.requireParameter("cluster_id").equals(formatClusterId(view))) {
      throw new HttpError(409, "REFUSED", "this node has cluster_id " + formatClusterId(view));
    }
    return view;
  }

  private static int getPartitionIndex(HttpCall call, ClusterView view) {
    return (int) requireNumber(call, "partition", 0, view.getPartitionCount() - 1);
  }

  private static <T> T parseInput(String name, Supplier<T> parser) {
    try {
      return parser.get();
    } catch (IllegalArgumentException e) {
      throw HttpError.createBadRequest("invalid " + name + ": " + e.getMessage());
    }
  }

  private static String formatClusterId(ClusterView view) {
    return HexFormat.of().toHexDigits(view.getClusterId());
  }

  private Layout describeLayout(ClusterView view) {
    List<NodeDescriptor> nodes = view.getMembers().stream().map(Member::descriptor).toList();
    return new Layout(
        formatClusterId(view),
        coordinator.getStampOffsetMs(),
        coordinator.describeSource(view).startedAtMs(),
        BackupManifest.FORMAT_VERSION,
        nodes.stream()
            .map(node -> new NodeAddress(node.id().name(), node.host(), node.clientPort()))
            .toList(),
        view.getPlacements().stream()
            .map(coordinator::listReplicas)
            .map(replicas -> replicas.stream().map(replica -> replica.name()).toList())
            .toList());
  }
}
