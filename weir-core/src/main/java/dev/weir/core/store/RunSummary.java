package dev.weir.core.store;

import dev.weir.core.codec.Codec;

/**
 * Describes a run of a {@link RunStore}.
 *
 * @param costBytes a {@code maxBytes} with which one page probably holds the whole run
 */
public record RunSummary(
    long id, long minStampMs, long maxStampMs, int entryCount, long costBytes) {
  public static final Codec<RunSummary> CODEC =
      Codec.of(
          (run, output) ->
              output
                  .writeLong(run.id)
                  .writeLong(run.minStampMs)
                  .writeLong(run.maxStampMs)
                  .writeInt(run.entryCount)
                  .writeLong(run.costBytes),
          input ->
              new RunSummary(
                  input.readLong(),
                  input.readLong(),
                  input.readLong(),
                  input.readInt(),
                  input.readLong()));
}
