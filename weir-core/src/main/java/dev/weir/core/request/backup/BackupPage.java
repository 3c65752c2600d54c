package dev.weir.core.request.backup;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.net.Network;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.store.MetadataLimit;
import dev.weir.core.version.Format1;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.core.version.Version;
import dev.weir.protocol.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive keys of one partition, in {@link Key} order: the unit in which a backup is read,
 * stored and restored.
 *
 * <pre>
 * page = entry count, (key, state with values)..., has last key (1 byte), [last key], CRC-32C
 * </pre>
 *
 * @param entries omits empty states, which a key has if it is collected between the scan and the
 *     read of its values. Files of release 0.2.0 contain them.
 * @param lastKey the key after which the next page starts; null if this page ends the range
 */
public record BackupPage(List<KeyEntry> entries, @Nullable Key lastKey) {
  /** A page of one key with many large siblings must still fit a peer frame. */
  public static final int MAX_ENCODED_BYTES = Network.MAX_FRAME_BYTES - (1 << 20);

  /** The scheduler's cost of one key beyond its bytes, and of one entry of large metadata. */
  static final long KEY_COST_BYTES = 128;

  /** No release writes a larger page. */
  private static final long MAX_ENTRY_COUNT = BackupProtocol.MAX_PAGE_BYTES / KEY_COST_BYTES;

  /** Sixteen times the entries at which a key refuses writes that replace something. */
  private static final long MAX_METADATA_ENTRY_COUNT = 1 << 18;

  /** Exceeds every clock, and leaves room for sums of times. */
  private static final long MAX_TIME_MS = 1L << 56;

  static final Codec<BackupPage> CODEC =
      Codec.of(
          (page, output) -> KeyPage.VALUES_CODEC.encode(page.toKeyPage(), output),
          input -> {
            KeyPage page = KeyPage.VALUES_CODEC.decode(input);
            return new BackupPage(page.entries(), page.lastKey());
          });

  public BackupPage {
    entries = entries.stream().filter(entry -> !entry.state().isEmpty()).toList();
  }

  /**
   * Throws {@link IllegalArgumentException} if {@code bytes} is damaged or holds an entry that no
   * node stores. A backup, its check and its restore all call this, so they accept the same pages.
   */
  public static BackupPage fromBytes(byte[] bytes) {
    return decodeBody(Codec.of(CODEC::encode, BackupPage::decodeChecked), bytes);
  }

  /** Checks each count before it decodes the items, which take many times their encoded size. */
  static BackupPage decodeChecked(ByteBuf input) {
    return new BackupPage(
        decodeEntries(KeyStateCodec.WITH_VALUES, input), KeyPage.readOptionalKey(input));
  }

  /** As {@link #decodeChecked}, for a list of entries. */
  static List<KeyEntry> decodeEntries(KeyStateCodec codec, ByteBuf input) {
    int entryCount = Wire.readCount(input);
    checkCount("entryCount", entryCount, MAX_ENTRY_COUNT);
    IntConsumer counter = createMetadataCounter();
    List<KeyEntry> entries = new ArrayList<>();
    for (int i = 0; i < entryCount; i++) {
      entries.add(decodeEntry(codec, input, counter));
    }
    return entries;
  }

  /** As {@link #decodeChecked}, for {@link KeyEntry#METADATA_CODEC}. */
  static KeyEntry decodeMetadataChecked(ByteBuf input) {
    return decodeEntry(KeyStateCodec.METADATA, input, createMetadataCounter());
  }

  private static KeyEntry decodeEntry(KeyStateCodec codec, ByteBuf input, IntConsumer counter) {
    var entry = new KeyEntry(Key.CODEC.decode(input), codec.decode(input, counter));
    checkLimits(entry);
    return entry;
  }

  private static IntConsumer createMetadataCounter() {
    long[] metadataCount = {0};
    return count ->
        checkCount("metadataEntryCount", metadataCount[0] += count, MAX_METADATA_ENTRY_COUNT);
  }

  /** Returns whether an intact page has states of release 0.1.0. No page mixes the formats. */
  public static boolean hasFormat1States(byte[] bytes) {
    ByteBuf input = Wire.wrapBytes(bytes);
    if (Wire.readCount(input) == 0) {
      return false;
    }
    Key.CODEC.decode(input);
    return Format1.isFormatOf(input);
  }

  /** Reverses {@link #encodeBody}, or throws {@link IllegalArgumentException}. */
  public static <T> T decodeBody(Codec<T> codec, byte[] bytes) {
    int length = bytes.length - Integer.BYTES;
    ByteBuf input = Wire.wrapBytes(bytes);
    if (length < 0 || input.getInt(length) != computeChecksum(bytes, length)) {
      throw new IllegalArgumentException(
          "checksum mismatch in a page of byteCount=" + bytes.length);
    }
    try {
      return codec.decode(input.writerIndex(length));
    } catch (IndexOutOfBoundsException e) {
      throw new IllegalArgumentException("malformed page of byteCount=" + bytes.length, e);
    }
  }

  public byte[] toBytes() {
    return encodeBody(CODEC, this, getCostBytes());
  }

  /** Returns {@code value} with a checksum, as the body of a backup's HTTP message. */
  public static <T> byte[] encodeBody(Codec<T> codec, T value, long expectedBytes) {
    ByteBuf output = Wire.createBuffer((int) expectedBytes);
    codec.encode(value, output);
    output.writeInt(computeChecksum(output.array(), output.writerIndex()));
    return ByteBufUtil.getBytes(output);
  }

  /** Returns the scheduler's cost of reading or writing the entries, which is about their size. */
  public long getCostBytes() {
    return entries.stream().mapToLong(BackupPage::computeCostBytes).sum();
  }

  /** As {@link #getCostBytes}, without the values that are not loaded. */
  long getLoadedCostBytes() {
    return getCostBytes()
        - entries.stream()
            .mapToLong(entry -> entry.state().getValueBytes(it -> it.value() == null))
            .sum();
  }

  /** Returns the longest prefix that costs at most {@code maxBytes}, or else the first entry. */
  public BackupPage truncate(long maxBytes) {
    long costBytes = 0;
    for (int i = 0; i < entries.size(); i++) {
      costBytes += computeCostBytes(entries.get(i));
      if (i > 0 && costBytes > maxBytes) {
        return new BackupPage(entries.subList(0, i), entries.get(i - 1).key());
      }
    }
    return this;
  }

  KeyPage toKeyPage() {
    return new KeyPage(entries, lastKey);
  }

  private static void checkCount(String name, long count, long maxCount) {
    if (count > maxCount) {
      throw new IllegalArgumentException(
          "the page has %s=%d; the limit is %d".formatted(name, count, maxCount));
    }
  }

  private static void checkLimits(KeyEntry entry) {
    checkLength("key", entry.key().getBytes().length, Limits.MAX_KEY_BYTES);
    for (Version version : entry.state().versions()) {
      checkLength("value", version.valueLength(), Limits.MAX_VALUE_BYTES);
      checkLength("writer", version.dot().actor().id().length, Limits.MAX_WRITER_BYTES);
      checkTime("timestampMs", version.timestampMs());
      checkTime("writeStampMs", version.getWriteStampMs());
      checkTime("horizonMs", version.horizonMs());
      checkTime("writtenAtMs", version.writtenAtMs());
      if (version.expiresAtMs() != Version.NEVER_EXPIRES) {
        checkTime("ttlMs", version.getTtlMs());
      }
    }
  }

  private static void checkTime(String name, long timeMs) {
    if (timeMs < 0 || timeMs > MAX_TIME_MS) {
      throw new IllegalArgumentException(
          "a version has %s=%d, outside 0..%d".formatted(name, timeMs, MAX_TIME_MS));
    }
  }

  private static void checkLength(String name, int byteCount, int maxBytes) {
    if (byteCount > maxBytes) {
      throw new IllegalArgumentException(
          "a %s has byteCount=%d; the limit is %d".formatted(name, byteCount, maxBytes));
    }
  }

  private static long computeCostBytes(KeyEntry entry) {
    return KEY_COST_BYTES * (1 + MetadataLimit.countEntries(entry.state()))
        + entry.key().getBytes().length
        + entry.state().getValueBytes();
  }

  private static int computeChecksum(byte[] bytes, int length) {
    var checksum = new CRC32C();
    checksum.update(bytes, 0, length);
    return (int) checksum.getValue();
  }
}
