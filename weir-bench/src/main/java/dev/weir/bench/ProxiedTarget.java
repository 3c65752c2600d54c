package dev.weir.bench;

import static dev.weir.bench.PipelinePool.encodeArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.bench.findings.MissingReplies;
import dev.weir.client.ChangePage;
import dev.weir.client.ChangeQuery;
import dev.weir.protocol.Reply;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends the measured load to {@code weir proxy} as a stock client, and the checks to the nodes. */
public final class ProxiedTarget implements BenchmarkTarget {
  private static final byte[] PUT = encodeArgument("KV.PUT");
  private static final byte[] DELETE = encodeArgument("KV.DEL");
  private static final byte[] MULTI_GET = encodeArgument("KV.MGET");
  private static final byte[] WRITER = encodeArgument("WRITER");
  private static final byte[] SEQUENCE = encodeArgument("SEQ");
  private static final byte[] CONTEXT = encodeArgument("CONTEXT");
  private static final byte[] LATEST = encodeArgument("LATEST");
  private static final byte[] TTL = encodeArgument("TTL");

  private final ErrorSampler errorSampler = new ErrorSampler(WeirStore::logError);
  private final BenchmarkTarget cluster;
  private final PipelinePool pool;

  /** Takes ownership of {@code cluster}. */
  public ProxiedTarget(
      BenchmarkTarget cluster, InetSocketAddress proxyAddress, @Nullable String password) {
    this.cluster = cluster;
    pool = new PipelinePool(proxyAddress, password);
  }

  @Override
  public void write(Write write, Consumer<String> onReply) {
    List<byte[]> arguments = new ArrayList<>();
    if (write.value() == null) {
      Collections.addAll(arguments, DELETE, write.key());
    } else {
      Collections.addAll(arguments, PUT, write.key(), write.value());
    }
    if (write.writer() != null) {
      Collections.addAll(arguments, WRITER, encodeArgument(write.writer()));
      Collections.addAll(arguments, SEQUENCE, encodeArgument(write.sequence()));
    }
    if (write.context() != null) {
      Collections.addAll(arguments, CONTEXT, encodeArgument(write.context()));
    }
    if (write.ttlSeconds() > 0) {
      Collections.addAll(arguments, TTL, encodeArgument(write.ttlSeconds()));
    }
    if (write.latestKey() != null) {
      Collections.addAll(arguments, LATEST, write.latestKey());
    }
    pool.sendCommand(
        arguments,
        reply ->
            onReply.accept(
                reply instanceof Reply.SimpleError error
                    ? recordError(error)
                    : ((Reply.SimpleString) reply).text()));
  }

  @Override
  public CompletableFuture<ReadResult> get(byte[] key) {
    return getAll(List.of(key)).thenApply(results -> results.get(0));
  }

  @Override
  public CompletableFuture<List<ReadResult>> getAll(List<byte[]> keys) {
    List<byte[]> arguments = new ArrayList<>(keys);
    arguments.add(0, MULTI_GET);
    var future = new CompletableFuture<Reply>();
    pool.sendCommand(arguments, future::complete);
    return future.thenApply(
        reply ->
            reply instanceof Reply.Array results
                ? results.elements().stream().map(this::parseReadResult).toList()
                : Collections.nCopies(keys.size(), parseReadResult(reply)));
  }

  private ReadResult parseReadResult(Reply reply) {
    if (reply instanceof Reply.SimpleError error) {
      return ReadResult.ofError(recordError(error));
    }
    List<Reply> fields = getElements(reply);
    return new ReadResult(
        OK,
        getText(fields.get(0)),
        getElements(fields.get(1)).stream().map(ProxiedTarget::parseSibling).toList());
  }

  private static Sibling parseSibling(Reply reply) {
    List<Reply> fields = getElements(reply);
    byte[] value = ((Reply.BulkString) fields.get(0)).bytes();
    return fields.get(1) == Reply.Null.INSTANCE
        ? new Sibling(value, null, dev.weir.client.Sibling.NO_SEQUENCE)
        : new Sibling(value, getText(fields.get(1)), Long.parseLong(getText(fields.get(2))));
  }

  private static List<Reply> getElements(Reply reply) {
    return ((Reply.Array) reply).elements();
  }

  private static String getText(Reply reply) {
    return new String(((Reply.BulkString) reply).bytes(), UTF_8);
  }

  /** Returns the code of {@code error}. */
  private String recordError(Reply.SimpleError error) {
    String code = error.text().split(" ", 2)[0];
    if (!code.equals(SUPERSEDED)) {
      errorSampler.recordError(error.text());
    }
    return code;
  }

  @Override
  public CompletableFuture<ReadResult> getForCheck(byte[] key) {
    return cluster.getForCheck(key);
  }

  @Override
  public CompletableFuture<ReadResult> getLocal(String nodeName, byte[] key) {
    return cluster.getLocal(nodeName, key);
  }

  @Override
  public CompletableFuture<long[]> getLocalSequences(String nodeName, List<byte[]> keys) {
    return cluster.getLocalSequences(nodeName, keys);
  }

  @Override
  public CompletableFuture<List<String>> getReplicaNames(byte[] key) {
    return cluster.getReplicaNames(key);
  }

  @Override
  public CompletableFuture<ChangePage> getChanges(ChangeQuery query) {
    return cluster.getChanges(query);
  }

  @Override
  public List<CompletableFuture<NodeInfo>> getNodeInfos() {
    return cluster.getNodeInfos();
  }

  /** The proxy answers for the nodes, so only the time of its own replies is checked. */
  @Override
  public MissingReplies getMissingReplies() {
    return cluster.getMissingReplies();
  }

  @Override
  public void close() {
    pool.close();
    cluster.close();
  }
}
