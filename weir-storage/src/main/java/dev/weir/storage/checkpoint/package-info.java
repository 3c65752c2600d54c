/**
 * Moves logged writes to sorted runs and the index, so that a restart replays a bounded part of the
 * log.
 */
package dev.weir.storage.checkpoint;
