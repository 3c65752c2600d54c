package dev.weir.core.request.feed;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.store.ChangePosition;
import dev.weir.core.store.LogPosition;
import dev.weir.core.store.PositionStatus;
import dev.weir.core.store.ScanFilter;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests to a {@link ChangeSource}. */
final class ChangeProtocol {
  /**
   * @param position null asks for the end of the log
   * @param witnessPosition asks for a {@link History}. It is {@link LogPosition#EMPTY} if the
   *     cursor has no witness of the node.
   */
  record ListRequest(
      ScanFilter filter,
      @Nullable ChangePosition position,
      long resolvedMs,
      long skippedMs,
      long gapStampMs,
      int maxKeyCount,
      @Nullable LogPosition witnessPosition) {}

  /**
   * @param status that of {@link ListRequest#witnessPosition}
   * @param refusesWrites whether the disk is full or failing. It is false unless {@link
   *     ListRequest#position} is null.
   * @param peerPositions what the node remembers of its peers; empty unless {@code status} {@link
   *     PositionStatus#isUnreported}
   * @param sourcePositions the peers' positions from which the node has restored what it had at an
   *     {@link PositionStatus#UNDETECTED} position
   */
  record History(
      PositionStatus status,
      LogPosition durablePosition,
      boolean refusesWrites,
      List<PeerPosition> peerPositions,
      List<PeerPosition> sourcePositions) {
    boolean remembersPosition(NodeId peer, LogPosition position) {
      return peerPositions.stream()
          .anyMatch(it -> it.peer().equals(peer) && it.position().coversPosition(position));
    }

    boolean hasRecoveredFrom(CursorLogPosition.@Nullable LostPeer lost) {
      return lost != null
          && sourcePositions.stream()
              .anyMatch(
                  it ->
                      ChangeCursor.hashNode(it.peer()) == lost.nodeHash()
                          && it.position().coversPosition(lost.position()));
    }
  }

  record PeerPosition(NodeId peer, LogPosition position) {}

  /** A changed key, with a position after its entry that precedes an entry of every later key. */
  record Change(Key key, long stampMs, int valueBytes, ChangePosition position) {}

  /**
   * What a node knew when it finished a listing.
   *
   * @param watermarkMs the least of its replicas in the slots, or {@link Long#MAX_VALUE}
   * @param countsForQuorums whether all of those replicas count
   * @param rewindPosition precedes all changes from {@code resolvedMs} on; null if one is trimmed
   * @param lossStampMs when the latest data loss in the slots was detected, or 0.
   */
  record SourceStatus(
      long viewEpoch,
      long watermarkMs,
      boolean countsForQuorums,
      @Nullable ChangePosition rewindPosition,
      long lossStampMs,
      @Nullable History history) {
    SourceStatus withRewindPosition(@Nullable ChangePosition position) {
      return new SourceStatus(
          viewEpoch, watermarkMs, countsForQuorums, position, lossStampMs, history);
    }
  }

  /**
   * The next changes of one node, each key once.
   *
   * @param endPosition follows {@code changes} and the skipped entries
   * @param gapStampMs that of the request, or higher if the log lacked the requested position
   */
  record Listing(
      List<Change> changes,
      ChangePosition endPosition,
      boolean hasMore,
      long gapStampMs,
      SourceStatus status) {}

  record PartitionRequest(
      int partitionIndex, boolean needsValues, boolean isBackup, List<Key> keys) {}

  /**
   * The durable states of a prefix of the requested keys.
   *
   * @param quorumEpoch the placement epoch in which the copy counted throughout the read, if any,
   *     or the result of {@link #encodeAllReplicasEpoch}
   */
  record PartitionReply(long quorumEpoch, long watermarkMs, List<KeyState> states) {}

  /**
   * @param durablePosition follows the states
   */
  record ReadReply(List<PartitionReply> partitions, LogPosition durablePosition) {}

  /** The most value bytes in one reply. A larger key needs a read of its own. */
  static final int MAX_VALUE_BYTES = 2 << 20;

  private static final int COUNTS_FLAG = 1;
  private static final int LOSS_FLAG = 2;
  private static final int HISTORY_FLAG = 4;

  private static final Codec<List<PeerPosition>> PEER_POSITIONS_CODEC =
      Codec.listOf(
          Codec.of(
              (entry, output) -> {
                NodeId.CODEC.encode(entry.peer(), output);
                CursorLogPosition.POSITION_CODEC.encode(entry.position(), output);
              },
              input ->
                  new PeerPosition(
                      NodeId.CODEC.decode(input), CursorLogPosition.POSITION_CODEC.decode(input))));

  private static final Codec<History> HISTORY_CODEC =
      Codec.of(
          (history, output) -> {
            output.writeByte(history.status().ordinal());
            CursorLogPosition.POSITION_CODEC.encode(history.durablePosition(), output);
            output.writeBoolean(history.refusesWrites());
            PEER_POSITIONS_CODEC.encode(history.peerPositions(), output);
            PEER_POSITIONS_CODEC.encode(history.sourcePositions(), output);
          },
          input ->
              new History(
                  Wire.readEnum(input, PositionStatus.values()),
                  CursorLogPosition.POSITION_CODEC.decode(input),
                  input.readBoolean(),
                  PEER_POSITIONS_CODEC.decode(input),
                  PEER_POSITIONS_CODEC.decode(input)));

  private static final Codec<List<Key>> KEYS_CODEC = Codec.listOf(Key.CODEC);
  private static final Codec<List<KeyState>> STATES_CODEC =
      Codec.listOf(KeyStateCodec.WITH_LOADED_VALUES);

  private static final Codec<List<Change>> CHANGES_CODEC =
      Codec.listOf(
          Codec.of(
              (change, output) -> {
                Key.CODEC.encode(change.key(), output);
                output.writeLong(change.stampMs()).writeInt(change.valueBytes());
                ChangePosition.CODEC.encode(change.position(), output);
              },
              input ->
                  new Change(
                      Key.CODEC.decode(input),
                      input.readLong(),
                      input.readInt(),
                      ChangePosition.CODEC.decode(input))));

  private static final Codec<List<PartitionReply>> PARTITION_REPLIES_CODEC =
      Codec.listOf(
          Codec.of(
              (reply, output) -> {
                output.writeLong(reply.quorumEpoch()).writeLong(reply.watermarkMs());
                STATES_CODEC.encode(reply.states(), output);
              },
              input ->
                  new PartitionReply(
                      input.readLong(), input.readLong(), STATES_CODEC.decode(input))));

  static final RpcMethod<ListRequest, Listing> LIST =
      createMethod(
          120,
          "changes.list",
          Codec.of(
              (request, output) -> {
                ScanFilter.CODEC.encode(request.filter(), output);
                ChangePosition.CODEC.encodeNullable(request.position(), output);
                output
                    .writeLong(request.resolvedMs())
                    .writeLong(request.skippedMs())
                    .writeLong(request.gapStampMs());
                output.writeInt(request.maxKeyCount());
                CursorLogPosition.POSITION_CODEC.encodeNullable(request.witnessPosition(), output);
              },
              input ->
                  new ListRequest(
                      ScanFilter.CODEC.decode(input),
                      ChangePosition.CODEC.decodeNullable(input),
                      input.readLong(),
                      input.readLong(),
                      input.readLong(),
                      input.readInt(),
                      CursorLogPosition.POSITION_CODEC.decodeNullable(input))),
          Codec.of(ChangeProtocol::writeListing, ChangeProtocol::readListing));

  static final RpcMethod<List<PartitionRequest>, ReadReply> READ =
      createMethod(
          121,
          "changes.read",
          Codec.listOf(
              Codec.of(
                  (request, output) -> {
                    output.writeChar(request.partitionIndex()).writeBoolean(request.needsValues());
                    KEYS_CODEC.encode(request.keys(), output.writeBoolean(request.isBackup()));
                  },
                  input ->
                      new PartitionRequest(
                          input.readChar(),
                          input.readBoolean(),
                          input.readBoolean(),
                          KEYS_CODEC.decode(input)))),
          Codec.of(
              (reply, output) -> {
                PARTITION_REPLIES_CODEC.encode(reply.partitions(), output);
                CursorLogPosition.POSITION_CODEC.encode(reply.durablePosition(), output);
              },
              input ->
                  new ReadReply(
                      PARTITION_REPLIES_CODEC.decode(input),
                      CursorLogPosition.POSITION_CODEC.decode(input))));

  private ChangeProtocol() {}

  /** Marks a copy that counts only with all other replicas. */
  static long encodeAllReplicasEpoch(long placementEpoch) {
    return Long.MIN_VALUE + placementEpoch;
  }

  private static <Q, R> RpcMethod<Q, R> createMethod(
      int id, String name, Codec<Q> requestCodec, Codec<R> responseCodec) {
    return new RpcMethod<>(
        id,
        name,
        TrafficClass.RANGE,
        MessageSafety.CLIENT_REQUEST,
        MessageSafety.READ_QUORUM,
        requestCodec,
        responseCodec);
  }

  private static void writeListing(Listing listing, ByteBuf output) {
    CHANGES_CODEC.encode(listing.changes(), output);
    ChangePosition.CODEC.encode(listing.endPosition(), output);
    output.writeBoolean(listing.hasMore()).writeLong(listing.gapStampMs());
    SourceStatus status = listing.status();
    output.writeLong(status.viewEpoch()).writeLong(status.watermarkMs());
    boolean hasLoss = status.lossStampMs() != 0;
    output.writeByte(
        (status.countsForQuorums() ? COUNTS_FLAG : 0)
            | (hasLoss ? LOSS_FLAG : 0)
            | (status.history() != null ? HISTORY_FLAG : 0));
    ChangePosition.CODEC.encodeNullable(status.rewindPosition(), output);
    if (hasLoss) {
      output.writeLong(status.lossStampMs());
    }
    if (status.history() != null) {
      HISTORY_CODEC.encode(status.history(), output);
    }
  }

  private static Listing readListing(ByteBuf input) {
    return new Listing(
        CHANGES_CODEC.decode(input),
        ChangePosition.CODEC.decode(input),
        input.readBoolean(),
        input.readLong(),
        readStatus(input));
  }

  private static SourceStatus readStatus(ByteBuf input) {
    long viewEpoch = input.readLong();
    long watermarkMs = input.readLong();
    int flags = input.readByte();
    return new SourceStatus(
        viewEpoch,
        watermarkMs,
        (flags & COUNTS_FLAG) != 0,
        ChangePosition.CODEC.decodeNullable(input),
        (flags & LOSS_FLAG) == 0 ? 0 : input.readLong(),
        (flags & HISTORY_FLAG) == 0 ? null : HISTORY_CODEC.decode(input));
  }
}
