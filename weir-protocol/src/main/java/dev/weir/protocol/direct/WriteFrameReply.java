package dev.weir.protocol.direct;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.protocol.Reply;

/**
 * Builds and parses the bulk string that answers a {@link WriteFrame}, with one result per record.
 *
 * <pre>
 * result = ack:delta [error:bytes]
 * </pre>
 *
 * <p>{@code ack} is a {@link ReplicaAck}, as its difference from the previous result's. It is -1 if
 * the text of a RESP error follows. A RESP error in place of the string holds for every record.
 */
public final class WriteFrameReply {
  private static final long ERROR_ACK = -1;

  private final FieldWriter fields = new FieldWriter();
  private long previousAck;

  public void addAck(long ack) {
    fields.writeDelta(ack, previousAck);
    previousAck = ack;
  }

  /** {@code text} starts with the error code. */
  public void addError(String text) {
    addAck(ERROR_ACK);
    byte[] bytes = text.getBytes(UTF_8);
    fields.writeBytes(bytes, 0, bytes.length);
  }

  public byte[] toByteArray() {
    return fields.toByteArray();
  }

  /**
   * Returns a {@link Reply.Int} or a {@link Reply.SimpleError} for each record.
   *
   * @throws IllegalArgumentException unless {@code bytes} has exactly {@code recordCount} results
   */
  public static Reply[] decodeResults(byte[] bytes, int recordCount) {
    var fields = new FieldReader(bytes);
    var results = new Reply[recordCount];
    long ack = 0;
    for (int index = 0; index < recordCount; index++) {
      ack = fields.readDelta(ack);
      results[index] =
          ack == ERROR_ACK
              ? new Reply.SimpleError(new String(fields.readBytes("error", bytes.length), UTF_8))
              : new Reply.Int(ack);
    }
    fields.checkEnd();
    return results;
  }
}
