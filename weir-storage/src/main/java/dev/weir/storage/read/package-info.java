/** Point reads, range reads and scans. */
package dev.weir.storage.read;
