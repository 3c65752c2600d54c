package dev.weir.server.load;

/**
 * An entry of the slow log. The times of its stages add up to {@code totalMs}.
 *
 * @param timeMs the wall time of its end
 * @param key the start of its first key or tag, or empty
 */
public record SlowRequest(
    long id,
    long timeMs,
    ClientId client,
    String command,
    byte[] key,
    int keyCount,
    double totalMs,
    double queueMs,
    double orderMs,
    double diskMs,
    double replicasMs) {

  SlowRequest withUser(String user) {
    return new SlowRequest(
        id,
        timeMs,
        client.withUser(user),
        command,
        key,
        keyCount,
        totalMs,
        queueMs,
        orderMs,
        diskMs,
        replicasMs);
  }
}
