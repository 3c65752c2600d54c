/** Orders, merges and logs the writes of clients and of replication. */
package dev.weir.storage.write;
