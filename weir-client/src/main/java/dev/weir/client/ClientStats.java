package dev.weir.client;

/**
 * Counters since the client was built.
 *
 * @param hedgeCount second attempts sent because the first was slow
 * @param retryCount attempts sent after an error, a lost connection or a node's cool-down
 * @param coolDownCount times that an event loop stopped routing to a node
 * @param timeoutCount operations that reached their deadline
 * @param flushCount batches written to sockets
 */
public record ClientStats(
    long hedgeCount, long retryCount, long coolDownCount, long timeoutCount, long flushCount) {}
