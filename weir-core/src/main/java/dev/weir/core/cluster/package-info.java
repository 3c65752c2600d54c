/**
 * Decides which nodes are members and which partitions they own, and tracks their health. No client
 * request waits for this package.
 */
package dev.weir.core.cluster;
