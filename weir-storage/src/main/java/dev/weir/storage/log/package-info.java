/** The segmented value log and its group commit. */
package dev.weir.storage.log;
