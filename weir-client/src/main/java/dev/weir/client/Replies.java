package dev.weir.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.protocol.ReadSource;
import dev.weir.protocol.Reply;
import dev.weir.protocol.direct.ClockSample;
import dev.weir.protocol.direct.DirectReply;
import dev.weir.protocol.direct.DirectTime;
import dev.weir.protocol.direct.StateSummary;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Converts replies to Java types. An unexpected shape throws a {@link RuntimeException}. */
final class Replies {
  private Replies() {}

  static List<Reply> getElements(Reply reply) {
    return ((Reply.Array) reply).elements();
  }

  static byte[] getBytes(Reply reply) {
    return ((Reply.BulkString) reply).bytes();
  }

  static String getText(Reply reply) {
    return reply instanceof Reply.SimpleString simple
        ? simple.text()
        : new String(getBytes(reply), UTF_8);
  }

  static long getInteger(Reply reply) {
    return reply instanceof Reply.Int integer ? integer.value() : Long.parseLong(getText(reply));
  }

  static List<String> parseTextList(Reply reply) {
    return getElements(reply).stream().map(Replies::getText).toList();
  }

  static long[] parseSequences(Reply reply) {
    return getElements(reply).stream()
        .mapToLong(each -> each == Reply.Null.INSTANCE ? Sibling.NO_SEQUENCE : getInteger(each))
        .toArray();
  }

  static ReadResult parseReadResult(Reply reply) {
    List<Reply> fields = getElements(reply);
    List<Reply> siblingReplies = getElements(fields.get(1));
    Sibling[] siblings = new Sibling[siblingReplies.size()];
    Arrays.setAll(siblings, index -> parseSibling(getElements(siblingReplies.get(index))));
    return new ReadResult(
        getText(fields.get(0)), List.of(siblings), ReadSource.valueOf(getText(fields.get(2))));
  }

  static DirectReply<ReadResult> parseDirectRead(Reply reply) {
    List<Reply> fields = getElements(reply);
    var summary =
        new StateSummary(
            getInteger(fields.get(1)),
            getInteger(fields.get(2)),
            getInteger(fields.get(3)),
            getInteger(fields.get(4)));
    ReadResult result =
        fields.get(5) == Reply.Null.INSTANCE ? null : parseReadResult(fields.get(5));
    return new DirectReply<>(getInteger(fields.get(0)), summary, result);
  }

  static ClockSample parseClockSample(Reply reply) {
    long[] fields = getElements(reply).stream().mapToLong(Replies::getInteger).toArray();
    var time = new DirectTime(fields[1], fields[2], fields[3]);
    return new ClockSample(fields[0], time, fields[4] != 0, fields[5] != 0);
  }

  static RangePage parseRangePage(Reply reply) {
    List<Reply> fields = getElements(reply);
    List<RangePage.Entry> entries =
        getElements(fields.get(1)).stream()
            .map(Replies::getElements)
            .map(Replies::parseEntry)
            .toList();
    return new RangePage(
        entries, fields.get(0) == Reply.Null.INSTANCE ? null : getText(fields.get(0)));
  }

  /** An entry of a scan or the change feed can end with the expiry times of its siblings. */
  private static RangePage.Entry parseEntry(List<Reply> fields) {
    ReadResult result = parseReadResult(fields.get(1));
    if (fields.size() > 2) {
      List<Reply> expiryTimes = getElements(fields.get(2));
      List<Sibling> siblings = new ArrayList<>();
      for (Sibling it : result.siblings()) {
        Reply time = expiryTimes.get(siblings.size());
        long expiresAtMs = time == Reply.Null.INSTANCE ? Sibling.NO_EXPIRY_TIME : getInteger(time);
        siblings.add(
            new Sibling(it.value(), it.writer(), it.sequence(), it.timestampMs(), expiresAtMs));
      }
      result = new ReadResult(result.context(), List.copyOf(siblings), result.source());
    }
    return new RangePage.Entry(getBytes(fields.get(0)), result);
  }

  private static Sibling parseSibling(List<Reply> fields) {
    boolean hasWriter = fields.get(1) != Reply.Null.INSTANCE;
    return new Sibling(
        fields.get(0) == Reply.Null.INSTANCE ? new byte[0] : getBytes(fields.get(0)),
        hasWriter ? getBytes(fields.get(1)) : null,
        hasWriter ? getInteger(fields.get(2)) : Sibling.NO_SEQUENCE,
        getInteger(fields.get(3)));
  }
}
