package dev.weir.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.storage.DiskFaults;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadAheadTest {
  private static final int SEGMENT_ID = 2;
  private static final int PAYLOAD_BYTES = 1000;

  private final FrameFormat format = new FrameFormat(42);
  private final byte[][] payloads = new byte[300][PAYLOAD_BYTES];
  private final long[] addresses = new long[payloads.length];
  private final byte[] frame = new byte[FrameFormat.FRAME_HEADER_BYTES + PAYLOAD_BYTES];
  @TempDir private Path directory;
  @AutoClose private SegmentFiles files;
  private ReadAhead readAhead;

  @BeforeEach
  void writeSegment() throws IOException {
    files =
        new SegmentFiles(
            directory, (path, options) -> FileChannel.open(path, options), new DiskFaults());
    var appender = new SegmentAppender(SEGMENT_ID, format, new PageCache(8192, 0));
    var random = new Random(1);
    for (int i = 0; i < payloads.length; i++) {
      random.nextBytes(payloads[i]);
      addresses[i] = appender.appendFrame(payloads[i], PAYLOAD_BYTES, new byte[0]);
    }
    files.writeCommit(appender.sealCommit(1));
    readAhead = new ReadAhead(files, format);
  }

  @Test
  void servesAllButTheFirstReadsOfEachRegion() throws IOException {
    int directReadCount = 0;
    for (int i = 0; i < payloads.length; i++) {
      if (readAhead.tryReadFrame(addresses[i], frame)) {
        assertThat(Arrays.copyOfRange(frame, FrameFormat.FRAME_HEADER_BYTES, frame.length))
            .isEqualTo(payloads[i]);
      } else {
        directReadCount++;
      }
    }
    assertThat(directReadCount).isEqualTo(3 * ReadAhead.DIRECT_READ_COUNT);
  }

  @Test
  void declinesStaleTruncatedAndRemovedFrames() throws IOException {
    for (int i = 0; i < ReadAhead.DIRECT_READ_COUNT; i++) {
      assertThat(readAhead.tryReadFrame(addresses[i], frame)).isFalse();
    }
    assertThat(readAhead.tryReadFrame(addresses[10], frame)).isTrue();
    Path file = files.getPath(SEGMENT_ID);
    Files.write(file, new byte[Addresses.getOffset(addresses[20])]);
    assertThat(readAhead.tryReadFrame(addresses[10], frame)).isFalse();
    assertThat(readAhead.tryReadFrame(addresses[30], frame)).isFalse();
    Files.delete(file);
    assertThat(readAhead.tryReadFrame(addresses[10], frame)).isFalse();
  }
}
