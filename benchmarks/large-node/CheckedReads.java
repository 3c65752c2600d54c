import dev.weir.client.RangePage;
import dev.weir.client.RangeQuery;
import dev.weir.client.ReadResult;
import dev.weir.client.WeirClient;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.LongConsumer;
import org.HdrHistogram.Histogram;

/** Reads random {@link Reports}, one request at a time, and fails on any error or wrong byte. */
record CheckedReads(WeirClient client, Reports reports) {
  private static final int RANGE_LENGTH = 120;

  /**
   * Arguments: host, port, {@code range}, {@code point} or {@code local}, and the counts of
   * vehicles, stored reports and reads.
   */
  public static void main(String[] arguments) {
    var node = new InetSocketAddress(arguments[0], Integer.parseInt(arguments[1]));
    var reports = new Reports(Integer.parseInt(arguments[3]));
    try (WeirClient client = WeirClient.builder().seeds(Arrays.asList(node)).build()) {
      var reads = new CheckedReads(client, reports);
      LongConsumer read =
          switch (arguments[2]) {
            case "range" -> reads::checkRange;
            case "point" ->
                index -> reads.checkValue(index, client.get(reports.formatKey(index)).join());
            case "local" ->
                index ->
                    reads.checkValue(index, client.getLocal(node, reports.formatKey(index)).join());
            default -> throw new IllegalArgumentException("unknown read: " + arguments[2]);
          };
      long minIndex =
          arguments[2].equals("range") ? (RANGE_LENGTH - 1L) * reports.vehicleCount() : 0;
      var latency = new Histogram(2);
      new SplittableRandom()
          .longs(Long.parseLong(arguments[5]), minIndex, Long.parseLong(arguments[4]))
          .forEach(
              index -> {
                long startNanos = System.nanoTime();
                read.accept(index);
                latency.recordValue(System.nanoTime() - startNanos);
              });
      for (int percentile : new int[] {50, 99}) {
        System.out.println(
            "p" + percentile + "_ms=" + latency.getValueAtPercentile(percentile) / 1e6);
      }
    }
  }

  private void checkValue(long writeIndex, ReadResult result) {
    if (result.siblings().size() != 1
        || !Arrays.equals(result.siblings().get(0).value(), reports.createValue(writeIndex))) {
      throw new IllegalStateException("wrong value for writeIndex=" + writeIndex + ": " + result);
    }
  }

  private void checkRange(long lastIndex) {
    RangeQuery query =
        RangeQuery.ofTag(reports.formatTag(lastIndex))
            .to(reports.formatKey(lastIndex))
            .descending();
    RangePage page = client.getRange(query.limit(RANGE_LENGTH)).join();
    var entries = new ArrayList<>(page.entries());
    while (entries.size() < RANGE_LENGTH && page.cursor() != null) {
      page =
          client.getRange(query.after(page.cursor()).limit(RANGE_LENGTH - entries.size())).join();
      entries.addAll(page.entries());
    }
    for (int i = 0; i < RANGE_LENGTH; i++) {
      checkValue(lastIndex - (long) i * reports.vehicleCount(), entries.get(i).result());
    }
  }
}
