package dev.weir.core.net;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import java.util.List;

/** A node's identity, which is its name. It survives the loss of the node's data directory. */
public record NodeId(@JsonValue String name) implements Comparable<NodeId> {
  public static final Codec<NodeId> CODEC =
      Codec.of(
          (node, output) -> Wire.writeString(output, node.name()),
          input -> new NodeId(Wire.readString(input)));
  public static final Codec<List<NodeId>> LIST_CODEC = Codec.listOf(CODEC);

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public NodeId {}

  @Override
  public int compareTo(NodeId other) {
    return name.compareTo(other.name);
  }

  @Override
  public String toString() {
    return name;
  }
}
