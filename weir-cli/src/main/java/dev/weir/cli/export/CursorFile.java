package dev.weir.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The saved position of {@code weir changes}. Thread-safe.
 *
 * <p>Invariant: the file has a cursor only after the {@link Output} has committed the lines before
 * it.
 */
public final class CursorFile {
  /** Where the lines go. */
  public interface Output {
    /**
     * Makes the written bytes durable, and returns at least how many of the last ones can still be
     * lost.
     */
    long commitBytes() throws IOException;
  }

  private record Page(long endOffset, String cursor) {}

  private final Path file;
  private final Output output;
  private final Deque<Page> unsavedPages = new ArrayDeque<>();
  private long writtenBytes;

  public CursorFile(Path file, Output output) {
    this.file = file;
    this.output = output;
  }

  /** Records a page whose {@code byteCount} bytes have been written whole. */
  public synchronized void addPage(int byteCount, String cursor) {
    if (byteCount == 0) {
      unsavedPages.pollLast();
    }
    writtenBytes += byteCount;
    unsavedPages.add(new Page(writtenBytes, cursor));
  }

  /**
   * Saves the latest cursor that it may, and returns the number of bytes that can still be lost.
   */
  public synchronized long saveCursor() throws IOException {
    long pendingBytes = Math.min(writtenBytes, output.commitBytes());
    Page committed = null;
    for (Page page : unsavedPages) {
      committed = page.endOffset <= writtenBytes - pendingBytes ? page : committed;
    }
    if (committed != null) {
      DurableFiles.replaceFile(file, (committed.cursor + "\n").getBytes(UTF_8));
      unsavedPages.removeIf(page -> page.endOffset <= writtenBytes - pendingBytes);
    }
    return unsavedPages.isEmpty() ? 0 : pendingBytes;
  }
}
