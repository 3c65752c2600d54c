package dev.weir.protocol.credential;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A value that is loaded from files, and follows their changes.
 *
 * <p>Invariant: the value is replaced only by a successful load of files that were unchanged from
 * the previous poll until after that load. Contents are compared, because modification times and
 * inotify miss swapped symbolic links and copies that preserve times.
 *
 * <p>Thread ownership: one thread polls, and any thread reads.
 */
public final class ReloadableValue<T> implements Supplier<T> {
  /** The interval between calls of {@link #pollFiles}. */
  public static final long POLL_INTERVAL_MS = 500;

  /**
   * Refuses a change of one file by throwing. It is skipped if a symbolic link was switched to
   * another file, which is how Kubernetes publishes a complete version.
   */
  @FunctionalInterface
  public interface ChangeCheck {
    void checkChange(Path file, ByteBuffer loadedBytes, ByteBuffer newBytes);
  }

  private record FileContent(Path realPath, ByteBuffer bytes) {}

  private final List<Path> files;
  private final ChangeCheck changeCheck;
  private final Supplier<T> loader;
  private List<Object> loadedContents;
  private List<Object> polledContents;
  private volatile T value;
  private volatile @Nullable String error;

  /** Loads the first value, and passes on an exception of {@code loader}. */
  public ReloadableValue(List<Path> files, Supplier<T> loader) {
    this(files, loader, (file, loadedBytes, newBytes) -> {});
  }

  public ReloadableValue(List<Path> files, Supplier<T> loader, ChangeCheck changeCheck) {
    this.files = files;
    this.changeCheck = changeCheck;
    this.loader = loader;
    loadedContents = readContents();
    polledContents = loadedContents;
    value = loader.get();
  }

  @Override
  public T get() {
    return value;
  }

  /** Returns why the files' present contents are not in use, or null. */
  public @Nullable String getError() {
    return error;
  }

  /** Blocks on file I/O. Logs each reload, and each distinct error once. */
  public void pollFiles(Consumer<String> infoLog, Consumer<String> errorLog) {
    List<Object> contents = readContents();
    boolean isStable = contents.equals(polledContents);
    polledContents = contents;
    // A failed load is repeated, because a certificate can become valid without a change.
    if (!isStable || (error == null && contents.equals(loadedContents))) {
      return;
    }
    try {
      T loaded = loader.get();
      for (int index = 0; index < files.size(); index++) {
        if (loadedContents.get(index) instanceof FileContent previous
            && contents.get(index) instanceof FileContent current
            && previous.realPath.equals(current.realPath)) {
          changeCheck.checkChange(
              files.get(index), previous.bytes.duplicate(), current.bytes.duplicate());
        }
      }
      if (contents.equals(readContents())) {
        value = loaded;
        loadedContents = contents;
        error = null;
        infoLog.accept("reloaded " + files);
      }
    } catch (RuntimeException e) {
      String message = String.valueOf(e.getMessage());
      if (!message.equals(error)) {
        errorLog.accept("reload failed, so the previous credentials stay in use: " + message);
      }
      error = message;
    }
  }

  private List<Object> readContents() {
    return files.stream().map(ReloadableValue::readContent).toList();
  }

  /** Returns a value that is only compared. A pipe is left for the loader, which reads it once. */
  private static Object readContent(Path file) {
    try {
      return Files.isRegularFile(file)
          ? new FileContent(file.toRealPath(), TextFile.readBytes(file))
          : "not a regular file";
    } catch (IOException | IllegalArgumentException e) {
      return e.toString();
    }
  }
}
