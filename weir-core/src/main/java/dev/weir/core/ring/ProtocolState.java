package dev.weir.core.ring;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import dev.weir.core.net.VersionRange;

/**
 * The progress of an upgrade, as peer protocol versions. Both only rise, {@code requiredVersion}
 * first.
 *
 * @param requiredVersion a node with this view refuses every peer with a lower version
 * @param activeVersion every member durably requires this version, so its encodings are in use
 */
@JsonFormat(shape = JsonFormat.Shape.ARRAY) // Every view update has it.
@JsonPropertyOrder({"requiredVersion", "activeVersion"})
public record ProtocolState(int requiredVersion, int activeVersion) {

  /** That of every view from release 0.3.0 or earlier. */
  static final ProtocolState FIRST = of(5);

  public static final ProtocolState CURRENT = of(VersionRange.SUPPORTED.max());

  public static ProtocolState of(int version) {
    return new ProtocolState(version, version);
  }

  /** Returns whether a member may still run a release that stores hints on any member. */
  boolean allowsUnboundedHints() {
    return activeVersion <= FIRST.activeVersion;
  }

  /** Returns whether every member has run this release, so that no upgrade is pending. */
  @JsonIgnore
  public boolean isCurrent() {
    return activeVersion >= VersionRange.SUPPORTED.max();
  }
}
