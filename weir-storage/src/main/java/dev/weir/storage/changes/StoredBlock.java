package dev.weir.storage.changes;

import dev.weir.core.store.ChangeBlock;
import dev.weir.core.store.LogPosition;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * One record of an index file: the components in this order without {@code fileNumber}, and then a
 * CRC32C of them.
 *
 * @param listedPosition the blocks up to this one list the changes of all commits below it
 * @param fileNumber the number of the first block in its file
 */
record StoredBlock(
    ChangeBlock block,
    LogPosition listedPosition,
    long fileNumber,
    int fileOffset,
    int compressedBytes) {
  static final int RECORD_BYTES = 76;

  int getEndOffset() {
    return fileOffset + compressedBytes;
  }

  int getDiskBytes() {
    return RECORD_BYTES + compressedBytes;
  }

  byte[] encodeRecord() {
    ByteBuffer output =
        ByteBuffer.allocate(RECORD_BYTES)
            .putLong(block.number())
            .putLong(block.runId())
            .putInt(block.contentBytes())
            .putInt(block.startChecksum())
            .putLong(block.startStampMs())
            .putLong(block.endStampMs())
            .putLong(block.sealedUptimeMs())
            .putLong(listedPosition.incarnation())
            .putLong(listedPosition.offset())
            .putInt(fileOffset)
            .putInt(compressedBytes);
    return output.putInt(computeChecksum(output)).array();
  }

  /** Returns null if {@code input} is torn or corrupt. */
  static @Nullable StoredBlock decodeRecord(ByteBuffer input, long fileNumber) {
    if (input.getInt(RECORD_BYTES - Integer.BYTES) != computeChecksum(input)) {
      return null;
    }
    return new StoredBlock(
        new ChangeBlock(
            input.getLong(),
            input.getLong(),
            input.getInt(),
            input.getInt(),
            input.getLong(),
            input.getLong(),
            input.getLong()),
        new LogPosition(input.getLong(), input.getLong()),
        fileNumber,
        input.getInt(),
        input.getInt());
  }

  private static int computeChecksum(ByteBuffer record) {
    var crc = new CRC32C();
    crc.update(record.slice(0, RECORD_BYTES - Integer.BYTES));
    return (int) crc.getValue();
  }
}
