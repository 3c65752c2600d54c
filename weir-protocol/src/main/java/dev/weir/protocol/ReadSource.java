package dev.weir.protocol;

/** The replicas that a read result came from. A constant's name is its wire form. */
public enum ReadSource {
  /** Merged from 2 caught-up preferred replicas: includes every write answered {@code OK}. */
  QUORUM,
  /** No quorum answered and the request allowed that: may lack acknowledged writes. */
  STALE,
  /** One node's own copy, without coordination. */
  LOCAL
}
