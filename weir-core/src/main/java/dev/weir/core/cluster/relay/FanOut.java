package dev.weir.core.cluster.relay;

import dev.weir.core.cluster.relay.RelayProtocol.Outcome;
import dev.weir.core.cluster.relay.RelayProtocol.Query;
import dev.weir.core.cluster.relay.RelayProtocol.Request;
import dev.weir.core.codec.Codec;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.ClusterView;
import dev.weir.core.ring.Topology;
import dev.weir.core.runtime.Futures;
import dev.weir.core.runtime.OperationException;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a command on every member, along a {@link RelayTree}. Without failures it uses only
 * connections that are open already. A node may run a command more than once.
 *
 * <p>Thread ownership: the event loop.
 */
public final class FanOut {
  /** Results decoded per event loop task. */
  private static final int DECODE_BATCH_SIZE = 32;

  public record Command<Q, R>(String name, Codec<Q> argumentCodec, Codec<R> resultCodec) {
    public static <Q, R> Command<Q, R> ofJson(String name, Class<Q> argument, Class<R> result) {
      return new Command<>(name, Codec.json(argument), Codec.json(result));
    }
  }

  /**
   * The outcome of one call to all members.
   *
   * @param unreachableNodes the members without a response
   * @param failedNodes those of them to which a call failed; the others may not have been called
   */
  public record Result<R>(
      Map<NodeId, R> responses, List<NodeId> unreachableNodes, Set<NodeId> failedNodes) {

    public Result<R> omitNodes(Set<NodeId> nodes) {
      Map<NodeId, R> retained = new TreeMap<>(responses);
      retained.keySet().removeAll(nodes);
      return new Result<>(
          retained,
          unreachableNodes.stream().filter(node -> !nodes.contains(node)).toList(),
          failedNodes.stream().filter(node -> !nodes.contains(node)).collect(Collectors.toSet()));
    }
  }

  private final NodeContext context;
  private final Topology topology;
  private final Map<String, Function<byte[], CompletableFuture<byte[]>>> handlers = new HashMap<>();

  /** A bypass repeats a request. Without this map, the copies would double at each level. */
  private final Map<Long, CompletableFuture<List<Outcome>>> runningQueries = new HashMap<>();

  public FanOut(NodeContext context, Topology topology) {
    this.context = context;
    this.topology = topology;
  }

  public void start() {
    context.rpc().register(RelayProtocol.RELAY, (sender, request) -> relayQuery(request));
    context
        .rpc()
        .register(RelayProtocol.PING, (sender, unused) -> CompletableFuture.completedFuture(true));
  }

  public <Q, R> void registerCommand(
      Command<Q, R> command, Function<Q, CompletableFuture<R>> handler) {
    handlers.put(
        command.name(),
        argument ->
            handler
                .apply(decodeBody(command.argumentCodec(), argument))
                .thenApply(command.resultCodec()::toBytes));
  }

  /** Calls every member that is not lost, or only this node if {@code view} is null. */
  public <Q, R> CompletableFuture<Result<R>> callMembers(
      @Nullable ClusterView view, Command<Q, R> command, Q argument, long timeoutMs) {
    RelayTree tree =
        view == null
            ? new RelayTree(List.of())
            : RelayTree.computeFrom(context.selfId(), view.getMemberList());
    return callTree(
        tree, view == null || !view.isBanned(context.selfId()), command, argument, timeoutMs);
  }

  /** Calls {@code nodes}. It relays through no other member, but may open connections. */
  public <Q, R> CompletableFuture<Result<R>> callNodes(
      Collection<NodeId> nodes, Command<Q, R> command, Q argument, long timeoutMs) {
    List<NodeId> others = nodes.stream().filter(node -> !node.equals(context.selfId())).toList();
    return callTree(
        RelayTree.ofNodes(others), nodes.contains(context.selfId()), command, argument, timeoutMs);
  }

  /** Calls {@code relay}, and {@code nodes} through it. This node must be none of them. */
  public <Q, R> CompletableFuture<Result<R>> callNodesThrough(
      NodeId relay, List<NodeId> nodes, Command<Q, R> command, Q argument, long timeoutMs) {
    return callTree(RelayTree.ofRelay(relay, nodes), false, command, argument, timeoutMs);
  }

  private <Q, R> CompletableFuture<Result<R>> callTree(
      RelayTree tree, boolean includesSelf, Command<Q, R> command, Q argument, long timeoutMs) {
    var query =
        new Query(
            context.loop().getRandom().nextLong(),
            command.name(),
            command.argumentCodec().toBytes(argument));
    List<NodeId> members =
        Stream.concat(
                Stream.of(context.selfId()).filter(node -> includesSelf),
                tree.hops().stream().map(RelayTree.Hop::node))
            .sorted()
            .toList();
    return relayQuery(new Request(query, timeoutMs, tree))
        .thenCompose(outcomes -> decodeOutcomes(members, outcomes, command.resultCodec()));
  }

  private CompletableFuture<List<Outcome>> relayQuery(Request request) {
    Query query = request.query();
    CompletableFuture<List<Outcome>> running = runningQueries.get(query.id());
    if (running != null) {
      return running;
    }
    var outcomes =
        new RelayRun(context, request, this::isMember)
            .collectOutcomes(
                CompletableFuture.completedFuture(query)
                    .thenComposeAsync(this::runCommand, context.loop()));
    runningQueries.put(query.id(), outcomes);
    return outcomes.whenComplete((collected, failure) -> runningQueries.remove(query.id()));
  }

  private boolean isMember(NodeId node) {
    ClusterView view = topology.getView();
    return view != null && view.getMember(node) != null;
  }

  private CompletableFuture<byte[]> runCommand(Query query) {
    var handler = handlers.get(query.commandName());
    if (handler == null) {
      throw new OperationException("unknown commandName=" + query.commandName());
    }
    return Futures.runQuery(
        context.loop(), query.commandName(), () -> handler.apply(query.argument()));
  }

  private <R> CompletableFuture<Result<R>> decodeOutcomes(
      List<NodeId> members, List<Outcome> outcomes, Codec<R> codec) {
    Map<NodeId, R> responses = new TreeMap<>();
    Set<NodeId> failedNodes = new HashSet<>();
    CompletableFuture<Void> decoded = CompletableFuture.completedFuture(null);
    for (int start = 0; start < outcomes.size(); start += DECODE_BATCH_SIZE) {
      var batch = outcomes.subList(start, Math.min(outcomes.size(), start + DECODE_BATCH_SIZE));
      if (start > 0) {
        decoded = decoded.thenCompose(previous -> context.loop().delayMillis(1));
      }
      decoded =
          decoded.thenRun(
              () -> {
                for (Outcome outcome : batch) {
                  byte[] result = outcome.result();
                  if (result == null) {
                    failedNodes.add(outcome.node());
                  } else {
                    responses.put(outcome.node(), decodeBody(codec, result));
                  }
                }
              });
    }
    return decoded.thenApply(
        done -> {
          responses.keySet().retainAll(Set.copyOf(members));
          return new Result<>(
              responses,
              members.stream().filter(node -> !responses.containsKey(node)).toList(),
              failedNodes);
        });
  }

  private static <T> T decodeBody(Codec<T> codec, byte[] body) {
    try {
      return codec.fromBytes(body);
    } catch (IllegalArgumentException | IndexOutOfBoundsException e) {
      throw new OperationException("cannot decode a cluster-wide command: " + e.getMessage());
    }
  }
}
