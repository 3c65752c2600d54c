package dev.weir.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.weir.cli.api.CommandException;
import dev.weir.cli.export.JsonLines;
import dev.weir.cli.export.TerminalEscaper;
import dev.weir.client.ReadResult;
import dev.weir.client.Sibling;
import dev.weir.client.WeirClient;
import dev.weir.client.WeirException;
import dev.weir.client.WriteOptions;
import dev.weir.protocol.Limits;
import dev.weir.protocol.ReadSource;
import dev.weir.protocol.WriteOutcome;
import dev.weir.protocol.WritePriority;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code weir put}, {@code get} and {@code delete}, through the Java client. */
public final class DataCommands {
  private DataCommands() {}

  abstract static class KeyCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "KEY", description = "The key, as UTF-8 text.")
    String key;

    @Mixin HostOptions options;

    abstract int execute(WeirClient client, byte[] keyBytes) throws IOException;

    @Override
    public Integer call() {
      try (WeirClient client = options.createDataClient()) {
        return execute(client, key.getBytes(UTF_8));
      } catch (IOException e) {
        throw new CommandException(e.toString(), e);
      }
    }

    static <T> T getResult(CompletableFuture<T> future) {
      try {
        return future.join();
      } catch (CompletionException e) {
        throw e.getCause() instanceof WeirException cause ? cause : e;
      }
    }
  }

  abstract static class WriteCommand extends KeyCommand {
    @Option(names = "--writer", paramLabel = "ID", description = "The writer's id; needs --seq.")
    @Nullable String writer;

    @Option(
        names = "--seq",
        paramLabel = "N",
        description = "Replaces the writer's earlier sequences on this key.")
    @Nullable Long sequence;

    @Option(
        names = "--epoch",
        paramLabel = "E",
        description = "Replaces the writer's earlier epochs, whatever their sequences. Default: 0.")
    @Nullable Long epoch;

    @Option(
        names = "--context",
        paramLabel = "TOKEN",
        description = "Replaces the siblings that `weir get --json` returned with this token.")
    @Nullable String context;

    @Option(
        names = "--priority",
        paramLabel = "normal|low",
        description = "A low priority uses only the capacity that other requests leave.")
    WritePriority priority = WritePriority.NORMAL;

    WriteOptions getWriteOptions() {
      WriteOptions result = WriteOptions.NONE;
      if (writer != null && sequence != null) {
        result = WriteOptions.ofWriter(writer, sequence).withEpoch(epoch == null ? 0 : epoch);
      } else if (writer != null || sequence != null) {
        throw new IllegalArgumentException("--writer and --seq must be given together");
      } else if (epoch != null) {
        throw new IllegalArgumentException("--epoch needs --writer and --seq");
      }
      return (context == null ? result : result.withContext(context)).withPriority(priority);
    }

    int printOutcome(CompletableFuture<WriteOutcome> write) {
      String outcome = getResult(write).name();
      options.printReply(
          JsonNodeFactory.instance.objectNode().put("outcome", outcome),
          (out, reply) -> out.println(outcome));
      return 0;
    }
  }

  /** {@code weir put}. */
  @Command(
      name = "put",
      description =
          "Write a value. Without --writer or --context, earlier values stay as siblings.")
  public static final class Put extends WriteCommand {
    @Parameters(index = "1", arity = "0..1", paramLabel = "VALUE", description = "UTF-8 text.")
    @Nullable String value;

    @Option(
        names = "--file",
        paramLabel = "FILE",
        description = "Read the value from FILE, or from standard input if FILE is -.")
    @Nullable Path file;

    @Option(names = "--ttl", paramLabel = "SECONDS", description = "Expire after this long.")
    @Nullable Long ttlSeconds;

    @Option(
        names = "--latest",
        paramLabel = "KEY",
        description =
            "Also store the value under this key, without a TTL. Needs --writer and the same hash tag.")
    @Nullable String latestKey;

    @Override
    int execute(WeirClient client, byte[] keyBytes) throws IOException {
      WriteOptions write = getWriteOptions();
      if (ttlSeconds != null) {
        write = write.withTtl(Duration.ofSeconds(ttlSeconds));
      }
      if (latestKey != null) {
        write = write.withLatestKey(latestKey.getBytes(UTF_8));
      }
      return printOutcome(client.put(keyBytes, readValue(), write));
    }

    private byte[] readValue() throws IOException {
      if (value != null && file == null) {
        return value.getBytes(UTF_8);
      }
      if (value != null || file == null) {
        throw new IllegalArgumentException("give either VALUE or --file");
      }
      try (InputStream in = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
        byte[] bytes = in.readNBytes(Limits.MAX_VALUE_BYTES + 1);
        if (bytes.length > Limits.MAX_VALUE_BYTES) {
          throw new CommandException(
              "TOOLARGE --file %s holds more than %d bytes"
                  .formatted(file, Limits.MAX_VALUE_BYTES));
        }
        return bytes;
      }
    }
  }

  /** {@code weir delete}. */
  @Command(
      name = "delete",
      description =
          "Delete what --writer or --context covers. With neither, read the key and delete the"
              + " values read.")
  public static final class Delete extends WriteCommand {
    @Override
    int execute(WeirClient client, byte[] keyBytes) {
      WriteOptions write = getWriteOptions();
      if (writer == null && context == null) {
        write = write.withContext(getResult(client.get(keyBytes)).context());
      }
      return printOutcome(client.delete(keyBytes, write));
    }
  }

  /** {@code weir get}. */
  @Command(
      name = "get",
      description = "Print a key's values, newest first. Exits with 1 if there is none.")
  public static final class Get extends KeyCommand {
    @Option(names = "--stale", description = "Accept a possibly stale answer if no quorum answers.")
    boolean stale;

    @Mixin FieldsOption fields;

    @Override
    int execute(WeirClient client, byte[] keyBytes) throws IOException {
      ReadResult result = getResult(readKey(client, keyBytes));
      boolean isProjected = fields.paths != null;
      if (options.json) {
        options.getOut().println(toJson(result, isProjected).toPrettyString());
        return 0;
      }
      printNotes(result);
      for (Sibling sibling : result.siblings()) {
        byte[] value =
            isProjected ? JsonLines.formatFields(sibling).getBytes(UTF_8) : sibling.value();
        System.out.write(TerminalEscaper.ofStandardOutput().escapeLines(value));
        System.out.println();
      }
      return result.siblings().isEmpty() ? 1 : 0;
    }

    private CompletableFuture<ReadResult> readKey(WeirClient client, byte[] keyBytes) {
      if (fields.paths == null) {
        return stale ? client.getStale(keyBytes) : client.get(keyBytes);
      }
      if (stale) {
        throw new IllegalArgumentException("give either --stale or --fields");
      }
      return client.multiGetFields(List.of(keyBytes), fields.paths).get(0);
    }

    /** Standard output carries only values; the rest goes to standard error. */
    private void printNotes(ReadResult result) {
      PrintWriter err = options.spec.commandLine().getErr();
      if (result.source() == ReadSource.STALE) {
        err.println("weir: no quorum answered; the result may be stale");
      }
      if (result.siblings().isEmpty()) {
        err.println("weir: key '" + key + "' has no value");
      } else if (result.siblings().size() > 1) {
        err.printf(
            "weir: %d siblings, the newest from %s; to replace them, put with --context %s%n",
            result.siblings().size(),
            Instant.ofEpochMilli(result.siblings().get(0).timestampMs()),
            result.context());
      }
    }

    /** The same shape as {@code GET /v1/kv/{key}}. */
    static ObjectNode toJson(ReadResult result, boolean isProjected) {
      ObjectNode reply = JsonNodeFactory.instance.objectNode().put("context", result.context());
      ArrayNode siblings = reply.putArray("siblings");
      for (Sibling sibling : result.siblings()) {
        (isProjected
                ? siblings
                    .addObject()
                    .putRawValue("fields", new RawValue(JsonLines.formatFields(sibling)))
                : siblings.addObject().put("value", sibling.value()))
            .put("writer", sibling.writer())
            .put("sequence", sibling.writer() == null ? null : Long.toString(sibling.sequence()))
            .put("timestamp_ms", sibling.timestampMs());
      }
      return reply.put("source", result.source().name());
    }
  }
}
