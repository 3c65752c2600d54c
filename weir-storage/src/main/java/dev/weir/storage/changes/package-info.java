/** The files of the change log. */
package dev.weir.storage.changes;
