package dev.weir.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.weir.protocol.Reply;
import dev.weir.protocol.ReplyDecoder;
import dev.weir.protocol.RespWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.List;

/**
 * A blocking RESP client. Replies become plain values: a status is "+text", an error "-text", a
 * bulk string its ISO-8859-1 text, an integer a Long, an array a List, and nil null.
 */
final class RespTestClient implements AutoCloseable {
  final Socket socket;
  private final ReplyDecoder decoder = new ReplyDecoder();
  private final ByteBuf input = Unpooled.buffer(64 * 1024);
  private final ByteBuf output = Unpooled.buffer();

  RespTestClient(int port) throws IOException {
    this(new Socket(InetAddress.getLoopbackAddress(), port));
  }

  RespTestClient(Socket socket) throws IOException {
    this.socket = socket;
    socket.setSoTimeout(20_000);
    socket.setTcpNoDelay(true);
  }

  Object call(String... arguments) throws IOException {
    return appendCommand(arguments).flush().readReply();
  }

  String callForText(String... arguments) throws IOException {
    return (String) call(arguments);
  }

  List<?> callForList(String... arguments) throws IOException {
    return asList(call(arguments));
  }

  RespTestClient appendCommand(String... arguments) {
    RespWriter.writeArrayHeader(output, arguments.length);
    for (String argument : arguments) {
      RespWriter.writeBulkString(output, argument.getBytes(ISO_8859_1));
    }
    return this;
  }

  RespTestClient appendRaw(String text) {
    output.writeCharSequence(text, ISO_8859_1);
    return this;
  }

  RespTestClient flush() throws IOException {
    socket.getOutputStream().write(ByteBufUtil.getBytes(output));
    output.clear();
    return this;
  }

  Object readReply() throws IOException {
    Reply reply;
    while ((reply = decoder.decode(input)) == null) {
      if (input.clear().writeBytes(socket.getInputStream(), input.capacity()) < 0) {
        throw new EOFException();
      }
    }
    return convertReply(reply);
  }

  /** Sends what was appended, closes the sending side, and returns all bytes of the replies. */
  String readRawToEnd() throws IOException {
    flush().socket.shutdownOutput();
    return new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
  }

  static List<?> asList(Object reply) {
    if (reply instanceof List<?> list) {
      return list;
    }
    throw new AssertionError("expected an array, but the reply is " + reply);
  }

  /** Returns the values in a {@code KV.GET} reply. */
  static List<String> getValues(Object reply) {
    return asList(asList(reply).get(1)).stream()
        .map(sibling -> (String) asList(sibling).get(0))
        .toList();
  }

  private static Object convertReply(Reply reply) {
    if (reply instanceof Reply.SimpleString status) {
      return "+" + status.text();
    }
    if (reply instanceof Reply.SimpleError error) {
      return "-" + error.text();
    }
    if (reply instanceof Reply.BulkString bulk) {
      return new String(bulk.bytes(), ISO_8859_1);
    }
    if (reply instanceof Reply.Array array) {
      return array.elements().stream().map(RespTestClient::convertReply).toList();
    }
    return reply instanceof Reply.Int integer ? (Object) integer.value() : null;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
