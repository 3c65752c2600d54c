/** The RocksDB index, and the caches and filters in front of it. */
package dev.weir.storage.index;
