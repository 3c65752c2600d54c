package dev.weir.core.net;

import dev.weir.core.runtime.OperationException;

/**
 * The peer protocol versions that a node speaks, both inclusive.
 *
 * <p>A release that changes a message raises {@code max}, keeps the previous release's {@code max}
 * in its range, and sends the new form only where {@link Messenger#getProtocolVersion} permits it.
 * A new JSON field or message type that the receiver may ignore needs no new version.
 */
public record VersionRange(int min, int max) {
  public static final VersionRange SUPPORTED = new VersionRange(4, 5);

  /** Returns the highest common version, or throws {@link OperationException}. */
  public int negotiateVersion(VersionRange remote) {
    int version = Math.min(max, remote.max);
    if (version < Math.max(min, remote.min)) {
      throw new OperationException(
          ("the remote node speaks peer protocol versions %d to %d, and this node %d to %d;"
                  + " upgrade by one release at a time")
              .formatted(remote.min, remote.max, min, max));
    }
    return version;
  }
}
