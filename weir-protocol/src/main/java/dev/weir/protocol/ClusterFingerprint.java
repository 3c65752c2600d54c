package dev.weir.protocol;

/**
 * Identifies a cluster by the context of a key that is never written. Its checksum covers the
 * cluster id, which a node of release 0.2.0 shows in no other way.
 */
public final class ClusterFingerprint {
  /** The field of {@code CLUSTER INFO} that has it. Release 0.2.0 lacks this field. */
  public static final String INFO_FIELD = "weir_cluster_fingerprint";

  public static final String KEY = "weir:fingerprint:7c1f0e5ab2d94c38";

  private ClusterFingerprint() {}
}
