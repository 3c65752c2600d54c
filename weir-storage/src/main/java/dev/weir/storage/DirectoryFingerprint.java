package dev.weir.storage;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.store.DirectoryEpoch;
import dev.weir.core.store.LogPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records in an {@link FingerprintFile} what the data directory must hold: the last durable log
 * commit and a digest of each blob. The next process continues the {@link DirectoryEpoch} only if
 * it finds all of that.
 *
 * <p>Invariant: the I/O thread that makes a change durable records it before it tells the event
 * loop, so no acknowledgement precedes its record.
 */
public final class DirectoryFingerprint implements FileBlobStore.WriteListener {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryFingerprint.class);

  private static final int LINEAGE_OFFSET = 0;
  private static final int INCARNATION_OFFSET = 8;
  private static final int SEQUENCE_OFFSET = 16;

  /** Each blob has a slot of two digests: its durable content, and that of its latest write. */
  private static final int FIRST_SLOT_OFFSET = 32;

  private static final int SLOT_BYTES = 16;
  private static final long NO_DIGEST = 0;

  /** These fields follow the slots, and are 0 in a record of release 0.2.0. */
  private static final int STORE_SALT_OFFSET = FingerprintFile.RECORD_BYTES - 2 * SLOT_BYTES;

  private static final int LOST_POSITION_OFFSET = STORE_SALT_OFFSET + Long.BYTES;

  /** The incarnation of a process that has not started its own record, and has written nothing. */
  private static final int NEXT_INCARNATION_OFFSET = LOST_POSITION_OFFSET + 2 * Long.BYTES;

  private final Map<String, Integer> slotOffsets = new HashMap<>();
  private final ByteBuffer record;

  private DirectoryFingerprint(ByteBuffer record) {
    this.record = record;
  }

  /** Keeps the record true if this process exits before {@link #startRecording} ends. */
  public static void announceStart(FingerprintFile file, LogStore.Start start) {
    try {
      if (file.readRecord() == null) {
        return;
      }
      ByteBuffer record = file.mapRecord();
      LogPosition lostPosition = findLostPosition(record, start.salt(), start.recovered());
      if (lostPosition != null) {
        writeLostPosition(record, lostPosition);
      }
      if (hasCommits(record, start.recovered())) {
        record
            .putLong(INCARNATION_OFFSET, start.recovered().incarnation())
            .putLong(NEXT_INCARNATION_OFFSET, start.incarnation());
      }
    } catch (IOException e) {
      LOG.debug("cannot update the evidence", e); // startRecording warns about an unusable file.
    }
  }

  /**
   * Compares the stores with the previous process's record, and starts this process's. Blocks, and
   * must precede all writes. If {@code file} is unusable, every start begins a new lineage.
   */
  public static DirectoryEpoch startRecording(
      FingerprintFile file, LogStore store, FileBlobStore blobs) {
    var lineage = new DirectoryEpoch(new SecureRandom().nextLong(), false);
    try {
      ByteBuffer previous = file.readRecord();
      if (previous == null) {
        LOG.info("no process has used the data directory since the host started; catching up");
      } else if (hasCommits(previous, store.getRecoveredPosition())
          && hasBlobs(previous, blobs.getContents())) {
        lineage = new DirectoryEpoch(previous.getLong(LINEAGE_OFFSET), true);
      } else {
        LOG.warn("the data directory lacks what the previous process wrote to it; catching up");
      }
      LogPosition lostPosition =
          previous == null
              ? null
              : findLostPosition(
                  previous, store.resources.identity.salt(), store.getRecoveredPosition());
      ByteBuffer record = file.createRecord();
      record.putLong(STORE_SALT_OFFSET, store.resources.identity.salt());
      if (lostPosition != null) {
        lineage = new DirectoryEpoch(lineage.id(), lineage.isContinued(), lostPosition);
        // This process may exit before the directory has recorded the loss.
        writeLostPosition(record, lostPosition);
      }
      var evidence = new DirectoryFingerprint(record);
      blobs.getContents().forEach(evidence::beforeWrite);
      blobs.getContents().keySet().forEach(evidence::afterWrite);
      LogPosition position = store.getDurablePosition();
      record.putLong(LINEAGE_OFFSET, lineage.id()).putLong(SEQUENCE_OFFSET, position.offset());
      record.putLong(INCARNATION_OFFSET, position.incarnation());
      file.publishRecord();
      blobs.setWriteListener(evidence);
      store.resources.logWriter.setSyncListener(
          sequence -> record.putLong(SEQUENCE_OFFSET, sequence));
    } catch (IOException e) {
      // A remaining record would lack this process's commits, and so match a restored copy.
      try {
        file.deleteRecord();
      } catch (IOException deletionError) {
        e.addSuppressed(deletionError); // Only the peers that see this lineage rule that copy out.
      }
      lineage = new DirectoryEpoch(new SecureRandom().nextLong(), false);
      LOG.warn(
          "cannot keep the evidence that the data directory is intact, so after each restart this"
              + " node needs both other replicas to catch up: {}",
          e.toString());
    }
    return lineage;
  }

  /** Another store at the same path may belong to a new member or another cluster. */
  private static @Nullable LogPosition findLostPosition(
      ByteBuffer record, long salt, LogPosition recovered) {
    if (recovered.equals(LogPosition.EMPTY) || record.getLong(STORE_SALT_OFFSET) != salt) {
      return null;
    }
    LogPosition durable = readPosition(record, INCARNATION_OFFSET);
    LogPosition lost =
        durable.compareTo(recovered) > 0 ? durable : readPosition(record, LOST_POSITION_OFFSET);
    return lost.incarnation() == 0 ? null : lost;
  }

  private static void writeLostPosition(ByteBuffer record, LogPosition position) {
    record
        .putLong(LOST_POSITION_OFFSET + Long.BYTES, position.offset())
        .putLong(LOST_POSITION_OFFSET, position.incarnation());
  }

  private static LogPosition readPosition(ByteBuffer record, int offset) {
    return new LogPosition(record.getLong(offset), record.getLong(offset + Long.BYTES));
  }

  private static boolean hasCommits(ByteBuffer record, LogPosition recovered) {
    return !recovered.equals(LogPosition.EMPTY)
        && (recovered.incarnation() == record.getLong(INCARNATION_OFFSET)
            || recovered.incarnation() == record.getLong(NEXT_INCARNATION_OFFSET))
        && recovered.offset() >= record.getLong(SEQUENCE_OFFSET);
  }

  private static boolean hasBlobs(ByteBuffer record, Map<String, byte[]> contents) {
    Set<Long> unmatchedDigests = new HashSet<>();
    contents.forEach((name, content) -> unmatchedDigests.add(computeDigest(name, content)));
    for (int offset = FIRST_SLOT_OFFSET; offset < STORE_SALT_OFFSET; offset += SLOT_BYTES) {
      long durableDigest = record.getLong(offset);
      boolean isFound =
          unmatchedDigests.remove(durableDigest)
              || unmatchedDigests.remove(record.getLong(offset + Long.BYTES));
      if (!isFound && durableDigest != NO_DIGEST) {
        return false;
      }
    }
    return unmatchedDigests.isEmpty();
  }

  private static long computeDigest(String name, byte[] content) {
    return Hashing.xxh3_64().hashStream().putString(name).putBytes(content).getAsLong() | 1;
  }

  @Override
  public void beforeWrite(String name, byte[] content) {
    record.putLong(getSlotOffset(name) + Long.BYTES, computeDigest(name, content));
  }

  @Override
  public void afterWrite(String name) {
    int offset = getSlotOffset(name);
    record.putLong(offset, record.getLong(offset + Long.BYTES));
  }

  private synchronized int getSlotOffset(String name) {
    int nextOffset = FIRST_SLOT_OFFSET + slotOffsets.size() * SLOT_BYTES;
    return slotOffsets.computeIfAbsent(name, unused -> nextOffset);
  }
}
