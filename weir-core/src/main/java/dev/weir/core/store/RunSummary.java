package dev.weir.core.store;

import dev.weir.core.codec.Codec;
import dev.weir.core.store.tree.HashTree;

/**
 * Describes a run of a {@link RunStore}.
 *
 * @param costBytes a {@code maxBytes} with which one page probably holds the whole run
 * @param hasOnlyHistory whether {@link HashTree#isHistory} accepts every entry
 */
public record RunSummary(
    long id,
    long minStampMs,
    long maxStampMs,
    int entryCount,
    long costBytes,
    boolean hasOnlyHistory) {
  public static final Codec<RunSummary> CODEC =
      Codec.of(
          (run, output) ->
              output
                  .writeLong(run.id)
                  .writeLong(run.minStampMs)
                  .writeLong(run.maxStampMs)
                  .writeInt(run.entryCount)
                  .writeLong(run.costBytes)
                  .writeBoolean(run.hasOnlyHistory),
          input ->
              new RunSummary(
                  input.readLong(),
                  input.readLong(),
                  input.readLong(),
                  input.readInt(),
                  input.readLong(),
                  input.readBoolean()));
}
