package dev.weir.storage;

import dev.weir.storage.io.FileIdentity;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects that a running node's data directory is gone, also if the node writes nothing. */
public final class DirectoryMonitor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DirectoryMonitor.class);

  /** A running node never replaces these. */
  private static final List<String> PERMANENT_ENTRIES =
      List.of("identity", "blobs", "store/identity", "store/segments");

  /** Their owners keep these open. Closing another descriptor would release the POSIX lock. */
  private static final List<String> LOCK_FILES = List.of("lock", "store/index/LOCK");

  /** They keep a replacement from getting the inode number of the entry that it replaces. */
  private final List<FileChannel> openEntries = new ArrayList<>();

  private final List<FileIdentity> entries = new ArrayList<>();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("weir-directory", true));

  /** The stores in {@code directory} must be open. {@code failureHandler} runs on a new thread. */
  public DirectoryMonitor(Path directory, Consumer<Throwable> failureHandler) throws IOException {
    try {
      for (String name : PERMANENT_ENTRIES) {
        openEntries.add(FileChannel.open(directory.resolve(name)));
        entries.add(FileIdentity.of(directory.resolve(name)));
      }
      for (String name : LOCK_FILES) {
        entries.add(FileIdentity.of(directory.resolve(name)));
      }
    } catch (IOException e) {
      close();
      throw e;
    }
    thread.scheduleWithFixedDelay(() -> verifyEntries(failureHandler), 1, 1, TimeUnit.SECONDS);
  }

  private void verifyEntries(Consumer<Throwable> failureHandler) {
    for (FileIdentity entry : entries) {
      try {
        entry.verifyPath();
      } catch (IOException e) {
        LOG.debug("cannot verify {}", entry.path(), e); // The store reports a failing device.
      } catch (IllegalStateException e) {
        failureHandler.accept(e);
      }
    }
  }

  @Override
  public void close() throws IOException {
    thread.shutdown();
    for (FileChannel channel : openEntries) {
      channel.close();
    }
  }
}
