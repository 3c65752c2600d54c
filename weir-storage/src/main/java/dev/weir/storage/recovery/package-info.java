/** Replays the log at a start, and handles the records that it cannot read. */
package dev.weir.storage.recovery;
