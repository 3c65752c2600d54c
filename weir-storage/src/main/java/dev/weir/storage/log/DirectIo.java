package dev.weir.storage.log;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.sun.nio.file.ExtendedOpenOption;
import dev.weir.storage.log.SegmentFiles.ChannelOpener;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses O_DIRECT where the file system has it, which saves a copy and the page cache's upkeep.
 */
public final class DirectIo {
  private static final Logger LOG = LoggerFactory.getLogger(DirectIo.class);

  private DirectIo() {}

  public static ChannelOpener createOpener(Path directory) throws IOException {
    if (!isSupported(directory)) {
      LOG.info("{} has no direct I/O with 4096-byte blocks; using buffered I/O", directory);
      return new ChannelOpener() {
        @Override
        public FileChannel open(Path file, Set<OpenOption> options) throws IOException {
          return FileChannel.open(file, options);
        }

        @Override
        public boolean isBuffered() {
          return true;
        }
      };
    }
    return (file, options) -> {
      var directOptions = new HashSet<OpenOption>(options);
      directOptions.add(ExtendedOpenOption.DIRECT);
      return FileChannel.open(file, directOptions);
    };
  }

  private static boolean isSupported(Path directory) throws IOException {
    Path probe = directory.resolve("direct-io-probe");
    try {
      FileChannel.open(probe, CREATE, WRITE, ExtendedOpenOption.DIRECT).close();
      return Addresses.BLOCK_BYTES % Files.getFileStore(directory).getBlockSize() == 0;
    } catch (IOException | UnsupportedOperationException e) {
      return false;
    } finally {
      Files.deleteIfExists(probe);
    }
  }
}
