package dev.weir.core.cluster.metadata;

import dev.weir.core.codec.Codec;
import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Voter;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps two copies of one voter's directory from both voting.
 *
 * <p>Each {@code VoterRecovery} stores a higher number for its node on so many other voters that
 * every majority includes one. All Raft messages carry the numbers that their sender knows, and a
 * message is dropped if its sender's own number is out of date.
 */
public final class RecoveryNumbers {
  public static final long NO_NUMBER = 0;

  private static final String BLOB_NAME = "metadata-recovery-numbers";
  private static final Codec<Stored> CODEC = Codec.json(Stored.class);

  /** A recovery of this node that succeeded. */
  record Recovery(long lineageId, Voter voter, long number) {}

  record Stored(Map<String, Long> numbersByNode, @Nullable Recovery ownRecovery) {}

  private final NodeContext context;
  private final Map<String, Long> numbersByNode = new TreeMap<>();
  private @Nullable Recovery ownRecovery;

  public RecoveryNumbers(NodeContext context) {
    this.context = context;
    byte[] blob = context.blobs().get(BLOB_NAME);
    if (blob != null) {
      Stored stored = CODEC.fromBytes(blob);
      numbersByNode.putAll(stored.numbersByNode());
      ownRecovery = stored.ownRecovery();
    }
  }

  public Map<String, Long> copyNumbers() {
    return new TreeMap<>(numbersByNode);
  }

  public void mergeNumbers(Map<String, Long> numbers) {
    numbers.forEach((name, number) -> numbersByNode.merge(name, number, Math::max));
  }

  long getNumber(NodeId node) {
    return numbersByNode.getOrDefault(node.name(), NO_NUMBER);
  }

  /** The low bits are random, so that two processes that recover at once get different numbers. */
  public long createNextNumber() {
    long counter = (getNumber(context.selfId()) >>> Integer.SIZE) + 1;
    return (counter << Integer.SIZE) | Integer.toUnsignedLong(context.loop().getRandom().nextInt());
  }

  /** Returns whether another process with the name of {@code sender} has recovered after it. */
  boolean isSuperseded(NodeId sender, Map<String, Long> senderNumbers) {
    return senderNumbers.getOrDefault(sender.name(), NO_NUMBER) < getNumber(sender);
  }

  /** Returns whether this disk lineage has made the latest known recovery of {@code self}. */
  public boolean isRecovered(Voter self) {
    return new Recovery(context.lineage().id(), self, getNumber(self.node())).equals(ownRecovery);
  }

  /** The log that the recovery adopted must be durable. */
  public CompletableFuture<Void> recordRecovery(Voter self, long number) {
    ownRecovery = new Recovery(context.lineage().id(), self, number);
    return saveNumbers();
  }

  /** Takes effect at once, and completes when it is durable. */
  public CompletableFuture<Void> forgetRecovery() {
    ownRecovery = null;
    return saveNumbers();
  }

  public CompletableFuture<Void> saveNumbers() {
    return context.blobs().put(BLOB_NAME, CODEC.toBytes(new Stored(numbersByNode, ownRecovery)));
  }
}
