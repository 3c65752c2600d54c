package dev.weir.core.cluster.health;

/**
 * One node's opinion of another. Transitions: {@code HEALTHY} or {@code PROBING} to {@code COOLING}
 * when the peer is slow, stalled or unreachable; {@code COOLING} to {@code PROBING} after a run of
 * fast probes; {@code PROBING} to {@code HEALTHY} when its share of the writes has risen to all.
 */
public enum PeerState {
  HEALTHY,
  COOLING,
  PROBING
}
