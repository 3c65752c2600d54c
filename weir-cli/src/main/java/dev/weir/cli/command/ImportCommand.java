package dev.weir.cli.command;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.weir.cli.api.CommandException;
import dev.weir.cli.export.Import;
import dev.weir.cli.export.ImportCheckpoint;
import dev.weir.cli.export.PageSource;
import dev.weir.client.RetryingWriter;
import dev.weir.client.WeirClient;
import dev.weir.protocol.ClusterFingerprint;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code weir import}. */
@Command(
    name = "import",
    description =
        "Write the keys of a file from `weir export` to the cluster. Repeat the command to resume.")
public final class ImportCommand implements Callable<Integer> {
  private static final long MAX_TTL_SECONDS = Duration.ofDays(100 * 365).toSeconds();

  @Parameters(
      index = "0",
      paramLabel = "FILE",
      description = "JSON lines, or - for standard input.")
  Path file;

  @Option(
      names = "--ttl",
      paramLabel = "SECONDS",
      description = "Expire each value this long after its timestamp_ms, and skip older ones.")
  @Nullable Long ttlSeconds;

  @Option(
      names = "--checkpoint",
      paramLabel = "FILE",
      description = "Where to save the progress. Default: FILE.import.")
  @Nullable Path checkpointFile;

  @Mixin HostOptions options;

  @Override
  public Integer call() throws InterruptedException {
    boolean isStandardInput = file.toString().equals("-");
    if (ttlSeconds != null && (ttlSeconds < 1 || ttlSeconds > MAX_TTL_SECONDS)) {
      throw new IllegalArgumentException(
          "--ttl must be from 1 to " + MAX_TTL_SECONDS + ", but is " + ttlSeconds);
    }
    if (!isStandardInput && (!Files.isReadable(file) || Files.isDirectory(file))) {
      throw new IllegalArgumentException(file + " is not a readable file");
    }
    try (InputStream input = isStandardInput ? System.in : Files.newInputStream(file);
        WeirClient client = options.createDataClient();
        var writer = new RetryingWriter(client)) {
      Import.Progress result =
          isStandardInput || !Files.isRegularFile(file)
              ? createImport(writer, progress -> {}).importLines(input, Import.Progress.START)
              : importFile(input, writer, openCheckpoint(client));
      printResult(result);
      return result.failedLineCount() == 0 ? 0 : 1;
    } catch (IOException e) {
      throw new CommandException(e.toString(), e);
    }
  }

  private Import createImport(RetryingWriter writer, Import.Checkpoint checkpoint) {
    return new Import(
        writer,
        checkpoint,
        ttlSeconds == null ? null : Duration.ofSeconds(ttlSeconds),
        options.getTimeout(PageSource.RETRY_TIMEOUT),
        options.spec.commandLine().getErr());
  }

  private Import.Progress importFile(
      InputStream input, RetryingWriter writer, ImportCheckpoint checkpoint)
      throws IOException, InterruptedException {
    Import.Progress start = checkpoint.loadProgress();
    try {
      checkpoint.saveProgress(start);
    } catch (IOException e) {
      throw new CommandException(
          "cannot write " + checkpoint.file() + " (" + e + "); choose a file with --checkpoint", e);
    }
    input.skipNBytes(start.offset());
    Import.Progress result = createImport(writer, checkpoint).importLines(input, start);
    Files.deleteIfExists(checkpoint.file());
    return result;
  }

  private ImportCheckpoint openCheckpoint(WeirClient client) throws IOException {
    Path path = checkpointFile == null ? Path.of(file + ".import") : checkpointFile;
    if (Files.exists(path) && Files.isSameFile(path, file)) {
      throw new IllegalArgumentException("--checkpoint must not be the input file");
    }
    var seed = InetSocketAddress.createUnresolved(options.host.host(), options.host.clientPort());
    String fingerprint =
        DataCommands.KeyCommand.getResult(client.getClusterInfo(seed))
            .lines()
            .filter(line -> line.startsWith(ClusterFingerprint.INFO_FIELD))
            .findAny()
            .orElseThrow(() -> new CommandException(options.host + " is not in a cluster"));
    return new ImportCheckpoint(
        path,
        "%s %s %d bytes, modified %s, ttl %s"
            .formatted(
                fingerprint,
                file.toRealPath(),
                Files.size(file),
                Files.getLastModifiedTime(file),
                ttlSeconds));
  }

  private void printResult(Import.Progress result) {
    options.printReply(
        JsonNodeFactory.instance
            .objectNode()
            .put("stored_count", result.storedCount())
            .put("superseded_count", result.supersededCount())
            .put("expired_count", result.expiredCount())
            .put("failed_line_count", result.failedLineCount()),
        (out, reply) ->
            out.printf(
                Locale.ROOT,
                "Imported %,d values, and skipped %,d superseded and %,d expired ones. Failed lines: %,d.%n",
                result.storedCount(),
                result.supersededCount(),
                result.expiredCount(),
                result.failedLineCount()));
  }
}
