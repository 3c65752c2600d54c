package dev.weir.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.protocol.Reply;
import dev.weir.protocol.RespWriter;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** A command that changes no data. {@code arguments} starts with the command name. */
record QueryCommand<T>(
    List<byte[]> arguments, Function<Reply, T> parser, boolean isHedged, int batchKeyCount)
    implements ClientCommand<T> {
  private static final int FRAMING_BYTES_PER_ARGUMENT = 16;

  QueryCommand(List<byte[]> arguments, Function<Reply, T> parser) {
    this(arguments, parser, true, 0);
  }

  static <T> QueryCommand<T> create(Function<Reply, T> parser, String... words) {
    return new QueryCommand<>(Stream.of(words).map(word -> word.getBytes(UTF_8)).toList(), parser);
  }

  @Override
  public void encode(ByteBuf output) {
    RespWriter.writeArrayHeader(output, arguments.size());
    for (byte[] argument : arguments) {
      RespWriter.writeBulkString(output, argument);
    }
  }

  @Override
  public T parseReply(Reply reply) {
    return parser.apply(reply);
  }

  /** The parser of a batch refers to the futures of its keys. */
  @Override
  public ClientCommand<T> withoutPayload() {
    return new QueryCommand<>(
        List.of(),
        reply -> {
          throw new IllegalStateException("a finished operation parses no reply");
        },
        isHedged,
        batchKeyCount);
  }

  @Override
  public int getSizeBytes() {
    int sizeBytes = 0;
    for (byte[] argument : arguments) {
      sizeBytes += FRAMING_BYTES_PER_ARGUMENT + argument.length;
    }
    return sizeBytes;
  }

  @Override
  public boolean isIdempotent() {
    return true;
  }

  @Override
  public int getBatchKeyCount() {
    return batchKeyCount;
  }
}
