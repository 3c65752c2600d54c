package dev.weir.server.auth;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import dev.weir.server.logging.DeduplicatingLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.function.Consumer;

/**
 * Appends lines to a file, which it renames at a size limit. It opens the file for each line, so
 * other tools may move it. A line that the disk refuses goes to the process's log. Not thread-safe.
 */
public final class AuditFile implements Consumer<String> {
  public static final String NAME = "audit.jsonl";

  private static final long MAX_FILE_BYTES = 16 << 20;
  private static final int OLD_FILE_COUNT = 3;

  private final DeduplicatingLog log = new DeduplicatingLog(AuditFile.class);
  private final Path file;
  private final long maxFileBytes;

  public AuditFile(Path directory) {
    this(directory, MAX_FILE_BYTES);
  }

  AuditFile(Path directory, long maxFileBytes) {
    file = directory.resolve(NAME);
    this.maxFileBytes = maxFileBytes;
  }

  @Override
  public void accept(String line) {
    try {
      if (file.toFile().length() >= maxFileBytes) {
        rotateFiles();
      }
      Files.write(file, (line + "\n").getBytes(UTF_8), CREATE, APPEND);
    } catch (IOException e) {
      log.warn("cannot write " + file + ", so audit events go to this log: " + e);
      AuditLog.PROCESS_LOG.accept(line);
    }
  }

  private void rotateFiles() throws IOException {
    for (int age = OLD_FILE_COUNT - 1; age >= 0; age--) {
      if (Files.exists(getFile(age))) {
        Files.move(getFile(age), getFile(age + 1), StandardCopyOption.REPLACE_EXISTING);
      }
    }
  }

  private Path getFile(int age) {
    return age == 0 ? file : file.resolveSibling(NAME + "." + age);
  }
}
