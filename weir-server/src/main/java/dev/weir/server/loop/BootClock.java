package dev.weir.server.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Reads Linux's {@code CLOCK_BOOTTIME}, which is the monotonic clock plus the suspended time. */
final class BootClock {
  private static final long MAX_READ_NANOS = MILLISECONDS.toNanos(50);

  /** Stays open, so that a process without a free file descriptor can still read it. */
  private static final @Nullable RandomAccessFile UPTIME_FILE = openUptimeFile();

  private BootClock() {}

  private static @Nullable RandomAccessFile openUptimeFile() {
    try {
      return new RandomAccessFile("/proc/uptime", "r");
    } catch (FileNotFoundException e) {
      return null; // systemd's ProcSubset=pid hides it.
    }
  }

  /** Reads again after a pause between the two clocks. */
  static synchronized long readSuspendedMillis() {
    if (UPTIME_FILE == null) {
      return 0;
    }
    try {
      while (true) {
        long startNanos = System.nanoTime();
        UPTIME_FILE.seek(0);
        String line = UPTIME_FILE.readLine();
        if (System.nanoTime() - startNanos <= MAX_READ_NANOS) {
          double uptimeSeconds = Double.parseDouble(line.substring(0, line.indexOf(' ')));
          return Math.round(uptimeSeconds * 1_000) - NANOSECONDS.toMillis(startNanos);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
