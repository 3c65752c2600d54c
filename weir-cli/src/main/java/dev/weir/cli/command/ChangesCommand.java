package dev.weir.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.Polling;
import dev.weir.cli.export.CursorFile;
import dev.weir.cli.export.JsonLines;
import dev.weir.cli.export.PageSource;
import dev.weir.cli.export.StandardOutput;
import dev.weir.cli.export.TerminalEscaper;
import dev.weir.client.ChangePage;
import dev.weir.client.ChangeQuery;
import dev.weir.client.WeirClient;
import dev.weir.client.WeirException;
import dev.weir.server.backup.SlotRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code weir changes}. It requests the next page before it prints the current one. */
@Command(
    name = "changes",
    description = "Follow the change feed, and print each changed key as a JSON line.")
public final class ChangesCommand implements Callable<Integer> {
  private static final Duration BLOCK_TIMEOUT = Duration.ofSeconds(1);
  private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long READER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  @Option(
      names = "--cursor",
      paramLabel = "TOKEN",
      description =
          "NOW, START for all existing keys first, or the token that an earlier run printed."
              + " Default: NOW.")
  String startCursor = "NOW";

  @Option(
      names = "--cursor-file",
      paramLabel = "FILE",
      description =
          "Save the cursor in FILE every second. If FILE exists, it replaces --cursor."
              + " Standard output must not be a terminal.")
  @Nullable Path cursorFile;

  @Option(names = "--limit", paramLabel = "N", description = "Stop after N entries.")
  long maxKeyCount = Long.MAX_VALUE;

  @Option(names = "--until-caught-up", description = "Stop once all earlier writes are printed.")
  boolean stopsWhenCaughtUp;

  @Option(
      names = "--persistent",
      description = "START lists only the keys with a value without a TTL.")
  boolean isPersistentOnly;

  @Mixin KeyFilterOptions filter;
  @Mixin FieldsOption fields;
  @Mixin HostOptions options;

  /** Follows the last page that was printed whole. */
  private volatile @Nullable String resumeCursor;

  @Override
  public Integer call() {
    SlotRange range = SlotRange.parse(filter.slots);
    ChangeQuery query = ChangeQuery.NOW.slots(range.first(), range.last()).match(filter.glob);
    query = isPersistentOnly ? query.persistent() : query;
    query = fields.paths == null ? query : query.fields(fields.paths);
    try (WeirClient client = options.createDataClient()) {
      CursorFile saved =
          cursorFile == null ? null : new CursorFile(cursorFile, StandardOutput.detectOutput());
      Runtime.getRuntime().addShutdownHook(new Thread(() -> reportResumeCursor(saved)));
      StandardOutput.endPartialLine();
      printChanges(client, query.after(readStartCursor()), saved);
      if (saved != null && !System.out.checkError()) {
        waitForReader(saved);
      }
      return 0;
    } catch (IOException e) {
      throw new CommandException(e.toString(), e);
    } catch (WeirException e) {
      throw new CommandException(describeFailure(String.valueOf(e.getMessage())), e);
    }
  }

  /** An existing {@code --cursor-file} replaces {@code --cursor}, which would then skip no key. */
  String describeFailure(String message) {
    return cursorFile != null && message.contains("; to skip it, use the cursor ")
        ? message + " as the content of --cursor-file " + cursorFile
        : message;
  }

  private String readStartCursor() throws IOException {
    return cursorFile != null && Files.exists(cursorFile)
        ? new String(Files.readAllBytes(cursorFile), UTF_8).replace("\uFEFF", "").strip()
        : startCursor;
  }

  private void printChanges(WeirClient client, ChangeQuery firstQuery, @Nullable CursorFile saved)
      throws IOException {
    ChangeQuery query = firstQuery.block(stopsWhenCaughtUp ? Duration.ofMillis(20) : BLOCK_TIMEOUT);
    long remainingCount = maxKeyCount;
    long saveNanos = System.nanoTime();
    CompletableFuture<ChangePage> next = readPage(client, firstQuery.limit(remainingCount));
    while (next != null) {
      ChangePage page = DataCommands.KeyCommand.getResult(next);
      remainingCount -= page.entries().size();
      next =
          remainingCount == 0 || (stopsWhenCaughtUp && page.isCaughtUp())
              ? null
              : readPage(client, query.after(page.cursor()).limit(remainingCount));
      byte[] lines =
          TerminalEscaper.ofStandardOutput()
              .escapeLines(JsonLines.encodeEntries(page.entries(), fields.paths != null));
      if (saved != null) {
        lines = saved.startPage(lines);
      }
      System.out.write(lines);
      if (System.out.checkError()) {
        return;
      }
      resumeCursor = page.cursor();
      if (saved != null) {
        saved.addPage(lines.length, page.cursor());
        if (System.nanoTime() - saveNanos >= 0) {
          saved.saveCursor();
          saveNanos = System.nanoTime() + SAVE_INTERVAL_NANOS;
        }
      }
    }
  }

  /** The next run would otherwise repeat the lines that are still in a pipe. */
  private static void waitForReader(CursorFile saved) throws IOException {
    long previousBytes = 0;
    long deadlineNanos = 0;
    for (long pendingBytes = saved.saveCursor();
        pendingBytes > 0;
        pendingBytes = saved.saveCursor()) {
      if (pendingBytes != previousBytes) {
        previousBytes = pendingBytes;
        deadlineNanos = System.nanoTime() + READER_TIMEOUT_NANOS;
      } else if (System.nanoTime() - deadlineNanos >= 0) {
        return;
      }
      Polling.sleep(Duration.ofMillis(20));
    }
  }

  private CompletableFuture<ChangePage> readPage(WeirClient client, ChangeQuery query) {
    return PageSource.readWithRetries(
        () -> client.getChanges(query), options.getTimeout(PageSource.RETRY_TIMEOUT));
  }

  private void reportResumeCursor(@Nullable CursorFile saved) {
    if (resumeCursor == null) {
      return;
    }
    try {
      if (saved != null) {
        saved.saveCursor();
        return;
      }
    } catch (IOException e) {
      System.err.println("weir: cannot write --cursor-file: " + e);
    }
    System.err.println("weir: to resume, repeat the command with --cursor " + resumeCursor);
  }
}
