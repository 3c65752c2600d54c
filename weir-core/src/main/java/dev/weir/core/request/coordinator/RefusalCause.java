package dev.weir.core.request.coordinator;

/**
 * Why a replica refused a write. The error code says what became of the write, and is {@code
 * UNAVAILABLE} or {@code OVERLOADED} if too few nodes confirmed the refusal.
 */
public enum RefusalCause {
  /** A higher sequence or a context has replaced the write. */
  REPLACED,
  SIBLING_LIMIT,
  METADATA_LIMIT,
  METADATA_RATE,
  /** The context has seen a write that no quorum holds. */
  UNREPLICATED_CONTEXT
}
