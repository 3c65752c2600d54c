package dev.weir.core;

import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.function.ThrowingConsumer;

/** Runs a parser on seeded mutations of valid inputs, under a limit on memory and CPU time. */
public final class Fuzzer {
  /** Heap bytes allocated per input. It admits one value of the largest size, and class loading. */
  private static final long MAX_ALLOCATED_BYTES = 8 << 20;

  private static final Duration MAX_CPU_TIME = Duration.ofSeconds(1);

  /** Ends a run whose parser never returns. */
  private static final Duration RUN_TIMEOUT = Duration.ofMinutes(2);

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** Extreme lengths as integers, varints and decimal text, and the JSON and RESP null. */
  private static final List<byte[]> TOKENS =
      List.of(
              "7fffffff",
              "80000000",
              "ffffffff",
              "00000000",
              "09000000",
              "ffffffff07",
              "ffffff7f",
              "ffffffffffffffffff01",
              "393939393939393939",
              "046e756c6c",
              "6e756c6c",
              "2d31")
          .stream()
          .map(HexFormat.of()::parseHex)
          .toList();

  private Fuzzer() {}

  /**
   * {@code parser} gets no unchanged input, and catches the exceptions that its contract allows.
   */
  public static void fuzzParser(
      List<byte[]> validInputs, int iterationCount, ThrowingConsumer<byte[]> parser) {
    assertTimeoutPreemptively(
        RUN_TIMEOUT,
        () -> {
          var random = new Random(1);
          for (int i = 0; i < iterationCount; i++) {
            byte[] original = validInputs.get(i % validInputs.size());
            byte[] input = original;
            do {
              input = mutateBytes(input, random);
            } while (random.nextInt(3) == 0 || Arrays.equals(input, original));
            runBounded(input, parser);
          }
        });
  }

  /** Fails if {@code parser} throws, or exceeds a limit. */
  public static void runBounded(byte[] input, ThrowingConsumer<byte[]> parser) {
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    long startNanos = THREADS.getCurrentThreadCpuTime();
    try {
      parser.accept(input);
    } catch (Throwable cause) {
      throw new AssertionError("input=" + HexFormat.of().formatHex(input), cause);
    }
    long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
    long cpuNanos = THREADS.getCurrentThreadCpuTime() - startNanos;
    if (allocatedBytes > MAX_ALLOCATED_BYTES || cpuNanos > MAX_CPU_TIME.toNanos()) {
      throw new AssertionError(
          "allocatedBytes=%d cpuNanos=%d input=%s"
              .formatted(allocatedBytes, cpuNanos, HexFormat.of().formatHex(input)));
    }
  }

  private static byte[] mutateBytes(byte[] input, Random random) {
    int offset = random.nextInt(input.length + 1);
    byte[] token = TOKENS.get(random.nextInt(TOKENS.size()));
    return switch (random.nextInt(6)) {
      case 0 -> Arrays.copyOf(input, offset);
      case 1 -> replaceRange(input, offset, token.length, token);
      case 2 -> replaceRange(input, offset, random.nextInt(2), token);
      case 3 -> replaceRange(input, offset, 1 + random.nextInt(8), new byte[0]);
      default -> replaceRange(input, offset, 1, new byte[] {(byte) random.nextInt()});
    };
  }

  private static byte[] replaceRange(byte[] input, int offset, int length, byte[] replacement) {
    int suffixLength = Math.max(0, input.length - offset - length);
    byte[] result = Arrays.copyOf(input, offset + replacement.length + suffixLength);
    System.arraycopy(replacement, 0, result, offset, replacement.length);
    System.arraycopy(
        input, input.length - suffixLength, result, offset + replacement.length, suffixLength);
    return result;
  }
}
