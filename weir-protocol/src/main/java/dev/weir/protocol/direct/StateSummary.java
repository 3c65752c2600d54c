package dev.weir.protocol.direct;

/**
 * Lets a client compare two replicas' states of a key without merging them.
 *
 * @param digest a hash of the whole state
 * @param writerHash if the state records just one write, which has a writer, a hash of that writer
 *     and its epoch; otherwise 0, as are the remaining fields
 * @param boundMs until when the key remembers that write
 */
public record StateSummary(long digest, long writerHash, long sequence, long boundMs) {
  public static final StateSummary EMPTY = new StateSummary(0, 0, 0, 0);

  /** Returns true only if merging {@code other}'s state would leave this one unchanged. */
  public boolean includes(StateSummary other) {
    return digest == other.digest
        || other.digest == EMPTY.digest
        || (writerHash == other.writerHash
            && sequence > other.sequence
            && boundMs >= other.boundMs);
  }
}
