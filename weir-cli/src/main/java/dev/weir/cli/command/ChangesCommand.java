package dev.weir.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.cli.api.CommandException;
import dev.weir.cli.export.JsonLines;
import dev.weir.cli.export.PageSource;
import dev.weir.client.ChangePage;
import dev.weir.client.ChangeQuery;
import dev.weir.client.WeirClient;
import dev.weir.server.backup.SlotRange;
import dev.weir.storage.io.DurableFiles;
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
      description = "Save the cursor in FILE every second. If FILE exists, it replaces --cursor.")
  @Nullable Path cursorFile;

  @Option(names = "--limit", paramLabel = "N", description = "Stop after N entries.")
  long maxKeyCount = Long.MAX_VALUE;

  @Option(names = "--until-caught-up", description = "Stop once all earlier writes are printed.")
  boolean stopsWhenCaughtUp;

  @Mixin KeyFilterOptions filter;
  @Mixin HostOptions options;

  /** Follows the last page that was printed whole. */
  private volatile @Nullable String resumeCursor;

  @Override
  public Integer call() {
    SlotRange range = SlotRange.parse(filter.slots);
    ChangeQuery query = ChangeQuery.NOW.slots(range.first(), range.last()).match(filter.glob);
    try (WeirClient client = options.createDataClient()) {
      Runtime.getRuntime().addShutdownHook(new Thread(this::reportResumeCursor));
      printChanges(client, query.after(readStartCursor()));
      return 0;
    } catch (IOException e) {
      throw new CommandException(e.toString(), e);
    }
  }

  private String readStartCursor() throws IOException {
    return cursorFile != null && Files.exists(cursorFile)
        ? new String(Files.readAllBytes(cursorFile), UTF_8).replace("\uFEFF", "").strip()
        : startCursor;
  }

  private void printChanges(WeirClient client, ChangeQuery firstQuery) throws IOException {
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
      System.out.write(JsonLines.encodeEntries(page.entries()));
      if (System.out.checkError()) {
        return;
      }
      resumeCursor = page.cursor();
      if (cursorFile != null && System.nanoTime() - saveNanos >= 0) {
        saveCursor(cursorFile);
        saveNanos = System.nanoTime() + SAVE_INTERVAL_NANOS;
      }
    }
  }

  private CompletableFuture<ChangePage> readPage(WeirClient client, ChangeQuery query) {
    return PageSource.readWithRetries(
        () -> client.getChanges(query), options.getTimeout(PageSource.RETRY_TIMEOUT));
  }

  private synchronized void saveCursor(Path file) throws IOException {
    DurableFiles.replaceFile(file, (resumeCursor + "\n").getBytes(UTF_8));
  }

  private void reportResumeCursor() {
    if (resumeCursor == null) {
      return;
    }
    try {
      if (cursorFile != null) {
        saveCursor(cursorFile);
        return;
      }
    } catch (IOException e) {
      System.err.println("weir: cannot write --cursor-file: " + e);
    }
    System.err.println("weir: to resume, repeat the command with --cursor " + resumeCursor);
  }
}
