package dev.weir.cli.export;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Commits standard output: it syncs a file, and counts what the reader of a pipe has not taken. */
public final class StandardOutput {
  private static final Path PATH = Path.of("/dev/stdout");

  // The file types of st_mode.
  private static final int TYPE_MASK = 0xF000;
  private static final int PIPE_TYPE = 0x1000;
  private static final int REGULAR_FILE_TYPE = 0x8000;

  private StandardOutput() {}

  public static CursorFile.Output detectOutput() throws IOException {
    int mode = Files.exists(PATH) ? (Integer) Files.getAttribute(PATH, "unix:mode") : 0;
    return switch (mode & TYPE_MASK) {
      case REGULAR_FILE_TYPE ->
          () -> {
            FileDescriptor.out.sync();
            return 0;
          };
      // FIONREAD works on either end of a pipe.
      case PIPE_TYPE -> new FileInputStream(FileDescriptor.out)::available;
      default -> () -> 0;
    };
  }
}
