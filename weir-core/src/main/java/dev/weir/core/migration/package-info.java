/** Reads and converts the data and backups of earlier releases. */
package dev.weir.core.migration;
