package dev.weir.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.protocol.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The keys of one {@code KV.MGET} and their futures. Filled by one thread, then submitted. */
final class MultiGetBatch {
  /** Bounds the size of a reply, the cost of a hedge and the time that one reply holds a loop. */
  static final int MAX_KEY_COUNT = 256;

  private static final byte[] NAME = "KV.MGET".getBytes(UTF_8);

  private final int firstSlot;
  private final List<byte[]> arguments = new ArrayList<>(List.of(NAME));
  private final List<CompletableFuture<ReadResult>> futures = new ArrayList<>();

  MultiGetBatch(int firstSlot) {
    this.firstSlot = firstSlot;
  }

  int getFirstSlot() {
    return firstSlot;
  }

  boolean isFull() {
    return futures.size() == MAX_KEY_COUNT;
  }

  CompletableFuture<ReadResult> addKey(byte[] key) {
    CompletableFuture<ReadResult> future = new CompletableFuture<>();
    arguments.add(key);
    futures.add(future);
    return future;
  }

  /** Returns the command, whose result has a {@link ReadResult} or a failure for each key. */
  Command<List<Object>> createCommand() {
    return new QueryCommand<>(arguments, this::parseReply);
  }

  private List<Object> parseReply(Reply reply) {
    List<Reply> elements = Replies.getElements(reply);
    if (elements.size() != futures.size()) {
      throw new IllegalArgumentException(
          "expected " + futures.size() + " results, got " + elements.size());
    }
    List<Object> results = new ArrayList<>(elements.size());
    for (Reply element : elements) {
      results.add(
          element instanceof Reply.SimpleError error
              ? WeirException.fromReply(error)
              : Replies.parseReadResult(element));
    }
    return results;
  }

  void completeFutures(List<Object> results, @Nullable Throwable failure) {
    for (int index = 0; index < futures.size(); index++) {
      Object result = failure == null ? results.get(index) : failure;
      if (result instanceof ReadResult readResult) {
        futures.get(index).complete(readResult);
      } else {
        futures.get(index).completeExceptionally((Throwable) result);
      }
    }
  }
}
