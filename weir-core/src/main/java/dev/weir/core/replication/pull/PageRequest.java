package dev.weir.core.replication.pull;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.replication.scheduler.WorkClass;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.RunPage;
import dev.weir.core.version.Key;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks a source for one page of about {@code maxBytes}.
 *
 * @param cursor that of the previous page of {@code selection}, or null
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record PageRequest(
    int partitionIndex,
    WorkClass workClass,
    Selection selection,
    byte @Nullable [] cursor,
    long maxBytes) {
  sealed interface Selection {
    boolean includesValues();
  }

  /** The entries of one run that are within {@code ranges}. */
  record RunEntries(long runId, List<ScanRange> ranges, boolean includesValues)
      implements Selection {}

  /**
   * The keys of {@code difference}, without the live entries of {@code skippedRunIds}. An entry
   * comes with its values if its latest stamp is in {@code valueRanges}, and they fit.
   */
  record RangeEntries(Difference difference, List<ScanRange> valueRanges, List<Long> skippedRunIds)
      implements Selection {
    @Override
    public boolean includesValues() {
      return !valueRanges.isEmpty();
    }
  }

  /**
   * The prefix of {@code keys} whose values fit, or else the first key. The prefix is empty if that
   * key must move in parts.
   */
  record KeyEntries(List<Key> keys) implements Selection {
    @Override
    public boolean includesValues() {
      return true;
    }
  }

  /**
   * The answer to a request.
   *
   * @param page null if the source no longer has the run, or cannot read it
   * @param keyCount for {@link KeyEntries}, the length of the prefix. Absent keys have no entry.
   * @param readError set if the page omits the keys of an unreadable block
   */
  record Response(@Nullable RunPage page, int keyCount, @Nullable String readError) {
    private static final Codec<String> TEXT =
        Codec.of((text, output) -> Wire.writeString(output, text), Wire::readString);

    static final Codec<Response> CODEC =
        Codec.of(
            (response, output) -> {
              RunPage.CODEC.encodeNullable(response.page, output);
              Wire.writeVarLong(output, response.keyCount);
              TEXT.encodeNullable(response.readError, output);
            },
            input ->
                new Response(
                    RunPage.CODEC.decodeNullable(input),
                    Wire.readVarInt(input),
                    TEXT.decodeNullable(input)));

    RunPage requirePage() {
      if (page == null) {
        throw new OperationException("the source sent no page");
      }
      return page;
    }
  }

  static final Codec<PageRequest> CODEC =
      Codec.of(
          (request, output) -> {
            Wire.writeVarLong(output, request.partitionIndex);
            writeSelection(request.selection, output.writeByte(request.workClass.ordinal()));
            RunPage.CURSOR_CODEC.encodeNullable(request.cursor, output);
            Wire.writeVarLong(output, request.maxBytes);
          },
          input ->
              new PageRequest(
                  Wire.readVarInt(input),
                  Wire.readEnum(input, WorkClass.values()),
                  readSelection(input),
                  RunPage.CURSOR_CODEC.decodeNullable(input),
                  Wire.readVarLong(input)));

  private enum Kind {
    RUN,
    RANGES,
    KEYS
  }

  private static final Codec<List<ScanRange>> RANGES = Codec.listOf(ScanRange.CODEC);
  private static final Codec<List<Key>> KEYS = Codec.listOf(Key.CODEC);
  private static final Codec<List<Long>> RUN_IDS =
      Codec.listOf(Codec.of((id, output) -> Wire.writeVarLong(output, id), Wire::readVarLong));

  private static void writeSelection(Selection selection, ByteBuf output) {
    if (selection instanceof RunEntries run) {
      Wire.writeVarLong(output.writeByte(Kind.RUN.ordinal()), run.runId());
      RANGES.encode(run.ranges(), output);
      output.writeBoolean(run.includesValues());
    } else if (selection instanceof RangeEntries ranges) {
      Difference.CODEC.encode(ranges.difference(), output.writeByte(Kind.RANGES.ordinal()));
      RANGES.encode(ranges.valueRanges(), output);
      RUN_IDS.encode(ranges.skippedRunIds(), output);
    } else {
      KEYS.encode(((KeyEntries) selection).keys(), output.writeByte(Kind.KEYS.ordinal()));
    }
  }

  private static Selection readSelection(ByteBuf input) {
    return switch (Wire.readEnum(input, Kind.values())) {
      case RUN ->
          new RunEntries(Wire.readVarLong(input), RANGES.decode(input), input.readBoolean());
      case RANGES ->
          new RangeEntries(
              Difference.CODEC.decode(input), RANGES.decode(input), RUN_IDS.decode(input));
      case KEYS -> new KeyEntries(KEYS.decode(input));
    };
  }
}
