package dev.weir.server.logging;

import ch.qos.logback.classic.AsyncAppender;
import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.PatternLayoutEncoder;
import ch.qos.logback.classic.spi.Configurator;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.ConsoleAppender;
import ch.qos.logback.core.filter.Filter;
import ch.qos.logback.core.spi.ContextAwareBase;
import ch.qos.logback.core.spi.FilterReply;
import dev.weir.core.runtime.ProcessShare;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.MDC;

/**
 * Logs to stderr through a bounded queue. If stderr blocks, for example on a stalled disk, lines
 * are dropped and the logging thread continues.
 */
public final class LogConfigurator extends ContextAwareBase implements Configurator {
  /** Control characters are replaced, so that text from a client or peer cannot forge a line. */
  private static final String PATTERN =
      "%X{prefix}%d{yyyy-MM-dd'T'HH:mm:ss.SSSX,UTC} %-5level [%thread] %logger{0}:"
          + " %replace(%msg){'\\p{Cntrl}','?'}%n";

  private static final String QUEUE_NAME = "queue";
  private static final int QUEUE_LINE_COUNT = 8192;

  private static final InheritableThreadLocal<@Nullable String> LINE_PREFIX =
      new InheritableThreadLocal<>();

  @Override
  public ExecutionStatus configure(LoggerContext loggerContext) {
    var encoder = new PatternLayoutEncoder();
    encoder.setContext(loggerContext);
    encoder.setPattern(PATTERN);
    encoder.start();

    var console = new ConsoleAppender<ILoggingEvent>();
    console.setContext(loggerContext);
    console.setTarget("System.err");
    console.setEncoder(encoder);
    console.start();

    var queue =
        new AsyncAppender() {
          @Override
          protected void preprocess(ILoggingEvent event) {
            MDC.put("prefix", LINE_PREFIX.get()); // Unlike LINE_PREFIX, the MDC is not inherited.
            super.preprocess(event);
          }
        };
    queue.setContext(loggerContext);
    queue.setName(QUEUE_NAME);
    queue.setQueueSize(QUEUE_LINE_COUNT);
    queue.setNeverBlock(true);
    queue.addAppender(console);
    queue.start();

    loggerContext.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(queue);
    loggerContext.getLogger(Logger.ROOT_LOGGER_NAME).setLevel(Level.INFO);
    loggerContext.getLogger("io.microraft").setLevel(Level.WARN);
    return ExecutionStatus.DO_NOT_INVOKE_NEXT_IF_ANY;
  }

  /**
   * In a process with several nodes, puts {@code name} before the lines of this thread and of the
   * threads that it starts.
   */
  public static void setNodeName(String name) {
    if (ProcessShare.NODE_COUNT > 1) {
      LINE_PREFIX.set(name + " ");
    }
  }

  /** Sets the level of Weir's own loggers. */
  public static void setLevel(org.slf4j.event.Level level) {
    getLoggerContext().getLogger("dev.weir").setLevel(Level.convertAnSLF4JLevel(level));
  }

  /** Discards what the threads of {@code group} log, except through {@code exemptLogger}. */
  public static void muteThreads(ThreadGroup group, org.slf4j.Logger exemptLogger) {
    getLoggerContext()
        .getLogger(Logger.ROOT_LOGGER_NAME)
        .getAppender(QUEUE_NAME)
        .addFilter(
            new Filter<>() {
              @Override
              public FilterReply decide(ILoggingEvent event) {
                return group.parentOf(Thread.currentThread().getThreadGroup())
                        && !event.getLoggerName().equals(exemptLogger.getName())
                    ? FilterReply.DENY
                    : FilterReply.NEUTRAL;
              }
            });
  }

  /** Writes the queued lines, waiting at most one second, and ends logging. */
  public static void stopLogging() {
    getLoggerContext().stop();
  }

  private static LoggerContext getLoggerContext() {
    return (LoggerContext) LoggerFactory.getILoggerFactory();
  }
}
