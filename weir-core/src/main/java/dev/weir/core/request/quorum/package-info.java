/**
 * Reads many keys from a quorum, for ranges, scans, the change feed and backups. {@link
 * dev.weir.core.request.quorum.QuorumCalls} decides when a node is called, {@link
 * dev.weir.core.request.quorum.Quorum} which replies suffice, and {@link
 * dev.weir.core.request.quorum.QuorumPages} joins their pages.
 */
package dev.weir.core.request.quorum;
