/** Exports and imports whole runs for replication. */
package dev.weir.storage.shipping;
