package dev.weir.storage.maintenance;

import dev.weir.storage.io.ChecksummedFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * How far the scrub's pass has come. A pass has a fixed end, because a busy store creates segments
 * faster than the scrub reads them.
 *
 * @param finishedId the last segment that the pass has read
 * @param endId the highest segment id when the pass began
 */
record ScrubPosition(int finishedId, int endId) {
  private static final String FILE_NAME = "scrub-position";

  /** Without a valid file, a new pass begins. */
  static ScrubPosition readFile(Path directory) {
    try {
      ByteBuffer content =
          ByteBuffer.wrap(ChecksummedFile.readContent(directory.resolve(FILE_NAME)));
      return new ScrubPosition(content.getInt(), content.getInt());
    } catch (IOException e) {
      return new ScrubPosition(0, 0);
    }
  }

  void writeFile(Path directory) throws IOException {
    ChecksummedFile.replaceContent(
        directory.resolve(FILE_NAME),
        ByteBuffer.allocate(2 * Integer.BYTES).putInt(finishedId).putInt(endId).array());
  }
}
