package dev.weir.kafka;

import dev.weir.client.RetryingWriter;
import dev.weir.client.WeirClient;
import dev.weir.client.WeirClientBuilder;
import dev.weir.client.WeirException;
import dev.weir.protocol.ErrorCode;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.connect.errors.ConnectException;
import org.apache.kafka.connect.errors.DataException;
import org.apache.kafka.connect.errors.RetriableException;
import org.apache.kafka.connect.sink.ErrantRecordReporter;
import org.apache.kafka.connect.sink.SinkRecord;
import org.apache.kafka.connect.sink.SinkTask;
import org.jspecify.annotations.Nullable;

/**
 * Writes records asynchronously, and outlasts any outage of the cluster.
 *
 * <p>Invariant: an offset is committed only after each earlier record of its partition is
 * acknowledged, superseded or in the dead letter queue (journal/kafka-sink.md).
 *
 * <p>Thread ownership: the worker's thread for this task.
 */
public final class WeirSinkTask extends SinkTask {
  /** Below the worker's default timeout for stopping a task. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Without records, the worker would next call {@link #put} at a commit, a minute later. */
  private static final long POLL_TIMEOUT_MS = 200;

  private record Connection(WeirClient client, RetryingWriter writer) {}

  private record Parts(WeirClientBuilder builder, RecordMapper mapper, PendingWrites pending) {}

  private @Nullable Parts parts;
  private @Nullable Connection connection;

  /** For the worker, which creates it by reflection. */
  public WeirSinkTask() {}

  @Override
  public void start(Map<String, String> settings) {
    var config = new SinkConfig(settings);
    parts =
        new Parts(
            config.createClientBuilder(),
            new RecordMapper(config),
            new PendingWrites(config.getInt(SinkConfig.MAX_PENDING_WRITES), this::handleFailure));
  }

  /** After a {@link RetriableException}, which precedes all writes, the worker repeats the call. */
  @Override
  public void put(Collection<SinkRecord> records) {
    Parts started = Objects.requireNonNull(parts);
    context.timeout(POLL_TIMEOUT_MS);
    RetryingWriter writer = connectWriter(started.builder);
    try {
      if (!started.pending.waitForCapacity(MAX_WAIT_NANOS)) {
        throw new RetriableException(
            "Weir has not acknowledged the pending writes", writer.getLastTemporaryFailure());
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new ConnectException(e);
    }
    for (SinkRecord record : records) {
      try {
        RecordMapper.Write write = started.mapper.mapRecord(record);
        byte[] value = write.value();
        started.pending.addWrite(
            record,
            write.key().length + (value == null ? 0 : value.length),
            writer.write(write.key(), value, write.options()));
      } catch (DataException e) {
        reportRecord(record, e);
      }
    }
  }

  /** A task that failed in {@link #start} would stay down after the cluster has returned. */
  private RetryingWriter connectWriter(WeirClientBuilder builder) {
    if (connection == null) {
      try {
        WeirClient client = builder.build();
        connection = new Connection(client, new RetryingWriter(client));
      } catch (WeirException e) {
        String message = "cannot connect to Weir: " + e.getMessage();
        throw e.getCode() == ErrorCode.UNAVAILABLE || e.getCode() == ErrorCode.OVERLOADED
            ? new RetriableException(message, e)
            : new ConnectException(message, e);
      }
    }
    return connection.writer;
  }

  private void handleFailure(SinkRecord record, Throwable failure) {
    if (!RetryingWriter.isInvalidWrite(failure)) {
      throw new ConnectException(describeFailure(record, failure), failure);
    }
    reportRecord(record, failure);
  }

  /** The worker waits for each report before it calls {@link #preCommit}. */
  private void reportRecord(SinkRecord record, Throwable failure) {
    ErrantRecordReporter reporter = context.errantRecordReporter();
    if (reporter == null) {
      throw new ConnectException(
          describeFailure(record, failure)
              + "; to skip such records, set errors.tolerance=all and errors.deadletterqueue.topic.name",
          failure);
    }
    reporter.report(record, failure);
  }

  private static String describeFailure(SinkRecord record, Throwable failure) {
    return "cannot store offset %d of %s-%d: %s"
        .formatted(
            record.originalKafkaOffset(),
            record.originalTopic(),
            record.originalKafkaPartition(),
            failure.getMessage());
  }

  @Override
  public Map<TopicPartition, OffsetAndMetadata> preCommit(
      Map<TopicPartition, OffsetAndMetadata> consumedOffsets) {
    return Objects.requireNonNull(parts).pending.getCommittableOffsets(consumedOffsets);
  }

  @Override
  public void stop() {
    if (connection != null) {
      connection.writer.close();
      connection.client.close();
    }
  }

  @Override
  public String version() {
    return WeirSinkConnector.VERSION;
  }
}
