package dev.weir.client;

import java.util.Map;

/**
 * Counters since the client was built.
 *
 * @param hedgeCount second attempts sent because the first was slow
 * @param retryCount attempts sent after an error, a lost connection, a node's cool-down or a direct
 *     attempt without a result
 * @param coolDownCount times that an event loop stopped routing to a node
 * @param timeoutCount operations that reached their deadline
 * @param flushCount batches written to sockets
 * @param directCount operations that the replicas answered without a coordinator
 * @param sentBytes request bytes written to sockets
 * @param shedCount direct operations that failed unsent, because their replicas had no room
 * @param coordinatedCounts operations that went to a coordinator, with an entry for each reason
 */
public record ClientStats(
    long hedgeCount,
    long retryCount,
    long coolDownCount,
    long timeoutCount,
    long flushCount,
    long directCount,
    long sentBytes,
    long shedCount,
    Map<CoordinationReason, Long> coordinatedCounts) {}
