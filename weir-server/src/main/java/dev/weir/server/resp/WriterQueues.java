package dev.weir.server.resp;

import dev.weir.core.request.coordinator.ResultCallback;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Limits;
import dev.weir.protocol.WriteOutcome;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Orders the writes of one connection, key and writer on a proxy. Its client can reorder them, and
 * a rising sequence would then get {@code SUPERSEDED}. See journal/proxy.md.
 *
 * <p>Invariants: one such write is in flight at a time. A put is left unsent only if its sequence
 * lies between that of an acknowledged put and that of a sent put, whose result it gets.
 *
 * <p>Thread ownership: the event loop only.
 */
final class WriterQueues {
  interface Write extends ResultCallback<WriteOutcome> {
    WriteRequest getRequest();

    /** Runs when this write, or the one that replaces it, is sent. */
    void recordStart();

    void sendRequest(ResultCallback<WriteOutcome> callback);
  }

  private record QueueId(long connectionId, Key key, Actor writer) {}

  private final Executor loop;
  private final Map<QueueId, WriterQueue> queues = new HashMap<>();

  WriterQueues(Executor loop) {
    this.loop = loop;
  }

  /** {@code write} must have a writer. */
  void submitWrite(long connectionId, Write write) {
    WriteRequest request = write.getRequest();
    var id =
        new QueueId(
            connectionId, request.key(), new Actor(true, Objects.requireNonNull(request.writer())));
    WriterQueue queue = queues.computeIfAbsent(id, WriterQueue::new);
    queue.waitingWrites.add(write);
    if (queue.batch.isEmpty()) {
      queue.sendBatch(null);
    }
  }

  /** Returns whether {@code next} is valid, and differs only in its value and a higher sequence. */
  private static boolean isSuccessor(WriteRequest previous, WriteRequest next) {
    return isPlainPut(previous)
        && isPlainPut(next)
        && next.epoch() == previous.epoch()
        && next.sequence() > previous.sequence()
        && next.ttlSeconds() == previous.ttlSeconds()
        && Objects.equals(next.latestKey(), previous.latestKey());
  }

  private static boolean isPlainPut(WriteRequest request) {
    byte[] value = request.value();
    return value != null && value.length <= Limits.MAX_VALUE_BYTES && request.context() == null;
  }

  private final class WriterQueue implements ResultCallback<WriteOutcome> {
    private final QueueId id;
    private final ArrayDeque<Write> waitingWrites = new ArrayDeque<>(1);

    /** The writes that share the latest request. Empty only in a new queue. */
    private final List<Write> batch = new ArrayList<>(1);

    WriterQueue(QueueId id) {
      this.id = id;
    }

    void sendBatch(@Nullable WriteRequest acknowledged) {
      Write last = waitingWrites.remove();
      batch.clear();
      batch.add(last);
      if (acknowledged != null && isSuccessor(acknowledged, last.getRequest())) {
        while (!waitingWrites.isEmpty()
            && isSuccessor(last.getRequest(), waitingWrites.element().getRequest())) {
          last = waitingWrites.remove();
          batch.add(last);
        }
      }
      batch.forEach(Write::recordStart);
      last.sendRequest(this);
    }

    @Override
    public void onSuccess(WriteOutcome outcome) {
      batch.forEach(write -> write.onSuccess(outcome));
      finishBatch(batch.get(batch.size() - 1).getRequest());
    }

    @Override
    public void onFailure(ErrorCode code, String message) {
      batch.forEach(write -> write.onFailure(code, message));
      finishBatch(null);
    }

    private void finishBatch(@Nullable WriteRequest acknowledged) {
      if (waitingWrites.isEmpty()) {
        queues.remove(id);
      } else {
        // A separate task, so that a series of immediate refusals does not recurse.
        loop.execute(() -> sendBatch(acknowledged));
      }
    }
  }
}
