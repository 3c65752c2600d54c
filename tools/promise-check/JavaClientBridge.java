import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.weir.client.RangeQuery;
import dev.weir.client.ReadResult;
import dev.weir.client.RefusedException;
import dev.weir.client.Sibling;
import dev.weir.client.WeirClient;
import dev.weir.client.WeirClientBuilder;
import dev.weir.client.WeirException;
import dev.weir.client.WriteOptions;
import dev.weir.protocol.ErrorCode;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * A loopback RESP server that runs each command as one call of the Java client's public API. It
 * takes the seeds as its argument and prints its port. Strings hold bytes, as ISO 8859-1.
 */
public final class JavaClientBridge {
  private final WeirClient client;

  private JavaClientBridge(WeirClient client) {
    this.client = client;
  }

  public static void main(String[] arguments) throws IOException {
    WeirClientBuilder builder = WeirClient.builder().seeds(arguments[0]);
    builder.maxBatchDelay(Duration.ofMillis(2));
    Optional.ofNullable(System.getenv("WEIR_PASSWORD")).ifPresent(builder::password);
    Optional.ofNullable(System.getenv("WEIR_TRUST_FILE"))
        .map(Path::of)
        .ifPresent(builder::trustFile);
    var bridge = new JavaClientBridge(builder.build());
    try (var server = new ServerSocket(0, 128, InetAddress.getByName("127.0.0.1"))) {
      System.out.println(server.getLocalPort());
      while (true) {
        Socket socket = server.accept();
        new Thread(() -> bridge.serveConnection(socket)).start();
      }
    }
  }

  /** Before {@code KV.UNORDERED}, the peer must have at most one command in flight. */
  private void serveConnection(Socket socket) {
    var replies = new LinkedBlockingQueue<Object>();
    var replyThread = new Thread(() -> sendReplies(socket, replies));
    replyThread.start();
    try (socket) {
      socket.setTcpNoDelay(true);
      var input = new DataInputStream(new BufferedInputStream(socket.getInputStream(), 1 << 16));
      List<String> command;
      while (!(command = readCommand(input)).get(0).equals("KV.UNORDERED")) {
        runCommand(command).thenAccept(replies::add);
      }
      replies.add("OK");
      for (long nextIndex = 0; ; nextIndex++) {
        long index = nextIndex;
        runCommand(readCommand(input)).thenAccept(reply -> replies.add(List.of(index, reply)));
      }
    } catch (IOException disconnected) {
      replyThread.interrupt();
    }
  }

  /** The result is the reply, or the exception of a failed call. */
  private CompletableFuture<Object> runCommand(List<String> command) {
    try {
      return callClient(command).handle((reply, error) -> error == null ? reply : error);
    } catch (LinkageError missingInOlderClient) {
      return CompletableFuture.completedFuture(missingInOlderClient);
    }
  }

  private CompletableFuture<?> callClient(List<String> command) {
    if (command.get(0).equals("PING")) {
      return CompletableFuture.completedFuture("PONG");
    }
    byte[] key = command.get(1).getBytes(ISO_8859_1);
    return switch (command.get(0)) {
      case "KV.PUT" ->
          client.put(key, command.get(2).getBytes(ISO_8859_1), parseWriteOptions(command, 3));
      case "KV.DEL" -> client.delete(key, parseWriteOptions(command, 2));
      case "KV.GET" ->
          (command.size() > 2 ? client.getStale(key) : client.get(key))
              .thenApply(JavaClientBridge::convertRead);
      case "KV.MGET" -> readKeys(command.subList(1, command.size()));
      case "KV.RANGE" -> RangeCommand.readPage(client, key, parseOptions(command, 2));
      default -> throw new IllegalArgumentException("unknown command " + command.get(0));
    };
  }

  /** Each element of the result is a read's reply or its exception. */
  private CompletableFuture<?> readKeys(List<String> keys) {
    List<CompletableFuture<Object>> replies =
        client.multiGet(keys.stream().map(key -> key.getBytes(ISO_8859_1)).toList()).stream()
            .map(
                read ->
                    read.<Object>handle(
                        (result, error) -> error == null ? convertRead(result) : error))
            .toList();
    return CompletableFuture.allOf(replies.toArray(CompletableFuture[]::new))
        .thenApply(unused -> replies.stream().map(CompletableFuture::join).toList());
  }

  /** A separate class, so that the bridge also links against a client without range reads. */
  private static final class RangeCommand {
    static CompletableFuture<?> readPage(
        WeirClient client, byte[] tag, Map<String, String> options) {
      RangeQuery query = RangeQuery.ofTag(tag);
      for (var option : options.entrySet()) {
        String value = option.getValue();
        query =
            switch (option.getKey()) {
              case "FROM" -> query.from(value);
              case "TO" -> query.to(value);
              case "ORDER" -> value.equals("DESC") ? query.descending() : query;
              case "LIMIT" -> query.limit(Long.parseLong(value));
              case "CURSOR" -> query.after(value);
              default -> throw new IllegalArgumentException("unknown option " + option);
            };
      }
      return client
          .getRange(query)
          .thenApply(
              page ->
                  Arrays.asList(
                      page.cursor() == null ? null : page.cursor().getBytes(ISO_8859_1),
                      page.entries().stream()
                          .map(entry -> List.of(entry.key(), convertRead(entry.result())))
                          .toList()));
    }
  }

  private static Map<String, String> parseOptions(List<String> command, int firstIndex) {
    var options = new HashMap<String, String>();
    for (int index = firstIndex; index < command.size(); index += 2) {
      options.put(command.get(index), command.get(index + 1));
    }
    return options;
  }

  private static WriteOptions parseWriteOptions(List<String> command, int firstIndex) {
    Map<String, String> values = parseOptions(command, firstIndex);
    WriteOptions options = WriteOptions.NONE;
    if (values.containsKey("WRITER")) {
      options = WriteOptions.ofWriter(values.get("WRITER"), Long.parseLong(values.get("SEQ")));
    }
    if (values.containsKey("EPOCH")) {
      options = options.withEpoch(Long.parseLong(values.get("EPOCH")));
    }
    if (values.containsKey("CONTEXT")) {
      options = options.withContext(values.get("CONTEXT"));
    }
    if (values.containsKey("TTL")) {
      options = options.withTtl(Duration.ofSeconds(Long.parseLong(values.get("TTL"))));
    }
    return options;
  }

  private static List<?> convertRead(ReadResult result) {
    return List.of(
        result.context().getBytes(ISO_8859_1),
        result.siblings().stream().map(JavaClientBridge::convertSibling).toList(),
        result.source().name().getBytes(ISO_8859_1));
  }

  private static List<?> convertSibling(Sibling sibling) {
    byte[] sequence =
        sibling.sequence() == Sibling.NO_SEQUENCE
            ? null
            : Long.toString(sibling.sequence()).getBytes(ISO_8859_1);
    return Arrays.asList(sibling.value(), sibling.writer(), sequence, sibling.timestampMs());
  }

  /** The code says that nothing was stored exactly if the exception's type does. */
  private static String getErrorCode(Throwable error) {
    if (error instanceof CompletionException) {
      return getErrorCode(error.getCause());
    }
    if (error instanceof RefusedException refusal) {
      return refusal.getCode() == ErrorCode.UNAVAILABLE ? "UNSENT" : refusal.getCode().name();
    }
    if (error instanceof WeirException failure && failure.getCode() != ErrorCode.ERR) {
      return failure.getCode().name();
    }
    return error instanceof LinkageError ? "UNSUPPORTED" : "UNKNOWN";
  }

  private static List<String> readCommand(DataInputStream input) throws IOException {
    var command = new ArrayList<String>();
    for (int remainingCount = readLength(input); remainingCount > 0; remainingCount--) {
      command.add(new String(input.readNBytes(readLength(input)), ISO_8859_1));
      input.skipNBytes(2);
    }
    return command;
  }

  private static int readLength(DataInputStream input) throws IOException {
    input.readByte();
    int length = 0;
    for (byte digit = input.readByte(); digit != '\r'; digit = input.readByte()) {
      length = length * 10 + digit - '0';
    }
    input.readByte();
    return length;
  }

  private static void sendReplies(Socket socket, BlockingQueue<Object> replies) {
    try (var output = new BufferedOutputStream(socket.getOutputStream())) {
      while (true) {
        writeReply(output, replies.take());
        if (replies.isEmpty()) {
          output.flush();
        }
      }
    } catch (IOException | InterruptedException disconnected) {
      // The peer records an unknown outcome for each unanswered command.
    }
  }

  private static void writeReply(OutputStream output, Object reply) throws IOException {
    if (reply == null) {
      writeLine(output, "$-1");
    } else if (reply instanceof byte[] bytes) {
      writeLine(output, "$" + bytes.length + "\r\n" + new String(bytes, ISO_8859_1));
    } else if (reply instanceof List<?> elements) {
      writeLine(output, "*" + elements.size());
      for (Object element : elements) {
        writeReply(output, element);
      }
    } else if (reply instanceof Throwable error) {
      writeLine(output, "-" + getErrorCode(error) + " " + error.getMessage());
    } else {
      writeLine(output, (reply instanceof Long ? ":" : "+") + reply);
    }
  }

  private static void writeLine(OutputStream output, String line) throws IOException {
    output.write((line + "\r\n").getBytes(ISO_8859_1));
  }
}
