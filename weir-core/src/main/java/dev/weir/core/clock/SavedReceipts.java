package dev.weir.core.clock;

import dev.weir.core.clock.ReceiptLog.Segment;
import dev.weir.core.clock.WriteSeries.Issuer;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The blob of a {@link ReceiptArchive} batch, as 64-bit numbers: a count and the nonces, then each
 * series as its tag, its entry count and its entries. Encoding copies whole arrays, because it runs
 * on the event loop whenever a peer fails.
 */
final class SavedReceipts {
  private SavedReceipts() {}

  static byte[] encodeBatch(Collection<StampNonce> nonces, List<Segment> segments) {
    int longCount = 1 + nonces.size();
    for (Segment segment : segments) {
      longCount += 2 * (segment.seriesByIssuer.size() + segment.countEntries());
    }
    byte[] content = new byte[Long.BYTES * longCount];
    LongBuffer output = ByteBuffer.wrap(content).asLongBuffer().put(nonces.size());
    for (StampNonce nonce : nonces) {
      output.put(nonce.value());
    }
    for (Segment segment : segments) {
      for (Map.Entry<Issuer, WriteSeries> entry : segment.seriesByIssuer.entrySet()) {
        output.put(entry.getKey().timelineTag()).put(entry.getValue().getEntryCount());
        entry.getValue().copyEntries(output);
      }
    }
    return content;
  }

  /** Adds all nonces, and the writes that have one of {@code tags} and arrived on time. */
  static void decodeBatch(
      byte[] content, Set<Integer> tags, Set<Long> nonces, Set<Receipts.Write> writes) {
    LongBuffer input = ByteBuffer.wrap(content).asLongBuffer();
    for (long count = input.get(); count > 0; count--) {
      nonces.add(input.get());
    }
    while (input.hasRemaining()) {
      int tag = (int) input.get();
      boolean isSelected = tags.contains(tag);
      for (long count = input.get(); count > 0; count--) {
        long fingerprint = input.get();
        long signedStampMs = input.get();
        if (isSelected && signedStampMs > 0) {
          writes.add(new Receipts.Write(tag, new StampedWrite(signedStampMs, fingerprint)));
        }
      }
    }
  }
}
