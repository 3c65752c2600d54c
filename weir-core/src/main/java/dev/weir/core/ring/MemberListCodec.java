package dev.weir.core.ring;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.net.HostIdentity;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The member list in a view update. A reboot or a change of state sends only that member.
 *
 * @param isUpgraded false for the format of release 0.3.0, which has no {@link HostIdentity} and no
 *     {@link Form#CHANGED_MEMBERS}
 */
record MemberListCodec(boolean isUpgraded) {
  private enum Form {
    UNCHANGED,
    WHOLE_LIST,
    CHANGED_MEMBERS
  }

  /** {@code base} is null in a snapshot. */
  void writeMembers(@Nullable MemberList base, MemberList next, ByteBuf output) {
    if (next.equals(base)) {
      Wire.writeVarLong(output, Form.UNCHANGED.ordinal());
    } else if (isUpgraded && base != null && hasSameIds(base, next)) {
      Wire.writeVarLong(output, Form.CHANGED_MEMBERS.ordinal());
      createListCodec()
          .encode(
              next.getMembers().stream().filter(it -> !it.equals(base.getMember(it.id()))).toList(),
              output);
    } else {
      Wire.writeVarLong(output, Form.WHOLE_LIST.ordinal());
      createListCodec().encode(next.getMembers(), output);
      NodeId.LIST_CODEC.encode(next.getBannedIds(), output);
    }
  }

  MemberList readMembers(@Nullable MemberList base, ByteBuf input) {
    Form form = Wire.readEnum(input, Form.values());
    if (form == Form.WHOLE_LIST) {
      return new MemberList(createListCodec().decode(input), NodeId.LIST_CODEC.decode(input));
    }
    if (base == null) {
      throw new IllegalArgumentException("a snapshot has its members in form=" + form);
    }
    return form == Form.UNCHANGED ? base : new MemberList(base, createListCodec().decode(input));
  }

  private static boolean hasSameIds(MemberList base, MemberList next) {
    return base.getBannedIds().equals(next.getBannedIds())
        && base.getMembers().stream()
            .map(Member::id)
            .toList()
            .equals(next.getMembers().stream().map(Member::id).toList());
  }

  private Codec<List<Member>> createListCodec() {
    return Codec.listOf(Codec.of(this::writeMember, this::readMember));
  }

  private void writeMember(Member member, ByteBuf output) {
    NodeId.CODEC.encode(member.id(), output);
    Wire.writeString(output, member.descriptor().host());
    Wire.writeVarLong(output, member.descriptor().clientPort());
    Wire.writeString(output, member.descriptor().zone());
    if (isUpgraded) {
      Wire.writeString(output, member.descriptor().hostIdentity().hostId());
      Wire.writeString(output, member.descriptor().hostIdentity().bootId());
    }
    Wire.writeVarLong(output, member.state().ordinal());
  }

  private Member readMember(ByteBuf input) {
    var descriptor =
        new NodeDescriptor(
            NodeId.CODEC.decode(input),
            Wire.readString(input),
            Wire.readVarInt(input),
            Wire.readString(input));
    if (isUpgraded) {
      descriptor =
          descriptor.withHostIdentity(
              new HostIdentity(Wire.readString(input), Wire.readString(input)));
    }
    return new Member(descriptor, Wire.readEnum(input, MemberState.values()));
  }
}
