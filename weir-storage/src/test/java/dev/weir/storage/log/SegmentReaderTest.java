package dev.weir.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.Fuzzer;
import dev.weir.storage.io.DiskFaults;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class SegmentReaderTest {
  private static final int SEGMENT_ID = 2;

  private final FrameFormat format = new FrameFormat(42);
  private final Random random = new Random(1);
  private final Map<Long, ByteBuffer> writtenFrames = new HashMap<>();
  @TempDir private Path directory;
  @AutoClose private SegmentFiles files;
  private Path file;

  @BeforeEach
  void writeSegment() throws IOException {
    files =
        new SegmentFiles(
            directory, (path, options) -> FileChannel.open(path, options), new DiskFaults());
    file = directory.resolve("0000000002.log");
    var appender = new SegmentAppender(SEGMENT_ID, format, new PageCache(8192, 0));
    for (int sequence = 1; sequence <= 8; sequence++) {
      for (int i = random.nextInt(4); i >= 0; i--) {
        byte[] payload = new byte[1 + random.nextInt(random.nextBoolean() ? 40 : 9000)];
        random.nextBytes(payload);
        writtenFrames.put(
            appender.appendFrame(payload, payload.length, new byte[0]), ByteBuffer.wrap(payload));
      }
      Commit commit = appender.sealCommit(sequence);
      files.writeCommit(commit);
    }
  }

  private static Map<Long, ByteBuffer> readFrames(SegmentReader reader, int segmentId)
      throws IOException {
    var frames = new HashMap<Long, ByteBuffer>();
    reader.seek(Addresses.of(segmentId, 0));
    while (reader.skipToIntactFrame(prefix -> true) || reader.nextCommit()) {
      for (ByteBuffer payload; (payload = reader.nextFrame()) != null; ) {
        frames.put(
            reader.getFrameAddress(), ByteBuffer.allocate(payload.remaining()).put(payload).flip());
      }
    }
    return frames;
  }

  @Test
  void acceptsFramesOnlyAtTheirAddressAndInTheirStore() throws IOException {
    assertThat(readFrames(new SegmentReader(files, format), SEGMENT_ID)).isEqualTo(writtenFrames);
    assertThat(readFrames(new SegmentReader(files, new FrameFormat(43)), SEGMENT_ID)).isEmpty();
    Files.copy(file, directory.resolve("0000000004.log"));
    assertThat(readFrames(new SegmentReader(files, format), 4)).isEmpty();
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void returnsOnlyWrittenFramesAndAllUndamagedFramesOfFuzzedSegment() throws IOException {
    byte[] original = Files.readAllBytes(file);
    long[] addresses =
        writtenFrames.keySet().stream().mapToLong(Long::longValue).sorted().toArray();
    var reader = new SegmentReader(files, format);
    for (int iteration = 0; iteration < 2000; iteration++) {
      byte[] damaged = original.clone();
      for (int i = random.nextInt(3); i >= 0; i--) {
        // Half of the mutations hit a frame header or a commit header.
        int offset =
            random.nextBoolean()
                ? random.nextInt(damaged.length)
                : Addresses.getOffset(addresses[random.nextInt(addresses.length)])
                    + random.nextInt(-21, 8);
        int length = Math.min(damaged.length - offset, 1 << random.nextInt(14));
        switch (random.nextInt(3)) {
          case 0 -> damaged[offset] ^= (byte) (1 << random.nextInt(8));
          case 1 -> Arrays.fill(damaged, offset, offset + length, (byte) random.nextInt(-1, 1));
          default ->
              System.arraycopy(
                  original,
                  Addresses.alignDown(random.nextInt(original.length - length + 1)),
                  damaged,
                  offset,
                  length);
        }
      }
      if (random.nextInt(8) == 0) {
        damaged = Arrays.copyOf(damaged, random.nextInt(damaged.length));
      }
      Files.write(file, damaged);

      Map<Long, ByteBuffer> frames = new HashMap<>();
      Fuzzer.runBounded(damaged, unused -> frames.putAll(readFrames(reader, SEGMENT_ID)));
      assertThat(writtenFrames.entrySet().containsAll(frames.entrySet()))
          .as("iteration %d", iteration)
          .isTrue();
      for (long address : addresses) {
        int start = Addresses.getOffset(address);
        int end = start + FrameFormat.FRAME_HEADER_BYTES + writtenFrames.get(address).remaining();
        if (end <= damaged.length && Arrays.equals(original, start, end, damaged, start, end)) {
          assertThat(frames).as("iteration %d", iteration).containsKey(address);
        }
      }
    }
  }
}
