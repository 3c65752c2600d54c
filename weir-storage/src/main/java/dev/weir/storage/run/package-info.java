/** Immutable, compressed files of sorted keys. */
package dev.weir.storage.run;
