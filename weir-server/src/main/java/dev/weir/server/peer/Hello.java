package dev.weir.server.peer;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.net.HostIdentity;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.net.VersionRange;
import io.netty.buffer.ByteBuf;

/**
 * What each side of a peer connection says about itself. Later releases may only append fields,
 * which this one ignores.
 *
 * @param clusterId 0 until the node has joined a cluster
 * @param processId random, and new at every start
 * @param trafficClass chosen by the dialling side
 * @param nonce the challenge, which makes the proofs of each connection unique
 */
record Hello(
    NodeDescriptor node,
    long clusterId,
    long processId,
    TrafficClass trafficClass,
    byte[] nonce,
    VersionRange versions) {

  static final Codec<Hello> CODEC = Codec.of(Hello::encode, Hello::decode);

  private void encode(ByteBuf output) {
    Wire.writeString(output, node.id().name());
    Wire.writeString(output, node.host());
    Wire.writeVarLong(output, node.clientPort());
    Wire.writeString(output, node.zone());
    output.writeLong(clusterId).writeLong(processId).writeByte(trafficClass.ordinal());
    Wire.writeBytes(output, nonce);
    output.writeShort(versions.min()).writeShort(versions.max());
    Wire.writeString(output, node.hostIdentity().hostId());
    Wire.writeString(output, node.hostIdentity().bootId());
  }

  private static Hello decode(ByteBuf input) {
    var id = new NodeId(Wire.readString(input));
    var node =
        new NodeDescriptor(
            id, Wire.readString(input), Wire.readVarInt(input), Wire.readString(input));
    long clusterId = input.readLong();
    long processId = input.readLong();
    TrafficClass trafficClass = Wire.readEnum(input, TrafficClass.values());
    byte[] nonce = Wire.readBytes(input);
    var versions = new VersionRange(input.readUnsignedShort(), input.readUnsignedShort());
    // The hello of release 0.3.0 ends here. Its versions explain the refusal.
    if (input.isReadable()) {
      node =
          node.withHostIdentity(new HostIdentity(Wire.readString(input), Wire.readString(input)));
    }
    return new Hello(node, clusterId, processId, trafficClass, nonce, versions);
  }
}
