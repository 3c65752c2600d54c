package dev.weir.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import dev.weir.cli.export.JsonLines;
import dev.weir.cli.export.TerminalEscaper;
import dev.weir.client.RangePage;
import dev.weir.client.RangeQuery;
import dev.weir.client.Sibling;
import dev.weir.client.WeirClient;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code weir range}. It follows the cursor, and holds one page at a time. */
@Command(
    name = "range",
    description =
        "Print the keys that share a hash tag, in byte order: the key, a tab and the value, for each sibling.")
public final class RangeCommand implements Callable<Integer> {
  enum Order {
    ASC,
    DESC
  }

  private interface EntryPrinter {
    void printEntry(RangePage.Entry entry) throws IOException;
  }

  @Parameters(index = "0", paramLabel = "TAG", description = "The hash tag, such as 17 or {17}.")
  String tag;

  @Option(names = "--prefix", paramLabel = "TEXT", description = "Only the keys that start so.")
  @Nullable String prefix;

  @Option(names = "--from", paramLabel = "KEY", description = "The lowest key, inclusive.")
  @Nullable String from;

  @Option(names = "--to", paramLabel = "KEY", description = "The highest key, inclusive.")
  @Nullable String to;

  @Option(names = "--order", paramLabel = "asc|desc", description = "Default: asc.")
  Order order = Order.ASC;

  @Option(names = "--limit", paramLabel = "N", description = "Stop after N keys. Default: all.")
  long maxKeyCount = Long.MAX_VALUE;

  @Mixin FieldsOption fields;
  @Mixin HostOptions options;

  @Override
  public Integer call() throws IOException {
    RangeQuery query = createQuery();
    var output = new BufferedOutputStream(System.out, 1 << 16);
    try (WeirClient client = options.createDataClient()) {
      if (options.json) {
        printJson(client, query, output);
      } else {
        var escaper = TerminalEscaper.ofStandardOutput();
        printEntries(client, query, entry -> printLines(entry, escaper, output));
      }
    } finally {
      output.flush();
    }
    return System.out.checkError() ? 1 : 0;
  }

  private RangeQuery createQuery() {
    RangeQuery query = RangeQuery.ofTag(tag).limit(maxKeyCount);
    query = prefix == null ? query : query.prefix(prefix);
    query = from == null ? query : query.from(from);
    query = to == null ? query : query.to(to);
    query = fields.paths == null ? query : query.fields(fields.paths);
    return order == Order.DESC ? query.descending() : query;
  }

  /** Stops early if standard output is closed, as by {@code head}. */
  private void printEntries(WeirClient client, RangeQuery firstQuery, EntryPrinter printer)
      throws IOException {
    long remainingCount = maxKeyCount;
    for (RangeQuery query = firstQuery; query != null && !System.out.checkError(); ) {
      RangePage page = DataCommands.KeyCommand.getResult(client.getRange(query));
      for (RangePage.Entry entry : page.entries()) {
        printer.printEntry(entry);
      }
      remainingCount -= page.entries().size();
      String cursor = page.cursor();
      query =
          cursor == null || remainingCount == 0 ? null : query.after(cursor).limit(remainingCount);
    }
  }

  /** The entries have the shape of {@code GET /v1/range/{tag}}. A failure leaves invalid JSON. */
  private void printJson(WeirClient client, RangeQuery query, OutputStream output)
      throws IOException {
    JsonGenerator json = new ObjectMapper().createGenerator(output).useDefaultPrettyPrinter();
    json.writeStartObject();
    json.writeArrayFieldStart("entries");
    printEntries(
        client,
        query,
        entry ->
            json.writeTree(
                JsonNodeFactory.instance
                    .objectNode()
                    .put("key", entry.key())
                    .setAll(DataCommands.Get.toJson(entry.result(), fields.paths != null))));
    json.writeEndArray();
    json.writeEndObject();
    json.writeRaw('\n');
    json.flush();
  }

  private void printLines(RangePage.Entry entry, TerminalEscaper escaper, OutputStream output)
      throws IOException {
    for (Sibling sibling : entry.result().siblings()) {
      output.write(escaper.escapeField(entry.key()));
      output.write('\t');
      output.write(
          fields.paths == null
              ? escaper.escapeField(sibling.value())
              : escaper.escapeLines(JsonLines.formatFields(sibling).getBytes(UTF_8)));
      output.write('\n');
    }
  }
}
