package dev.weir.storage.run;

import dev.weir.core.codec.Wire;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.RunPage;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.core.version.Version;
import io.netty.buffer.ByteBuf;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a {@link RunPage}. All integers are varints. One use, by one thread.
 *
 * <pre>
 * content = rowBytes entryCount valueBlockCount valueBlock... rowBlock... crc32c:i32
 * block   = contentBytes payloadBytes payload; see {@link BlockCodec}
 * rows    = (key state blockNumber [offset])..., in key order, and cut into blocks anywhere
 * </pre>
 *
 * <p>Value blocks are numbered from 1, and 0 stands for an entry without its values. The values of
 * one entry are adjacent. A value block that the source cannot read has an empty payload.
 */
public final class PageWriter {
  static final int NO_BLOCK = 0;

  /** With the largest value of a run, a block still fits the limit of {@link BlockCodec}. */
  private static final int VALUE_BLOCK_BYTES = 32 << 10;

  /** Stands for the window of the entries that no run can hold. */
  private static final long NO_WINDOW = 0;

  private record ValueBlock(int number, ByteBuf content) {}

  private final ByteBuf rows = Wire.createBuffer(16 << 10);
  private final ByteBuf blocks = Wire.createBuffer(16 << 10);
  private int entryCount;
  private int valueBlockCount;

  /**
   * Returns a page of {@code entries}. The values of each expiry window get blocks of their own,
   * which the receiver can store in a run as they are.
   */
  public static RunPage packEntries(List<KeyEntry> entries) {
    var writer = new PageWriter();
    var valueBlocks = new ArrayList<ByteBuf>();
    var openBlocks = new Long2ObjectOpenHashMap<ValueBlock>();
    for (KeyEntry entry : entries.stream().sorted(Comparator.comparing(KeyEntry::key)).toList()) {
      KeyState state = entry.state();
      KeyStateCodec.METADATA.encode(state, writer.startEntry(entry.key()));
      if (!state.isLoaded() || !hasValue(state)) {
        writer.finishEntry(NO_BLOCK, 0);
        continue;
      }
      long window =
          RunWriter.isEligible(entry.key(), state)
              ? RunScope.getWindow(state.versions().get(0))
              : NO_WINDOW;
      ValueBlock block = openBlocks.get(window);
      if (block == null || block.content().writerIndex() >= VALUE_BLOCK_BYTES) {
        block = new ValueBlock(valueBlocks.size() + 1, Wire.createBuffer(VALUE_BLOCK_BYTES / 8));
        valueBlocks.add(block.content());
        openBlocks.put(window, block);
      }
      writer.finishEntry(block.number(), block.content().writerIndex());
      for (Version version : state.versions()) {
        if (version.kind() == Version.Kind.VALUE) {
          block.content().writeBytes(Objects.requireNonNull(version.value()));
        }
      }
    }
    boolean isCompressible = true;
    for (ByteBuf content : valueBlocks) {
      isCompressible = writer.writeBlock(content, isCompressible);
      writer.valueBlockCount++;
    }
    return writer.finishPage(null);
  }

  static boolean hasValue(KeyState state) {
    for (int i = 0; i < state.versions().size(); i++) {
      if (state.versions().get(i).kind() == Version.Kind.VALUE) {
        return true;
      }
    }
    return false;
  }

  /** Returns the buffer for the entry's state, in the form of {@link KeyStateCodec#METADATA}. */
  ByteBuf startEntry(Key key) {
    entryCount++;
    Key.CODEC.encode(key, rows);
    return rows;
  }

  void finishEntry(int blockNumber, int offset) {
    Wire.writeVarLong(rows, blockNumber);
    if (blockNumber != NO_BLOCK) {
      Wire.writeVarLong(rows, offset);
    }
  }

  /** Adds the next value block, as a run stores it. */
  void addValueBlock(ByteBuffer payload, int contentBytes) {
    valueBlockCount++;
    Wire.writeVarLong(blocks, contentBytes);
    Wire.writeVarLong(blocks, payload.remaining());
    blocks.writeBytes(
        payload.array(), payload.arrayOffset() + payload.position(), payload.remaining());
  }

  void reserveBlockBytes(int byteCount) {
    blocks.ensureWritable(byteCount);
  }

  /** Returns whether the block became smaller. */
  private boolean writeBlock(ByteBuf content, boolean shouldCompress) {
    ByteBuf payload = Wire.createBuffer(content.writerIndex() / 2 + 16);
    if (shouldCompress) {
      BlockCodec.writeCompressed(content, payload);
    } else {
      BlockCodec.writePlain(content, payload);
    }
    Wire.writeVarLong(blocks, content.writerIndex());
    Wire.writeVarLong(blocks, payload.writerIndex());
    blocks.writeBytes(payload.array(), 0, payload.writerIndex());
    return payload.writerIndex() < content.writerIndex();
  }

  RunPage finishPage(byte @Nullable [] nextCursor) {
    int valueBytes = blocks.writerIndex();
    int rowBytes = rows.writerIndex();
    for (int offset = 0; offset < rowBytes; offset += BlockCodec.MAX_COMPRESSED_CONTENT_BYTES) {
      int endOffset = Math.min(rowBytes, offset + BlockCodec.MAX_COMPRESSED_CONTENT_BYTES);
      writeBlock(Wire.wrapBytes(Arrays.copyOfRange(rows.array(), offset, endOffset)), true);
    }
    ByteBuf header = Wire.createBuffer(16);
    Wire.writeVarLong(header, rowBytes);
    Wire.writeVarLong(header, entryCount);
    Wire.writeVarLong(header, valueBlockCount);
    ByteBuffer content =
        ByteBuffer.allocate(header.writerIndex() + blocks.writerIndex() + Integer.BYTES)
            .put(header.array(), 0, header.writerIndex())
            .put(blocks.array(), 0, blocks.writerIndex());
    content.putInt(computeChecksum(content.array(), content.position()));
    return new RunPage(content.array(), entryCount, valueBytes, nextCursor);
  }

  static int computeChecksum(byte[] bytes, int length) {
    var crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }
}
