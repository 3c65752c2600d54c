package dev.weir.cli.export;

import dev.weir.cli.api.CommandException;
import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Commits standard output: it syncs a file, and counts what the reader of a pipe or socket has not
 * taken.
 */
public final class StandardOutput {
  private static final Path PATH = Path.of("/dev/stdout");
  private static final Path NULL_DEVICE_PATH = Path.of("/dev/null");

  // The file types of st_mode.
  private static final int TYPE_MASK = 0xF000;
  private static final int PIPE_TYPE = 0x1000;
  private static final int CHARACTER_DEVICE_TYPE = 0x2000;
  private static final int REGULAR_FILE_TYPE = 0x8000;
  private static final int SOCKET_TYPE = 0xC000;
  private static final int DESCRIPTOR = 1;

  private StandardOutput() {}

  private static int readFileType() throws IOException {
    return Files.exists(PATH) ? (Integer) Files.getAttribute(PATH, "unix:mode") & TYPE_MASK : 0;
  }

  /**
   * Returns true for any character device except the null device. {@link System#console} also needs
   * standard input.
   */
  public static boolean isTerminal() throws IOException {
    // A container can inherit another inode of the same device.
    return readFileType() == CHARACTER_DEVICE_TYPE
        && !Files.getAttribute(PATH, "unix:rdev")
            .equals(Files.getAttribute(NULL_DEVICE_PATH, "unix:rdev"));
  }

  /**
   * Returns whether a write has failed because the reader of a pipe has left, as {@code head} does.
   */
  public static boolean isBrokenPipe() {
    try {
      return System.out.checkError() && readFileType() == PIPE_TYPE;
    } catch (IOException e) {
      return false;
    }
  }

  /** Refuses a terminal, whose writer cannot measure the bytes that its reader has not taken. */
  public static CursorFile.Output detectOutput() throws IOException {
    if (isTerminal()) {
      throw new CommandException(
          "standard output is a terminal, so --cursor-file could skip lines that it has not shown;"
              + " append `>> FILE` or `| cat`, or omit --cursor-file");
    }
    return switch (readFileType()) {
      case REGULAR_FILE_TYPE ->
          () -> {
            FileDescriptor.out.sync();
            return 0;
          };
      // FIONREAD works on either end of a pipe.
      case PIPE_TYPE -> new FileInputStream(FileDescriptor.out)::available;
      case SOCKET_TYPE -> SocketSendQueue.open(DESCRIPTOR);
      default -> () -> 0;
    };
  }

  /** A full disk or a kill may have cut the last line of a previous run. */
  public static void endPartialLine() throws IOException {
    if (endsWithPartialLine()) {
      System.out.write('\n');
    }
  }

  /** Returns whether it is a readable file whose last line has no line feed. */
  private static boolean endsWithPartialLine() throws IOException {
    if (readFileType() != REGULAR_FILE_TYPE || !Files.isReadable(PATH) || Files.size(PATH) == 0) {
      return false;
    }
    try (var file = new RandomAccessFile(PATH.toFile(), "r")) {
      file.seek(file.length() - 1);
      return file.read() != '\n';
    }
  }
}
