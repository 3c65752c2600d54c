package dev.weir.protocol.direct;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.weir.protocol.Request;
import dev.weir.protocol.RequestDecoder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ValueCompressionTest {
  private final Random random = new Random(1);
  private final ValueCompressor compressor = trainCompressor(() -> createReport("speed"));
  private final ValueDictionary dictionary = ValueDictionary.parseBytes(compressor.getDictionary());

  private byte[] createReport(String fieldName) {
    var report = new StringBuilder("{");
    for (int index = 0; index < 30; index++) {
      report.append("\"%s_of_wheel_%d\":%d,".formatted(fieldName, index, random.nextInt(100)));
    }
    return report.toString().getBytes(US_ASCII);
  }

  private byte[] createRandomBytes(int byteCount) {
    var bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return bytes;
  }

  private static ValueCompressor trainCompressor(Supplier<byte[]> values) {
    return ValueCompressor.trainCompressor(Stream.generate(values).limit(160).toList())
        .orElseThrow();
  }

  private static byte[] encodeFrame(ValueCompressor compressor, List<byte[]> values) {
    ByteBuf command = Unpooled.buffer();
    var encoder = new WriteFrameEncoder();
    encoder.startFrame(command);
    byte[] key = {'k'};
    var recipients = new Recipients(Recipients.NO_FALLBACK, new long[0]);
    for (byte[] value : values) {
      var record = new FrameRecord(key, value, key, 0, 1, 0, new DirectTime(0, 0, 0), recipients);
      encoder.appendRecord(command, record, compressor.compressValue(value));
    }
    encoder.finishFrame(command);
    return ((Request.Command) new RequestDecoder().decode(command)).arguments()[1];
  }

  private static List<byte[]> decodeValues(byte[] frame, ValueDictionary dictionary) {
    return Stream.of(WriteFrameDecoder.decodeFrame(frame, dictionary))
        .map(FrameRecord::value)
        .toList();
  }

  @Test
  void concurrentThreadsGetTheBytesOfASingleOne() {
    List<byte[]> values = Stream.generate(() -> createReport("speed")).limit(20_000).toList();

    assertThat(values.parallelStream().map(compressor::compressValue).toArray())
        .isEqualTo(values.stream().map(compressor::compressValue).toArray());
  }

  @Test
  void decodesCompressedAndPlainValuesOfOneFrame() {
    byte[] report = createReport("speed");
    byte[] largest = new byte[ValueCompressor.MAX_VALUE_BYTES];
    List<byte[]> values = List.of(report, createRandomBytes(500), new byte[0], largest);

    byte[] frame = encodeFrame(compressor, values);

    assertThat(decodeValues(frame, dictionary)).containsExactlyElementsOf(values);
    assertThat(WriteFrame.getTotalPlainBytes(frame))
        .isEqualTo(largest.length + WriteFrame.PAGE_BYTES);
    assertThat(frame.length).isLessThan(600 + report.length / 4);
  }

  @Test
  void givesNoCompressorForRandomValues() {
    assertThat(
            ValueCompressor.trainCompressor(
                Stream.generate(() -> createRandomBytes(1024)).limit(160).toList()))
        .isEmpty();
  }

  @Test
  void alternatesBetweenDictionariesAndRefusesTheWrongOne() {
    ValueCompressor otherCompressor = trainCompressor(() -> createReport("pressure"));
    var otherDictionary = ValueDictionary.parseBytes(otherCompressor.getDictionary());
    List<byte[]> values = List.of(createReport("pressure"));
    byte[] frame = encodeFrame(compressor, values);
    byte[] otherFrame = encodeFrame(otherCompressor, values);

    assertThat(decodeValues(frame, dictionary)).containsExactlyElementsOf(values);
    assertThat(decodeValues(otherFrame, otherDictionary)).containsExactlyElementsOf(values);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeValues(otherFrame, dictionary))
        .withMessageContaining("another dictionary");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> decodeValues(frame, null))
        .withMessageContaining("no dictionary");
    assertThat(decodeValues(frame, dictionary)).containsExactlyElementsOf(values);
  }

  @Test
  void refusesAValueWhoseLengthDiffersFromItsDeclaration() {
    byte[] compressed = compressor.compressValue(new byte[1_000]);
    for (int declaredBytes : List.of(999, 1_001)) {
      assertThatIllegalArgumentException()
          .isThrownBy(
              () -> new CompressedValue(dictionary, compressed, declaredBytes).verifyBytes());
    }
  }

  @Test
  void refusesAnyChangedByteOfALaterValue() {
    byte[] report = createReport("speed");
    byte[] compressed = compressor.compressValue(report);
    new CompressedValue(dictionary, compressed, report.length).verifyBytes();

    for (int index = 0; index < compressed.length; index++) {
      byte[] changed = compressed.clone();
      changed[index] ^= 1;
      assertThatIllegalArgumentException()
          .isThrownBy(() -> new CompressedValue(dictionary, changed, report.length).verifyBytes());
    }
  }

  @Test
  void malformedBlockWithAValidChecksumIsRefusedAlsoAfterAnIntactValue() {
    byte[] report = createReport("speed");
    byte[] compressed = compressor.compressValue(report);
    byte[] malformed = Arrays.copyOf(compressed, compressed.length - 1);
    CompressedValue.writeHeader(malformed, report, dictionary);
    var value = new CompressedValue(dictionary, malformed, report.length);

    assertThatIllegalArgumentException().isThrownBy(value::verifyBytes);
    new CompressedValue(dictionary, compressed, report.length).verifyBytes();
    assertThatIllegalArgumentException().isThrownBy(value::verifyBytes);
  }

  @Test
  void changedBlockWithAValidChecksumIsRefusedOrGivesTheOriginalValue() {
    byte[] report = createReport("speed");
    byte[] compressed = compressor.compressValue(report);
    int refusalCount = 0;
    for (int trial = 0; trial < 30_000; trial++) {
      byte[] changed = compressed.clone();
      changed[random.nextInt(changed.length)] = (byte) random.nextInt();
      CompressedValue.writeHeader(changed, report, dictionary);
      var value = new CompressedValue(dictionary, changed, report.length);
      try {
        value.verifyBytes();
        assertThat(value.decompress()).isEqualTo(report);
      } catch (IllegalArgumentException refusal) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isBetween(1, 29_999);
  }

  @Test
  void threadsDecompressWhileTheirTablesAreEvicted() {
    byte[] report = createReport("speed");
    byte[] compressed = compressor.compressValue(report);

    IntStream.range(0, 5_000)
        .parallel()
        .forEach(
            index -> {
              ValueDictionary.parseBytes(compressor.getDictionary());
              assertThat(new CompressedValue(dictionary, compressed, report.length).decompress())
                  .isEqualTo(report);
            });
  }

  @Test
  void damagedFrameIsRefusedOrStaysWithinItsDeclaredBytes() {
    byte[] original =
        encodeFrame(compressor, List.of(createReport("speed"), new byte[16_000], new byte[900]));
    int refusalCount = 0;
    for (int trial = 0; trial < 30_000; trial++) {
      byte[] frame = original.clone();
      for (int change = 0; change <= trial % 3; change++) {
        frame[random.nextInt(frame.length)] = (byte) random.nextInt();
      }
      try {
        assertThat(
                decodeValues(frame, dictionary).stream()
                    .mapToInt(value -> value == null ? 0 : value.length)
                    .sum())
            .isLessThanOrEqualTo(frame.length + WriteFrame.getTotalPlainBytes(frame));
      } catch (IllegalArgumentException refusal) {
        assertThat(refusal).hasMessageStartingWith("malformed frame");
        refusalCount++;
      }
    }
    assertThat(refusalCount).isBetween(1, 29_999);
  }

  @Test
  void damagedDictionaryIsRefusedOrGivesAValueOrAnError() {
    byte[] report = createReport("speed");
    byte[] compressed = compressor.compressValue(report);
    int refusalCount = 0;
    for (int trial = 0; trial < 3_000; trial++) {
      int length = trial % 2 == 0 ? random.nextInt(300) : compressor.getDictionary().length;
      byte[] bytes = Arrays.copyOf(compressor.getDictionary(), length + 1 - trial % 2);
      bytes[random.nextInt(Math.min(200, bytes.length))] = (byte) random.nextInt();
      try {
        assertThat(
                ValueDecompressor.decompressBlock(
                    ValueDictionary.parseBytes(bytes), compressed, report.length))
            .hasSameSizeAs(report);
      } catch (IllegalArgumentException refusal) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isBetween(1, 2_999);
  }
}
