package dev.weir.core.net;

import dev.weir.core.runtime.OperationException;

/**
 * The peer protocol versions that a node speaks, both inclusive.
 *
 * <p>A release that changes a message raises {@code max}. For a rolling upgrade, it keeps {@code
 * min}, and creates the new form only once the active version in the view has reached {@code max}.
 * A new JSON field or message type that the receiver may ignore needs no new version.
 */
public record VersionRange(int min, int max) {
  public static final VersionRange SUPPORTED = new VersionRange(8, 8);

  /** Returns this range without the versions below {@code requiredVersion}. */
  public VersionRange withMinimum(int requiredVersion) {
    return new VersionRange(Math.max(min, requiredVersion), max);
  }

  /** Returns the highest common version, or throws {@link OperationException}. */
  public int negotiateVersion(VersionRange remote) {
    int version = Math.min(max, remote.max);
    if (version < Math.max(min, remote.min)) {
      throw new OperationException(
          ("the remote node speaks peer protocol versions %d to %d, and this node %d to %d;"
                  + " upgrade %s")
              .formatted(
                  remote.min, remote.max, min, max, remote.max < min ? "that node" : "this node"));
    }
    return version;
  }
}
