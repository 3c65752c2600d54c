package dev.weir.server.load;

/** One client's rates in the last 10 to 20 s. A direct request counts only on its primary. */
public record ClientLoad(
    ClientId client,
    double writesPerSecond,
    double readsPerSecond,
    double pagesPerSecond,
    double resultBytesPerSecond,
    double slowRequestsPerSecond) {

  double getRequestRate() {
    return writesPerSecond + readsPerSecond + pagesPerSecond;
  }

  ClientLoad withUser(String user) {
    return new ClientLoad(
        client.withUser(user),
        writesPerSecond,
        readsPerSecond,
        pagesPerSecond,
        resultBytesPerSecond,
        slowRequestsPerSecond);
  }
}
