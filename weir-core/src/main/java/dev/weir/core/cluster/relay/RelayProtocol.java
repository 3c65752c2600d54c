package dev.weir.core.cluster.relay;

import dev.weir.core.cluster.relay.RelayTree.Hop;
import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages of {@link FanOut}. Relays forward arguments and results without decoding them. */
final class RelayProtocol {
  /** One run of a command on the cluster. */
  record Query(long id, String commandName, byte[] argument) {}

  /** Asks for the outcomes of the recipient and its {@code descendants} within the timeout. */
  record Request(Query query, long timeoutMs, RelayTree descendants) {}

  /** {@code result} is null if a call to {@code node} itself failed. */
  record Outcome(NodeId node, byte @Nullable [] result) {}

  private static final Codec<List<Hop>> HOPS =
      Codec.listOf(
          Codec.of(
              (hop, output) -> {
                Wire.writeString(output, hop.node().name());
                Wire.writeVarLong(output, hop.descendantCount());
              },
              input -> new Hop(new NodeId(Wire.readString(input)), Wire.readVarInt(input))));

  private static final Codec<Request> REQUEST =
      Codec.of(
          (request, output) -> {
            output.writeLong(request.query().id());
            Wire.writeString(output, request.query().commandName());
            Wire.writeBytes(output, request.query().argument());
            Wire.writeVarLong(output, request.timeoutMs());
            HOPS.encode(request.descendants().hops(), output);
          },
          input ->
              new Request(
                  new Query(input.readLong(), Wire.readString(input), Wire.readBytes(input)),
                  Wire.readVarInt(input),
                  new RelayTree(HOPS.decode(input))));

  private static final Codec<Outcome> OUTCOME =
      Codec.of(
          (outcome, output) -> {
            byte[] result = outcome.result();
            Wire.writeString(output, outcome.node().name());
            output.writeBoolean(result != null);
            if (result != null) {
              Wire.writeBytes(output, result);
            }
          },
          input ->
              new Outcome(
                  new NodeId(Wire.readString(input)),
                  input.readBoolean() ? Wire.readBytes(input) : null));

  static final RpcMethod<Request, List<Outcome>> RELAY =
      new RpcMethod<>(
          90,
          "relay query",
          TrafficClass.CONTROL,
          MessageSafety.CONTROL,
          MessageSafety.CONTROL,
          REQUEST,
          Codec.listOf(OUTCOME));

  /** Tells a relay that has stopped from one that is waiting for its descendants. */
  static final RpcMethod<Boolean, Boolean> PING =
      new RpcMethod<>(
          91,
          "ping relay",
          TrafficClass.CONTROL,
          MessageSafety.CONTROL,
          MessageSafety.CONTROL,
          Codec.BOOLEAN,
          Codec.BOOLEAN);

  private RelayProtocol() {}
}
