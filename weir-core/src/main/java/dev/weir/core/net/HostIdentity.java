package dev.weir.core.net;

/**
 * What a process knows of its physical host.
 *
 * @param hostId the value of {@code --host-id}, or empty
 * @param bootId that of the kernel, which its containers share, or empty
 */
public record HostIdentity(String hostId, String bootId) {
  public static final HostIdentity UNKNOWN = new HostIdentity("", "");
}
