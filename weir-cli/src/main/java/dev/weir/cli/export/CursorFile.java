package dev.weir.cli.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.storage.io.DurableFiles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The saved position of {@code weir changes}. Thread-safe.
 *
 * <p>Invariant: the file has a cursor only after the {@link Output} has committed the lines before
 * it. A marker file exists whenever the output may end with a partial line.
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
  private final Path markerFile;
  private final Output output;
  private final Deque<Page> unsavedPages = new ArrayDeque<>();
  private long writtenBytes;

  public CursorFile(Path file, Output output) {
    this.file = file;
    this.markerFile = Path.of(file + ".writing");
    this.output = output;
  }

  /**
   * Returns the bytes to write for {@code lines}. After an interrupted write they have the first
   * line twice, since a pipe that outlives the process joins the first copy to its partial line. A
   * line feed instead would give the reader of a new pipe an empty line, which is not JSON.
   */
  public byte[] startPage(byte[] lines) throws IOException {
    if (lines.length == 0) {
      return lines;
    }
    try {
      Files.createFile(markerFile); // It needs no sync, since no pipe survives a power loss.
      return lines;
    } catch (FileAlreadyExistsException e) {
      int firstLineBytes = 1;
      while (lines[firstLineBytes - 1] != '\n') {
        firstLineBytes++;
      }
      return ByteBuffer.allocate(firstLineBytes + lines.length)
          .put(lines, 0, firstLineBytes)
          .put(lines)
          .array();
    }
  }

  /** Records a page whose {@code byteCount} bytes have been written whole. */
  public synchronized void addPage(int byteCount, String cursor) throws IOException {
    if (byteCount == 0) {
      unsavedPages.pollLast();
    } else {
      Files.deleteIfExists(markerFile);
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
