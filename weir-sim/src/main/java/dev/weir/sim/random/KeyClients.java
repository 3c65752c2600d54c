package dev.weir.sim.random;

import static dev.weir.sim.random.RandomChoices.pickRandom;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.core.version.Version;
import dev.weir.sim.check.WriteRecord;
import dev.weir.sim.check.WriteRecord.ContextRead;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Draws the writes of one key's clients. Each key has its own shares of deletes, TTLs and writer
 * changes, because one delete or expiry explains any earlier loss.
 */
final class KeyClients {
  static final int MAX_SHORT_TTL_SECONDS = 16;

  private static final int LONG_TTL_SECONDS = 300;
  private static final int WRITER_COUNT = 2;
  private static final int NO_WRITER = -1;
  private static final int LARGE_VALUE_BYTES = 40_000;

  /** A write as the oracle and as a node see it. */
  record Write(WriteRecord record, WriteRequest request) {
    /** Returns the write as the oracle of its latest key sees it. */
    WriteRecord getLatestRecord() {
      return changeTtl(this, 0).record;
    }
  }

  private record Context(ReadResult result, ContextRead read) {}

  private final Key key;
  private final SplittableRandom random;
  private final EnabledFaults faults;
  private final int maxTtlSeconds;
  private final double ttlShare;
  private final double deleteShare;
  private final double contextShare;
  private final double writerChangeShare;
  private final long[] epochs = new long[WRITER_COUNT];
  private final long[] sequences = new long[WRITER_COUNT];
  private final List<Context> reads = new ArrayList<>();
  private final List<Write> writes = new ArrayList<>();
  private int writerIndex;
  private int hintedCount;
  private boolean isFailoverDue;

  KeyClients(Key key, SplittableRandom random, EnabledFaults faults, boolean isOnlyKey) {
    this.key = key;
    this.random = random;
    this.faults = faults;
    // A lower sequence is never accepted after a value without a TTL.
    boolean allowsRestart = faults.isEnabled(Fault.FALLING_SEQUENCE) && random.nextBoolean();
    maxTtlSeconds = pickRandom(random, List.of(2, MAX_SHORT_TTL_SECONDS, MAX_SHORT_TTL_SECONDS));
    ttlShare = allowsRestart ? 1 : pickRandom(random, List.of(0.0, 0.0, 0.125, 0.5, 1.0));
    deleteShare = pickRandom(random, List.of(0.0, 0.125, 0.3));
    contextShare = isOnlyKey ? 0 : pickRandom(random, List.of(0.0, 0.25));
    writerChangeShare = isOnlyKey ? 0.01 : pickRandom(random, List.of(1.0, 1.0, 0.15, 0.05));
  }

  /** Returns the values without their padding, and nothing for tombstones and freed values. */
  static Set<String> getValueNames(List<Version> versions) {
    Set<String> names = new LinkedHashSet<>();
    for (Version version : versions) {
      byte[] value = version.value();
      if (value != null) {
        int length = 0;
        while (length < value.length && value[length] != 0) {
          length++;
        }
        names.add(new String(value, 0, length, UTF_8));
      }
    }
    return names;
  }

  /** Another writer takes the key over early in its first outage. */
  void recordHintedWrite() {
    isFailoverDue |= ++hintedCount == 1 && writerChangeShare < 1;
  }

  void recordRead(ReadResult result, long nowNanos) {
    reads.add(new Context(result, new ContextRead(getValueNames(result.siblings()), nowNanos)));
  }

  /** Returns an earlier write with a writer, preferably a recent one, or else a new write. */
  Write pickEarlierWrite() {
    List<Write> candidates = writes.stream().filter(it -> it.record().writer() != null).toList();
    int count = candidates.size();
    if (count == 0) {
      return createWrite();
    }
    return createRetry(candidates.get(count - 1 - random.nextInt(random.nextInt(count) + 1)));
  }

  Write createRetry(Write write) {
    return !write.record.isDelete() && faults.drawFault(Fault.RETRY_WITH_OTHER_TTL, 0.3)
        ? changeTtl(write, random.nextDouble() < ttlShare ? drawTtlSeconds() : 0)
        : write;
  }

  private static Write changeTtl(Write write, long ttlSeconds) {
    WriteRecord record = write.record;
    WriteRequest request = write.request;
    return new Write(
        new WriteRecord(
            record.name(),
            record.isDelete(),
            record.writer(),
            record.epoch(),
            record.sequence(),
            record.context(),
            ttlSeconds),
        new WriteRequest(
                request.key(),
                request.value(),
                request.writer(),
                request.epoch(),
                request.sequence(),
                request.context(),
                ttlSeconds)
            .withLatestKey(request.latestKey()));
  }

  /** Sets each writer's counter to a random lower value. */
  void lowerSequences() {
    Arrays.setAll(sequences, index -> random.nextLong(sequences[index] + 1));
  }

  void startNewEpoch() {
    int index = random.nextInt(WRITER_COUNT);
    epochs[index]++;
    sequences[index] = 0;
  }

  Write createWrite() {
    boolean changesWriter = isFailoverDue || random.nextDouble() < writerChangeShare;
    if (changesWriter) {
      writerIndex =
          isFailoverDue
              ? (writerIndex + 1) % WRITER_COUNT
              : random.nextInt(NO_WRITER, WRITER_COUNT);
      isFailoverDue = false;
    }
    boolean hasWriter = writerIndex != NO_WRITER;
    // A writer that takes a key over for a long time replaces what its predecessor left.
    boolean takesOver = changesWriter && writerChangeShare < 1;
    Context context =
        takesOver || random.nextDouble() < (hasWriter ? contextShare : 0.5) ? pickContext() : null;
    boolean isDelete = (hasWriter || context != null) && random.nextDouble() < deleteShare;
    // An increment of 0 reuses the sequence with other bytes.
    long sequence = hasWriter ? (sequences[writerIndex] += random.nextInt(10)) : 0;
    long ttlSeconds = !isDelete && random.nextDouble() < ttlShare ? drawTtlSeconds() : 0;
    return addWrite(isDelete, writerIndex, sequence, context, ttlSeconds);
  }

  /** Returns whether no write of the key has a TTL, as those of a report's latest key have none. */
  boolean acceptsReports() {
    return ttlShare == 0 && writes.stream().allMatch(it -> it.record.ttlSeconds() == 0);
  }

  /** Returns this key's next put as a report, which also stores the value under {@code history}. */
  Write createReport(KeyClients history) {
    int index = Math.max(0, writerIndex);
    sequences[index] += random.nextInt(10);
    Write latest = addWrite(false, index, sequences[index], null, 0);
    WriteRequest request = latest.request;
    var reportRequest =
        new WriteRequest(
                history.key,
                request.value(),
                request.writer(),
                request.epoch(),
                request.sequence(),
                /* context= */ null,
                /* ttlSeconds= */ 0)
            .withLatestKey(key);
    Write report =
        changeTtl(
            new Write(latest.record, reportRequest),
            random.nextDouble() < history.ttlShare ? history.drawTtlSeconds() : 0);
    history.writes.add(report);
    return report;
  }

  /** Returns a value without a TTL and its delete, as the first writes of the key. */
  List<Write> createPutAndDelete() {
    return List.of(createNextPut(), addWrite(true, 0, ++sequences[0], null, 0));
  }

  /** Returns a value that outlasts the period of {@link #createHighSequence}. */
  Write createLongLivedPut() {
    long ttlSeconds = pickRandom(random, List.of(0, MAX_SHORT_TTL_SECONDS, LONG_TTL_SECONDS));
    return addWrite(false, 0, ++sequences[0], null, ttlSeconds);
  }

  Write createNextPut() {
    return addWrite(false, 0, ++sequences[0], null, 0);
  }

  /** Returns a value with a TTL of 1 s, and a sequence that the writer's counter does not reach. */
  Write createHighSequence() {
    return addWrite(false, 0, Long.MAX_VALUE, null, 1);
  }

  Write createPermanentHighSequence() {
    return addWrite(false, 0, Long.MAX_VALUE, null, 0);
  }

  private Write addWrite(
      boolean isDelete, int index, long sequence, @Nullable Context context, long ttlSeconds) {
    String writer = index == NO_WRITER ? null : "writer" + index;
    var record =
        new WriteRecord(
            key + "." + writes.size(),
            isDelete,
            writer,
            writer == null ? 0 : epochs[index],
            sequence,
            context == null ? null : context.read,
            ttlSeconds);
    var request =
        new WriteRequest(
            key,
            isDelete ? null : createValue(record.name()),
            writer == null ? null : writer.getBytes(UTF_8),
            record.epoch(),
            sequence,
            context == null ? null : context.result.context(),
            record.ttlSeconds());
    var write = new Write(record, request);
    writes.add(write);
    return write;
  }

  private @Nullable Context pickContext() {
    if (reads.isEmpty()) {
      return null;
    }
    return faults.drawFault(Fault.OLD_CONTEXT, 0.5)
        ? pickRandom(random, reads)
        : reads.get(reads.size() - 1);
  }

  private long drawTtlSeconds() {
    return maxTtlSeconds == MAX_SHORT_TTL_SECONDS && random.nextInt(8) == 0
        ? LONG_TTL_SECONDS
        : random.nextInt(1, maxTtlSeconds + 1);
  }

  private byte[] createValue(String name) {
    byte[] value = name.getBytes(UTF_8);
    return faults.drawFault(Fault.LARGE_VALUE, 0.3)
        ? Arrays.copyOf(value, LARGE_VALUE_BYTES)
        : value;
  }
}
