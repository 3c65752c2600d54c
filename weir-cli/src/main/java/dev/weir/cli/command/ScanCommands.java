package dev.weir.cli.command;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.weir.cli.api.CommandException;
import dev.weir.cli.export.Export;
import dev.weir.cli.export.JsonLines;
import dev.weir.cli.export.PageSource;
import dev.weir.cli.export.ScanSelection;
import dev.weir.cli.export.StandardOutput;
import dev.weir.cli.export.TerminalEscaper;
import dev.weir.client.RangePage;
import dev.weir.client.WeirClient;
import dev.weir.server.backup.SlotRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code weir scan} and {@code weir export}. */
public final class ScanCommands {
  private ScanCommands() {}

  abstract static class SelectionCommand implements Callable<Integer> {
    @Mixin KeyFilterOptions filter;

    @Option(names = "--persistent", description = "Only the keys with a value without a TTL.")
    boolean isPersistentOnly;

    @Mixin HostOptions options;

    abstract void copyKeys(PageSource source, ScanSelection selection)
        throws IOException, InterruptedException;

    /** Returns null for whole values. */
    @Nullable String getFieldPaths() {
      return null;
    }

    @Override
    public Integer call() throws InterruptedException {
      SlotRange range = SlotRange.parse(filter.slots);
      try (WeirClient client = options.createDataClient()) {
        copyKeys(
            PageSource.ofClient(
                client, options.getTimeout(PageSource.RETRY_TIMEOUT), getFieldPaths()),
            new ScanSelection(range.first(), range.last(), filter.glob, isPersistentOnly));
        return 0;
      } catch (IOException e) {
        throw new CommandException(e.toString(), e);
      }
    }
  }

  /** {@code weir scan}. It requests the next page before it prints the current one. */
  @Command(name = "scan", description = "Print all keys with their values, as JSON lines.")
  public static final class Scan extends SelectionCommand {
    @Option(
        names = "--cursor",
        paramLabel = "TOKEN",
        description = "Resume a scan that stopped early and printed this token.")
    @Nullable String startCursor;

    @Option(names = "--limit", paramLabel = "N", description = "Stop after N keys. Default: all.")
    long maxKeyCount = Long.MAX_VALUE;

    @Mixin FieldsOption fields;

    /** Follows the last page that was printed whole. */
    private volatile @Nullable String resumeCursor;

    @Override
    @Nullable String getFieldPaths() {
      return fields.paths;
    }

    @Override
    void copyKeys(PageSource source, ScanSelection selection) throws IOException {
      Runtime.getRuntime().addShutdownHook(new Thread(this::printResumeCursor));
      StandardOutput.endPartialLine();
      long remainingCount = maxKeyCount;
      CompletableFuture<RangePage> next = source.readPage(selection, startCursor, remainingCount);
      while (next != null) {
        RangePage page = DataCommands.KeyCommand.getResult(next);
        remainingCount -= page.entries().size();
        next =
            page.cursor() == null || remainingCount == 0
                ? null
                : source.readPage(selection, page.cursor(), remainingCount);
        System.out.write(
            TerminalEscaper.ofStandardOutput()
                .escapeLines(JsonLines.encodeEntries(page.entries(), fields.paths != null)));
        if (System.out.checkError()) {
          return;
        }
        resumeCursor = page.cursor();
      }
    }

    private void printResumeCursor() {
      String cursor = resumeCursor;
      if (cursor != null) {
        System.err.println("weir: to resume, repeat the command with --cursor " + cursor);
      }
    }
  }

  /** {@code weir export}. */
  @Command(
      name = "export",
      description =
          "Write all keys with their values to a file of JSON lines. Repeat the command to resume.")
  public static final class ExportCommand extends SelectionCommand {
    @Parameters(
        index = "0",
        paramLabel = "FILE",
        description = "A new file. It appears when the export is complete.")
    Path file;

    @Override
    void copyKeys(PageSource source, ScanSelection selection)
        throws IOException, InterruptedException {
      if (file.toString().equals("-")) {
        throw new IllegalArgumentException("FILE cannot be -; `weir scan` prints the same lines");
      }
      Export.Result result =
          new Export(source, selection, options.spec.commandLine().getErr()).writeFile(file);
      options.printReply(
          JsonNodeFactory.instance
              .objectNode()
              .put("key_count", result.keyCount())
              .put("byte_count", result.byteCount()),
          (out, reply) -> out.println("Exported " + result.keyCount() + " keys to " + file + "."));
    }
  }
}
