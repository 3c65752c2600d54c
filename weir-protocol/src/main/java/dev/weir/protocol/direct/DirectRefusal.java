package dev.weir.protocol.direct;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The message of a replica's {@code SUPERSEDED} for a direct write.
 *
 * @param vote {@link ReplicaAck#NONE} unless the replica is caught up and holds a higher sequence
 */
public record DirectRefusal(long vote, String reason) {
  private static final Pattern MESSAGE_PATTERN =
      Pattern.compile("vote=(\\d{1,18}): (.*)", Pattern.DOTALL);

  /** A node of release 0.2.0 sends only the reason. */
  public static DirectRefusal parseMessage(String message) {
    Matcher matcher = MESSAGE_PATTERN.matcher(message);
    return matcher.matches()
        ? new DirectRefusal(Long.parseLong(matcher.group(1)), matcher.group(2))
        : new DirectRefusal(ReplicaAck.NONE, message);
  }

  public String toMessage() {
    return "vote=" + vote + ": " + reason;
  }
}
