/**
 * Garbage collection, merges, scrubbing and tree rebuilds, which run in bounded background steps.
 */
package dev.weir.storage.maintenance;
