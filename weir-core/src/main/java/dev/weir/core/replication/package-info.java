/**
 * Copies missing writes between nodes in the background, and determines when a copy is complete.
 */
package dev.weir.core.replication;
