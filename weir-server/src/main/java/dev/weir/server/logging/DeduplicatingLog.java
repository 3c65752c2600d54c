package dev.weir.server.logging;

import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each distinct message once a minute, and a bounded number of them. Not thread-safe. */
public final class DeduplicatingLog {
  private static final long PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final int MAX_MESSAGE_COUNT = 200;

  private final Logger log;
  private final Set<String> loggedMessages = new HashSet<>();
  private long periodStartNanos = System.nanoTime();

  public DeduplicatingLog(Class<?> owner) {
    log = LoggerFactory.getLogger(owner);
  }

  public void warn(String message) {
    if (isFirstInPeriod(message)) {
      log.warn("{}", message.replaceAll("\\p{Cc}", "?"));
    }
  }

  /** {@code detail} may differ each time. */
  public void warn(String message, String detail) {
    if (isFirstInPeriod(message)) {
      log.warn("{}: {}", message, detail.replaceAll("\\p{Cc}", "?"));
    }
  }

  public void error(String message, Throwable cause) {
    if (isFirstInPeriod(message)) {
      log.error("{}", message, cause);
    }
  }

  private boolean isFirstInPeriod(String message) {
    long nowNanos = System.nanoTime();
    if (nowNanos - periodStartNanos > PERIOD_NANOS) {
      periodStartNanos = nowNanos;
      loggedMessages.clear();
    }
    return loggedMessages.size() < MAX_MESSAGE_COUNT && loggedMessages.add(message);
  }
}
