package dev.weir.core.store;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import org.jspecify.annotations.Nullable;

/**
 * Key states on their way from one {@link RunStore} to another, each with all or none of its
 * values. Only worker threads of the stores read its content.
 *
 * @param valueBytes the part of {@code content} that is values
 * @param nextCursor null at the end of a stream of pages
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
public record RunPage(
    byte[] content, int entryCount, long valueBytes, byte @Nullable [] nextCursor) {
  /** What an entry adds to the cost of a page: its metadata, and the CPU time to handle it. */
  public static final int ENTRY_COST_BYTES = 64;

  public static final Codec<byte[]> CURSOR_CODEC =
      Codec.of((cursor, output) -> Wire.writeBytes(output, cursor), Wire::readBytes);

  public static final Codec<RunPage> CODEC =
      Codec.of(
          (page, output) -> {
            Wire.writeBytes(output, page.content);
            Wire.writeVarLong(output, page.entryCount);
            Wire.writeVarLong(output, page.valueBytes);
            CURSOR_CODEC.encodeNullable(page.nextCursor, output);
          },
          input ->
              new RunPage(
                  Wire.readBytes(input),
                  Wire.readVarInt(input),
                  Wire.readVarLong(input),
                  CURSOR_CODEC.decodeNullable(input)));

  public long getCostBytes() {
    return Math.max(content.length, valueBytes + (long) ENTRY_COST_BYTES * entryCount);
  }

  public RunPage withNextCursor(byte @Nullable [] cursor) {
    return new RunPage(content, entryCount, valueBytes, cursor);
  }
}
