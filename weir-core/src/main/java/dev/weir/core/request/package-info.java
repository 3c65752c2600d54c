/**
 * Client requests: the coordinator and the replica side of writes, reads, ranges, the change feed
 * and backups.
 */
package dev.weir.core.request;
