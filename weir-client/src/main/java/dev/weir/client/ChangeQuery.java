package dev.weir.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.protocol.ChangePoller;
import dev.weir.protocol.CursorFlags;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Selects a page of the change feed. A cursor needs the slots and the glob of the query that
 * returned it. Immutable.
 *
 * <pre>{@code
 * ChangeQuery.NOW.match("vehicle:*:position").block(Duration.ofSeconds(5))
 * }</pre>
 */
public final class ChangeQuery {
  /** Selects the changes that follow its first page. */
  public static final ChangeQuery NOW = new ChangeQuery("NOW", PageOptions.NONE, 0);

  /** Selects every existing key, and then the changes. */
  public static final ChangeQuery START = new ChangeQuery("START", PageOptions.NONE, 0);

  private static final byte[] NAME = "KV.CHANGES".getBytes(UTF_8);
  private static final String EXPIRY_OPTION = "WITHEXPIRY";

  private final String cursor;
  private final PageOptions options;
  private final long blockMs;

  private ChangeQuery(String cursor, PageOptions options, long blockMs) {
    this.cursor = cursor;
    this.options = options;
    this.blockMs = blockMs;
  }

  /** As {@link ScanQuery#slots}. */
  public ChangeQuery slots(int first, int last) {
    return new ChangeQuery(cursor, options.withSlots(first, last), blockMs);
  }

  /** As {@link ScanQuery#match(byte[])}. */
  public ChangeQuery match(byte[] glob) {
    return new ChangeQuery(cursor, options.withOption("MATCH", glob), blockMs);
  }

  /** As {@link #match(byte[])}, in UTF-8. */
  public ChangeQuery match(String glob) {
    return match(glob.getBytes(UTF_8));
  }

  /** Limits the existing keys of {@link #START} to those that have a value without a TTL. */
  public ChangeQuery persistent() {
    return new ChangeQuery(cursor, options.withOption("PERSISTENT"), blockMs);
  }

  /** As {@link ScanQuery#fields}. */
  public ChangeQuery fields(String... paths) {
    return new ChangeQuery(cursor, options.withFields(paths), blockMs);
  }

  /** Limits each page to {@code keyCount} keys. The server may end a page earlier. */
  public ChangeQuery limit(long keyCount) {
    return new ChangeQuery(cursor, options.withLimit(keyCount), blockMs);
  }

  /** Waits up to {@code timeout}, and at most a minute, for a page with an entry. */
  public ChangeQuery block(Duration timeout) {
    if (timeout.isNegative()) {
      throw new IllegalArgumentException("timeout must not be negative, got " + timeout);
    }
    return new ChangeQuery(cursor, options, TimeUnit.MILLISECONDS.convert(timeout));
  }

  /** Continues after the page that returned {@code pageCursor}. */
  public ChangeQuery after(String pageCursor) {
    return new ChangeQuery(Objects.requireNonNull(pageCursor), options, blockMs);
  }

  int selectSlot() {
    return options.selectSlot();
  }

  CompletableFuture<ChangePage> awaitPage(
      Function<ClientCommand<RangePage>, CompletableFuture<RangePage>> sender) {
    return new ChangePoller<ChangePage>(blockMs, System::nanoTime, ChangeQuery::delayMillis) {
      @Override
      protected CompletableFuture<ChangePage> readPage(@Nullable ChangePage previous) {
        byte[] position = getCursor(previous).getBytes(UTF_8);
        return sender
            .apply(options.withOption(EXPIRY_OPTION).createCommand(NAME, position))
            .exceptionallyCompose(
                failure ->
                    isExpiryOptionRefused(failure)
                        ? sender.apply(options.createCommand(NAME, position))
                        : CompletableFuture.failedFuture(failure))
            .thenApply(
                page -> new ChangePage(page.entries(), Objects.requireNonNull(page.cursor())));
      }

      @Override
      protected boolean hasEntries(ChangePage page) {
        return !page.entries().isEmpty();
      }

      @Override
      protected boolean hasBacklog(@Nullable ChangePage previous) {
        return CursorFlags.hasBacklog(getCursor(previous));
      }
    }.awaitPage();
  }

  /** Release 0.4.0 lacks the option. It is refused only while no member is known to be upgraded. */
  private static boolean isExpiryOptionRefused(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof WeirException error && error.isUnknownOption();
  }

  private String getCursor(@Nullable ChangePage previous) {
    return previous == null ? cursor : previous.cursor();
  }

  private static CompletableFuture<Boolean> delayMillis(long delayMs) {
    return new CompletableFuture<Boolean>().completeOnTimeout(true, delayMs, TimeUnit.MILLISECONDS);
  }
}
