package dev.weir.bench.store;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The commands that the load and the checks send. Implementations are thread-safe and never block.
 * A failed write or read completes normally, with an error code.
 */
public interface DataOperations {
  String OK = "OK";
  String HINTED = "HINTED";
  String SUPERSEDED = "SUPERSEDED";

  /**
   * A put, or a delete if {@code value} is null. {@code sequence} applies only with a {@code
   * writer}; a {@code ttlSeconds} of 0 means no expiry.
   */
  record Write(
      byte[] key,
      byte @Nullable [] value,
      @Nullable String writer,
      long sequence,
      @Nullable String context,
      int ttlSeconds,
      byte @Nullable [] latestKey) {}

  /** {@code sequence} is meaningful only with a {@code writer}. */
  record Sibling(byte[] value, @Nullable String writer, long sequence) {}

  /** {@code code} is {@link #OK} or an error code. */
  record ReadResult(String code, String context, List<Sibling> siblings) {
    public static ReadResult ofError(String code) {
      return new ReadResult(code, "", List.of());
    }

    public boolean isOk() {
      return code.equals(OK);
    }
  }

  /** Calls {@code onReply} once, with {@link #OK}, {@link #HINTED} or an error code. */
  void write(Write write, Consumer<String> onReply);

  /** A quorum read. */
  CompletableFuture<ReadResult> get(byte[] key);

  /** As {@link #get}, but no figure of the measured load counts it. */
  default CompletableFuture<ReadResult> getForCheck(byte[] key) {
    return get(key);
  }

  /** Quorum reads; one result per key, in order. */
  CompletableFuture<List<ReadResult>> getAll(List<byte[]> keys);

  /** Reads the copy on {@code nodeName} without coordination or read repair. */
  CompletableFuture<ReadResult> getLocal(String nodeName, byte[] key);

  /**
   * The highest sequence of each key on {@code nodeName}, or -1. Completes exceptionally on
   * failure.
   */
  CompletableFuture<long[]> getLocalSequences(String nodeName, List<byte[]> keys);

  /** The names of the preferred replicas. Completes exceptionally on failure. */
  CompletableFuture<List<String>> getReplicaNames(byte[] key);
}
