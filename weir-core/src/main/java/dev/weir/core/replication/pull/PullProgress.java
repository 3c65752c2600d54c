package dev.weir.core.replication.pull;

/**
 * How far one sync has come.
 *
 * @param scannedKeyCount the keys compared, and repaired where necessary
 * @param expectedKeyCount an estimate of the final count, which rises with each pass
 */
public record PullProgress(long scannedKeyCount, long expectedKeyCount) {}
