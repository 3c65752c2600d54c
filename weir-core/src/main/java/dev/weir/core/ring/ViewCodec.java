package dev.weir.core.ring;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.net.HostIdentity;
import dev.weir.core.net.NodeId;
import dev.weir.core.user.UserTable;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The binary form of a view update, on the wire, in the metadata log and on disk. A snapshot is an
 * update with base epoch 0; a delta holds what changed since its base epoch.
 *
 * <p>Layout: format version, cluster id, base epoch, epoch, the member list or its changes, the
 * control state, changed placements, and the users if they differ from those of the base. A
 * placement names nodes by their index in the member list. Format 2 adds each member's {@link
 * HostIdentity} and each placement's {@link InSyncState}. Format 1 is only read.
 */
public final class ViewCodec {
  private static final int FORMAT_WITHOUT_HOSTS = 1;
  private static final int FORMAT_VERSION = 2;

  // The optional parts of a placement. Format 1 has only the first.
  private static final int TRANSFER_FLAG = 1;
  private static final int IN_SYNC_FLAG = 2;
  private static final int FORMER_HOLDERS_FLAG = 4;

  private static final Codec<ControlState> CONTROL = Codec.json(ControlState.class);

  private ViewCodec() {}

  public static byte[] encodeSnapshot(ClusterView view) {
    return encodeUpdate(null, view, view.getPlacements());
  }

  /** Encodes the difference between {@code base} and {@code next}, which derives from it. */
  public static byte[] encodeDelta(ClusterView base, ClusterView next) {
    return encodeUpdate(base, next, next.listChangedPlacements(base));
  }

  /** Returns whether {@code update} applies to any older view, and not to one epoch only. */
  public static boolean isSnapshot(byte[] update) {
    return Wire.readVarLong(Wire.wrapBytes(update).skipBytes(1 + Long.BYTES)) == 0;
  }

  private static byte[] encodeUpdate(
      @Nullable ClusterView base, ClusterView view, List<Placement> placements) {
    ByteBuf output = Wire.createBuffer(256 + 20 * placements.size());

    output.writeByte(FORMAT_VERSION).writeLong(view.getClusterId());
    Wire.writeVarLong(output, base == null ? 0 : base.getEpoch());
    Wire.writeVarLong(output, view.getEpoch());
    new MemberListCodec(/* isUpgraded= */ true)
        .writeMembers(base == null ? null : base.getMemberList(), view.getMemberList(), output);
    CONTROL.encode(view.getControl(), output);
    createPlacementsCodec(view.getMemberList()).encode(placements, output);
    UserTable users = view.getControl().users();
    if (users.version() != getUsers(base).version()) {
      UserTable.CODEC.encode(users, output);
    }
    return ByteBufUtil.getBytes(output);
  }

  /**
   * Returns the view after {@code update}, or null if the update is not newer than {@code base}, is
   * a delta from another epoch, or belongs to another cluster. Throws as {@link Codec#decode}.
   */
  public static @Nullable ClusterView applyUpdate(@Nullable ClusterView base, byte[] update) {
    ByteBuf input = Wire.wrapBytes(update);
    int version = input.readUnsignedByte();
    if (version != FORMAT_VERSION && version != FORMAT_WITHOUT_HOSTS) {
      throw new IllegalArgumentException(
          "the ring has format version "
              + version
              + ", but this release reads up to "
              + FORMAT_VERSION);
    }
    long clusterId = input.readLong();
    long baseEpoch = Wire.readVarLong(input);
    long epoch = Wire.readVarLong(input);
    if (base != null && (base.getClusterId() != clusterId || base.getEpoch() >= epoch)) {
      return null;
    }
    ClusterView deltaBase = baseEpoch == 0 ? null : base;
    if (baseEpoch != (deltaBase == null ? 0 : deltaBase.getEpoch())) {
      return null;
    }
    MemberList memberList =
        new MemberListCodec(version != FORMAT_WITHOUT_HOSTS)
            .readMembers(deltaBase == null ? null : deltaBase.getMemberList(), input);
    ControlState control = CONTROL.decode(input);
    List<Placement> placements = createPlacementsCodec(memberList).decode(input);
    control =
        control.withUsers(input.isReadable() ? UserTable.CODEC.decode(input) : getUsers(deltaBase));
    return deltaBase == null
        ? new ClusterView(clusterId, epoch, memberList, control, placements)
        : deltaBase.withChanges(epoch, memberList, control, placements);
  }

  private static UserTable getUsers(@Nullable ClusterView view) {
    return view == null ? UserTable.EMPTY : view.getControl().users();
  }

  private static Codec<List<Placement>> createPlacementsCodec(MemberList memberList) {
    return Codec.listOf(
        Codec.of(
            (placement, output) -> writePlacement(placement, memberList, output),
            input -> readPlacement(memberList, input)));
  }

  private static void writePlacement(Placement placement, MemberList memberList, ByteBuf output) {
    Wire.writeVarLong(output, placement.partitionIndex());
    Wire.writeVarLong(output, placement.epoch());
    writeNodes(placement.replicas(), memberList, output);
    writeNodes(placement.fallbacks(), memberList, output);
    Transfer transfer = placement.transfer();
    FormerHolders former = placement.formerHolders();
    boolean hasFormerHolders = !former.equals(FormerHolders.NONE);
    boolean hasInSyncState = !placement.inSync().equals(InSyncState.FULL);
    output.writeByte(
        (transfer != null ? TRANSFER_FLAG : 0)
            | (hasInSyncState ? IN_SYNC_FLAG : 0)
            | (hasFormerHolders ? FORMER_HOLDERS_FLAG : 0));
    if (transfer != null) {
      writeNodes(List.of(transfer.source(), transfer.target()), memberList, output);
      Wire.writeVarLong(output, transfer.id());
      Wire.writeVarLong(output, transfer.state().ordinal());
      output.writeBoolean(transfer.forced());
    }
    if (hasInSyncState) {
      writeInSyncState(placement.inSync(), memberList, output);
    }
    if (hasFormerHolders) {
      Wire.writeVarLong(output, former.viewEpoch());
      NodeId.LIST_CODEC.encode(former.nodes(), output);
    }
  }

  private static Placement readPlacement(MemberList memberList, ByteBuf input) {
    int partitionIndex = Wire.readVarInt(input);
    long epoch = Wire.readVarLong(input);
    List<NodeId> replicas = readNodes(memberList, input);
    List<NodeId> fallbacks = readNodes(memberList, input);
    int flags = input.readUnsignedByte();
    return new Placement(
        partitionIndex,
        epoch,
        replicas,
        fallbacks,
        (flags & TRANSFER_FLAG) != 0 ? readTransfer(memberList, input) : null,
        (flags & IN_SYNC_FLAG) != 0 ? readInSyncState(memberList, input) : InSyncState.FULL,
        (flags & FORMER_HOLDERS_FLAG) != 0
            ? new FormerHolders(Wire.readVarLong(input), NodeId.LIST_CODEC.decode(input))
            : FormerHolders.NONE);
  }

  private static void writeInSyncState(InSyncState inSync, MemberList memberList, ByteBuf output) {
    writeNodes(Stream.ofNullable(inSync.excluded()).toList(), memberList, output);
    writeNodes(inSync.syncedReplicas(), memberList, output);
    writeNodes(
        inSync.claims().stream().map(InSyncState.Claim::replica).toList(), memberList, output);
    for (InSyncState.Claim claim : inSync.claims()) {
      output.writeLong(claim.token());
      Wire.writeVarLong(output, claim.viewEpoch());
    }
  }

  private static InSyncState readInSyncState(MemberList memberList, ByteBuf input) {
    List<NodeId> excluded = readNodes(memberList, input);
    List<NodeId> syncedReplicas = readNodes(memberList, input);
    List<InSyncState.Claim> claims = new ArrayList<>();
    for (NodeId replica : readNodes(memberList, input)) {
      claims.add(new InSyncState.Claim(replica, input.readLong(), Wire.readVarLong(input)));
    }
    return new InSyncState(excluded.isEmpty() ? null : excluded.get(0), syncedReplicas, claims);
  }

  private static Transfer readTransfer(MemberList memberList, ByteBuf input) {
    List<NodeId> ends = readNodes(memberList, input);
    return new Transfer(
        Wire.readVarLong(input),
        ends.get(0),
        ends.get(1),
        Wire.readEnum(input, TransferState.values()),
        input.readBoolean());
  }

  private static void writeNodes(List<NodeId> nodes, MemberList memberList, ByteBuf output) {
    Wire.writeVarLong(output, nodes.size());
    for (NodeId node : nodes) {
      int index = memberList.getIndex(node);
      if (index < 0) {
        throw new IllegalStateException("a placement names node " + node + ", which is no member");
      }
      Wire.writeVarLong(output, index);
    }
  }

  private static List<NodeId> readNodes(MemberList memberList, ByteBuf input) {
    List<NodeId> nodes = new ArrayList<>(4);
    for (int remaining = Wire.readCount(input); remaining > 0; remaining--) {
      nodes.add(memberList.getMembers().get(Wire.readVarInt(input)).id());
    }
    return nodes;
  }
}
