package dev.weir.server.resp;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.RespVersion;
import dev.weir.protocol.RespWriter;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.function.Consumer;

/** A reply that is encoded straight into the connection's buffer when its turn comes. */
@FunctionalInterface
interface ReplyWriter {
  ReplyWriter OK = ofStatus("OK");
  ReplyWriter NULL = RespWriter::writeNull;

  void writeTo(ByteBuf output, RespVersion version);

  /** Writes this reply from 1 to {@code maxCount} times, and returns how often. */
  default int writeCopies(ByteBuf output, RespVersion version, int maxCount) {
    writeTo(output, version);
    return 1;
  }

  /** Passes on replies whose encodings, in that order, are the encoding of this one. */
  default void visitParts(Consumer<ReplyWriter> visitor) {
    visitor.accept(this);
  }

  /** Encodes now, for a reply that is sent many times and is the same in both versions. */
  static ReplyWriter ofEncoded(Consumer<ByteBuf> encoder) {
    ByteBuf buffer = Unpooled.buffer();
    encoder.accept(buffer);
    return copyEncoded(buffer);
  }

  static ReplyWriter copyEncoded(ByteBuf buffer) {
    byte[] bytes = ByteBufUtil.getBytes(buffer);
    return (output, version) -> output.writeBytes(bytes);
  }

  static ReplyWriter ofStatus(String status) {
    return ofEncoded(output -> RespWriter.writeSimpleString(output, status));
  }

  static ReplyWriter ofError(ErrorCode code, String message) {
    return (output, version) -> RespWriter.writeError(output, code, message);
  }

  static ReplyWriter ofInteger(long value) {
    return (output, version) -> RespWriter.writeInteger(output, value);
  }

  static ReplyWriter ofBytes(byte[] bytes) {
    return (output, version) -> RespWriter.writeBulkString(output, bytes);
  }

  static ReplyWriter ofText(String text) {
    return (output, version) -> RespWriter.writeBulkString(output, text);
  }

  static ReplyWriter ofArray(ReplyWriter... elements) {
    return ofArray(List.of(elements));
  }

  static CompositeReply ofArray(List<ReplyWriter> elements) {
    return visitor -> {
      visitor.accept((output, version) -> RespWriter.writeArrayHeader(output, elements.size()));
      elements.forEach(element -> element.visitParts(visitor));
    };
  }

  static ReplyWriter ofMap(Field... fields) {
    return (output, version) -> {
      RespWriter.writeMapHeader(output, version, fields.length);
      for (Field field : fields) {
        RespWriter.writeBulkString(output, field.name());
        field.value().writeTo(output, version);
      }
    };
  }

  /** One entry of a map reply. */
  record Field(String name, ReplyWriter value) {
    Field(String name, String text) {
      this(name, ofText(text));
    }

    Field(String name, long number) {
      this(name, ofInteger(number));
    }
  }
}
