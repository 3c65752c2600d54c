package dev.weir.core.net;

/**
 * What a process knows of its physical host.
 *
 * @param hostId the value of {@code --host-id}, or empty
 * @param bootId that of the kernel, which its containers share, or empty
 */
public record HostIdentity(String hostId, String bootId) {
  public static final HostIdentity UNKNOWN = new HostIdentity("", "");

  /** Returns false if {@code recorded} is unknown, because the address then stands for the host. */
  public boolean mayDifferFrom(HostIdentity recorded) {
    return !recorded.equals(UNKNOWN)
        && (!hostId.equals(recorded.hostId)
            || (hostId.isEmpty() && !bootId.equals(recorded.bootId)));
  }
}
