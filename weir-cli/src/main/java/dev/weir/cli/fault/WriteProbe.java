package dev.weir.cli.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.cli.api.CommandException;
import dev.weir.cli.api.NodeAddress;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Times a node's own replies to writes. It uses a plain socket, because the Java client's deadline
 * would hide a server that hangs.
 */
public final class WriteProbe {
  private static final int READ_TIMEOUT_MS = 5_000;

  /**
   * The replies to one batch of writes.
   *
   * @param replyCounts by the first word of the reply, such as {@code +OK} or {@code -UNAVAILABLE}
   * @param slowestReplyMs from sending the first write to the last reply or the timeout
   */
  public record Result(Map<String, Integer> replyCounts, int unansweredCount, long slowestReplyMs) {
    public boolean hasOnlyExplicitErrors() {
      return unansweredCount == 0
          && replyCounts.keySet().stream()
              .allMatch(reply -> reply.equals("-UNAVAILABLE") || reply.equals("-OVERLOADED"));
    }
  }

  private WriteProbe() {}

  /** Pipelines {@code writeCount} writes to distinct keys. */
  public static Result sendWrites(NodeAddress address, String keyPrefix, int writeCount) {
    StringBuilder requests = new StringBuilder();
    for (int i = 0; i < writeCount; i++) {
      requests.append(encodeCommand("KV.PUT", keyPrefix + i, "v", "WRITER", "probe", "SEQ", "1"));
    }
    Map<String, Integer> replyCounts = new TreeMap<>();
    int unansweredCount = writeCount;
    try (Socket socket = new Socket(address.host(), address.clientPort())) {
      socket.setSoTimeout(READ_TIMEOUT_MS);
      var replies = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
      long startNanos = System.nanoTime();
      socket.getOutputStream().write(requests.toString().getBytes(UTF_8));
      for (String reply; unansweredCount > 0 && (reply = readReply(replies)) != null; ) {
        replyCounts.merge(reply.replaceFirst(" .*", ""), 1, Integer::sum);
        unansweredCount--;
      }
      return new Result(replyCounts, unansweredCount, (System.nanoTime() - startNanos) / 1_000_000);
    } catch (IOException e) {
      throw new CommandException("cannot send writes to " + address + ": " + e, e);
    }
  }

  /** Returns null after a timeout or at the end of the stream. */
  private static @Nullable String readReply(BufferedReader replies) throws IOException {
    try {
      return replies.readLine();
    } catch (SocketTimeoutException e) {
      return null;
    }
  }

  private static String encodeCommand(String... arguments) {
    return Stream.of(arguments)
        .map(argument -> "$" + argument.getBytes(UTF_8).length + "\r\n" + argument + "\r\n")
        .collect(Collectors.joining("", "*" + arguments.length + "\r\n", ""));
  }
}
