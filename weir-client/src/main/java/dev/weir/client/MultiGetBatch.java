package dev.weir.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Reply;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys of one {@code KV.MGET} and their futures. Filled by one thread, then submitted. */
final class MultiGetBatch {
  /** Bounds the size of a reply, the cost of a hedge and the time that one reply holds a loop. */
  static final int MAX_KEY_COUNT = 256;

  /** Half of the results at which a node ends a batch. */
  private static final int RETRY_VALUE_BYTES = 512 << 10;

  private static final byte[] NAME = "KV.MGET".getBytes(UTF_8);
  private static final byte[] STALE_NAME = "KV.MGETSTALE".getBytes(UTF_8);

  private final int firstSlot;
  private final int maxKeyCount;
  private final List<byte[]> options;

  /** The nodes that have already failed these keys. */
  private final List<ServerNode> triedNodes;

  private final List<byte[]> arguments = new ArrayList<>();
  private final List<CompletableFuture<ReadResult>> futures = new ArrayList<>();

  /** {@code options} follow the keys. */
  MultiGetBatch(int firstSlot, boolean allowsStale, List<byte[]> options) {
    this(allowsStale ? STALE_NAME : NAME, options, firstSlot, MAX_KEY_COUNT, List.of());
  }

  private MultiGetBatch(
      byte[] commandName,
      List<byte[]> options,
      int firstSlot,
      int maxKeyCount,
      List<ServerNode> triedNodes) {
    arguments.add(commandName);
    this.options = options;
    this.maxKeyCount = maxKeyCount;
    this.triedNodes = triedNodes;
    this.firstSlot = firstSlot;
  }

  int getFirstSlot() {
    return firstSlot;
  }

  boolean isFull() {
    return futures.size() == maxKeyCount;
  }

  CompletableFuture<ReadResult> addKey(byte[] key) {
    CompletableFuture<ReadResult> future = new CompletableFuture<>();
    arguments.add(key);
    futures.add(future);
    return future;
  }

  ClientCommand<Results> createCommand() {
    return new QueryCommand<>(
        Stream.concat(arguments.stream(), options.stream()).toList(),
        Results::new,
        /* isHedged= */ true,
        futures.size());
  }

  void completeFutures(Results results, @Nullable Throwable failure) {
    for (int index = 0; index < futures.size(); index++) {
      CompletableFuture<ReadResult> future = futures.get(index);
      if (failure != null) {
        future.completeExceptionally(failure);
      } else {
        results
            .reads
            .get(index)
            .whenComplete(
                (result, keyFailure) -> {
                  if (keyFailure == null) {
                    future.complete(result);
                  } else {
                    future.completeExceptionally(keyFailure);
                  }
                });
      }
    }
  }

  /** One reply, which has a result or a failure for each key. */
  final class Results {
    private final List<CompletableFuture<ReadResult>> reads = new ArrayList<>();
    private final Map<Integer, WeirException> failuresByIndex = new LinkedHashMap<>();
    private long valueBytes;

    private Results(Reply reply) {
      List<Reply> elements = Replies.getElements(reply);
      if (elements.size() != futures.size()) {
        throw new IllegalArgumentException(
            "expected " + futures.size() + " results, got " + elements.size());
      }
      for (Reply element : elements) {
        if (element instanceof Reply.SimpleError error) {
          WeirException failure = WeirException.fromReply(error);
          failuresByIndex.put(reads.size(), failure);
          reads.add(CompletableFuture.failedFuture(failure));
        } else {
          ReadResult result = Replies.parseReadResult(element);
          result.siblings().forEach(sibling -> valueBytes += sibling.value().length);
          reads.add(CompletableFuture.completedFuture(result));
        }
      }
    }

    int getKeyCount() {
      return reads.size();
    }

    /** Returns whether every key got {@code UNAVAILABLE}, as from an isolated node. */
    boolean areAllUnavailable() {
      return failuresByIndex.size() == reads.size()
          && failuresByIndex.values().stream()
              .allMatch(failure -> failure.getCode() == ErrorCode.UNAVAILABLE);
    }

    boolean hasTried(ServerNode node) {
      return triedNodes.contains(node);
    }

    /** Returns a batch of at most half the size, for keys that {@code failedNodes} have failed. */
    MultiGetBatch createRetry(int slot, List<ServerNode> failedNodes) {
      long bytesPerKey = 1 + valueBytes / Math.max(1, reads.size() - failuresByIndex.size());
      int keyCount = (int) Math.max(1, Math.min(reads.size() / 2, RETRY_VALUE_BYTES / bytesPerKey));
      return new MultiGetBatch(
          arguments.get(0),
          options,
          slot,
          keyCount,
          Stream.concat(triedNodes.stream(), failedNodes.stream()).toList());
    }

    /** Replaces each failure with the read that {@code retry} returns for its key. */
    void retryFailedKeys(BiFunction<byte[], WeirException, CompletableFuture<ReadResult>> retry) {
      failuresByIndex.forEach(
          (index, failure) -> reads.set(index, retry.apply(arguments.get(index + 1), failure)));
    }
  }
}
