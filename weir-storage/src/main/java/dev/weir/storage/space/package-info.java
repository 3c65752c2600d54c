/** Decides which writes may use the remaining disk space. */
package dev.weir.storage.space;
