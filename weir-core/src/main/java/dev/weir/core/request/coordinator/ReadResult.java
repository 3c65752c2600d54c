package dev.weir.core.request.coordinator;

import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.StateParts;
import dev.weir.core.version.Version;
import dev.weir.protocol.ReadSource;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/**
 * What a client sees of a key.
 *
 * @param context the token, in ASCII, that covers what this read saw
 * @param siblings the live versions with their values, newest first
 * @param time the time at which {@code siblings} were live; {@link ReadTime#INITIAL} in a proxy
 */
public record ReadResult(byte[] context, List<Version> siblings, ReadSource source, ReadTime time) {

  /** No budget counts error messages. */
  private static final int MAX_ERROR_CONTEXT_BYTES = 3800;

  /** A sibling's objects on the heap. Its framing and numbers in RESP or JSON are smaller. */
  private static final int SIBLING_OVERHEAD_BYTES = 192;

  private static final Comparator<Version> NEWEST_FIRST =
      Comparator.comparingLong(Version::writtenAtMs).thenComparing(Version::dot).reversed();

  /** For the state of one copy, or of equal ones. */
  public static ReadResult of(
      ContextIssuer issuer,
      Key key,
      KeyState state,
      long watermarkMs,
      ReadTime time,
      ReadSource source) {
    return of(issuer, key, state, watermarkMs, time, source, List::of);
  }

  /** {@code copies} supplies the states of which {@code state} is the merge. */
  public static ReadResult of(
      ContextIssuer issuer,
      Key key,
      KeyState state,
      long watermarkMs,
      ReadTime time,
      ReadSource source,
      Supplier<List<KeyState>> copies) {
    long passedMs = state.limitWatermark(watermarkMs);
    List<Version> siblings = new ArrayList<>(state.selectVisibleVersions(passedMs).versions());
    siblings.removeIf(version -> !time.isLive(version));
    siblings.sort(NEWEST_FIRST);
    return new ReadResult(
        issuer.createToken(key, state, passedMs, time, copies), siblings, source, time);
  }

  public long getValueBytes() {
    return siblings.stream().mapToLong(Version::valueLength).sum();
  }

  /** Returns the size of the context, the values and their actors' ids. */
  public long getContentBytes() {
    long contentBytes = context.length;
    for (int i = 0; i < siblings.size(); i++) {
      Version sibling = siblings.get(i);
      contentBytes += (long) sibling.valueLength() + sibling.dot().actor().id().length;
    }
    return contentBytes;
  }

  /** Returns the size that a holder of this result must reserve. */
  public long estimateHeapBytes() {
    return getContentBytes() + (long) SIBLING_OVERHEAD_BYTES * siblings.size();
  }

  /** No client gets a result that lacks a value. */
  public boolean isLoaded() {
    for (int i = 0; i < siblings.size(); i++) {
      if (siblings.get(i).value() == null) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the error for a result of {@code state} that exceeds {@code maxValueBytes}. Its context
   * covers the oldest values: as few as make the key readable, or as many as fit the message.
   */
  String describeExcess(ContextIssuer issuer, Key key, KeyState state, long maxValueBytes) {
    int retainedCount = siblings.size();
    for (long bytes = getValueBytes(); bytes > maxValueBytes; ) {
      bytes -= siblings.get(--retainedCount).valueLength();
    }
    for (int count = siblings.size() - retainedCount; ; count /= 2) {
      List<Version> oldest = siblings.subList(siblings.size() - count, siblings.size());
      byte[] token = issuer.createToken(key, StateParts.isolateVersions(state, oldest).vector());
      if (token.length <= MAX_ERROR_CONTEXT_BYTES || count == 1) {
        return "the key has %d values with %d bytes, and a read returns at most %d; a delete with this context removes the oldest %d: %s"
            .formatted(
                siblings.size(),
                getValueBytes(),
                maxValueBytes,
                count,
                new String(token, StandardCharsets.US_ASCII));
      }
    }
  }
}
