package dev.weir.core.ring;

import com.fasterxml.jackson.annotation.JsonValue;
import dev.weir.core.net.NodeId;
import java.util.Locale;

/**
 * What the metadata leader did about an absent member without an operator.
 *
 * @param timeMs wall time
 */
public record AutomaticAction(long timeMs, NodeId node, Kind kind) {
  /** The actions, as {@code weir status} names them. */
  public enum Kind {
    RESTORATION_STARTED,
    RESTORATION_SUSPENDED,
    RESTORATION_FINISHED,
    NODE_FENCED,
    NODE_READMITTED;

    @JsonValue
    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
