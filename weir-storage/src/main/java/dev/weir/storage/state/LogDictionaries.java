package dev.weir.storage.state;

import dev.weir.protocol.direct.CompressedValue;
import dev.weir.protocol.direct.ValueDictionary;
import dev.weir.storage.log.Addresses;
import dev.weir.storage.log.FrameFormat;
import dev.weir.storage.log.PageCache;
import dev.weir.storage.log.SegmentFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * Turns the value frames of the log into values, and caches the dictionaries of the compressed
 * ones. Thread-safe.
 *
 * <p>Invariant: a compressed value follows its dictionary in one log segment. So the dictionary is
 * durable when the value is, and leaves the disk with it. A value that is copied elsewhere is
 * decompressed first.
 */
public final class LogDictionaries {
  /** Together they take at most 16 MiB of heap. Most share their bytes with a connection. */
  private static final int MAX_CACHED_COUNT = 1024;

  /** Gives a dictionary, or null if it is corrupt or not available. */
  public interface Source {
    @Nullable ValueDictionary findDictionary(long address, int frameBytes) throws IOException;
  }

  private final FrameFormat format;
  private final Map<Long, ValueDictionary> dictionariesByAddress = new ConcurrentHashMap<>();

  /** The cached addresses, as a ring in the order of their addition. */
  private final AtomicLongArray cachedAddresses = new AtomicLongArray(MAX_CACHED_COUNT);

  private final AtomicInteger addedCount = new AtomicInteger();

  LogDictionaries(FrameFormat format) {
    this.format = format;
  }

  void addDictionary(long address, ValueDictionary dictionary) {
    dictionariesByAddress.put(address, dictionary);
    int index = Math.floorMod(addedCount.getAndIncrement(), MAX_CACHED_COUNT);
    dictionariesByAddress.remove(cachedAddresses.getAndSet(index, address));
  }

  /** Returns a source for the event loop. A dictionary that it lacks is corrupt or on disk. */
  public Source createMemorySource(PageCache pages) {
    return createSource((address, frame) -> pages.copyCachedBytes(address, frame) == 0);
  }

  /** Returns a source that blocks, for values whose dictionaries are durable. */
  public Source createDiskSource(SegmentFiles files) {
    return createSource(
        (address, frame) ->
            FrameRead.tryReadBytes(files, address, frame, frame.length, frame.length) > 0);
  }

  private interface FrameLoader {
    boolean tryLoadFrame(long address, byte[] frame) throws IOException;
  }

  private Source createSource(FrameLoader loader) {
    return (address, frameBytes) -> {
      ValueDictionary dictionary = dictionariesByAddress.get(address);
      if (dictionary == null) {
        byte[] frame = new byte[frameBytes];
        if (loader.tryLoadFrame(address, frame)
            && format.isValid(address, ByteBuffer.wrap(frame))) {
          dictionary =
              new ValueDictionary(
                  Arrays.copyOfRange(frame, RecordFormat.KEYLESS_HEAD_BYTES, frameBytes));
          addDictionary(address, dictionary);
        }
      }
      return dictionary;
    };
  }

  /**
   * Returns the value of the verified frame at {@code address}, or null if {@code source} lacks its
   * dictionary.
   */
  public static byte @Nullable [] decodeValue(RecordFormat.Frame frame, long address, Source source)
      throws IOException {
    if (!RecordFormat.isCompressedValue(frame.type())) {
      return frame.copyBody();
    }
    CompressedValue value = decodeCompressedValue(frame, address, source);
    return value == null ? null : value.decompress();
  }

  /** As {@link #decodeValue}, for a frame that is compressed, and without decompressing it. */
  public static @Nullable CompressedValue decodeCompressedValue(
      RecordFormat.Frame frame, long address, Source source) throws IOException {
    ByteBuffer body = frame.body().slice();
    long dictionaryAddress = getDictionaryAddress(frame, address);
    int dictionaryBytes = body.position(Integer.BYTES).getChar();
    int plainLength = body.getChar();
    ValueDictionary dictionary =
        source.findDictionary(dictionaryAddress, RecordFormat.KEYLESS_HEAD_BYTES + dictionaryBytes);
    if (dictionary == null) {
      return null;
    }
    byte[] bytes = new byte[body.remaining()];
    body.get(bytes);
    return new CompressedValue(dictionary, bytes, plainLength);
  }

  /** For the frame of a compressed value at {@code address}. */
  public static long getDictionaryAddress(RecordFormat.Frame frame, long address) {
    return Addresses.of(
        Addresses.getSegmentId(address), frame.body().getInt(frame.body().position()));
  }
}
