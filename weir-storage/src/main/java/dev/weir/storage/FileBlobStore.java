package dev.weir.storage;

import dev.weir.core.runtime.EventLoop;
import dev.weir.core.runtime.OperationException;
import dev.weir.core.store.BlobStore;
import dev.weir.core.store.StoreException;
import dev.weir.storage.io.ChecksummedFile;
import dev.weir.storage.io.CompletionQueue;
import dev.weir.storage.io.DiskFaults;
import dev.weir.storage.io.DurableFiles;
import dev.weir.storage.io.IoExecutor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each blob in a checksummed file. A blob has at most one write in flight; the puts that
 * arrive meanwhile share the next one.
 */
public final class FileBlobStore implements BlobStore, AutoCloseable {
  private static final Pattern NAME = Pattern.compile("[a-z0-9-]+");

  /** Called on the writing thread. Between the two calls, the file has the old or new content. */
  interface WriteListener {
    void beforeWrite(String name, byte[] content);

    void afterWrite(String name);
  }

  private final Path directory;
  private final DiskFaults faults;
  private final Map<String, byte[]> contents;
  private final CompletionQueue mailbox = new CompletionQueue();
  private final IoExecutor writers;
  private volatile @Nullable WriteListener writeListener;
  private @Nullable String error;

  /** Has an entry for each blob that is being written: the puts that wait for the next write. */
  private final Map<String, List<CompletableFuture<Void>>> queuedPuts = new HashMap<>();

  private FileBlobStore(
      Path directory, EventLoop loop, DiskFaults faults, Map<String, byte[]> contents) {
    this.directory = directory;
    this.faults = faults;
    this.contents = contents;
    this.writers = new IoExecutor("weir-blob-writer", 2, mailbox, loop::fail);
    mailbox.attach(loop);
  }

  /** Reads all blobs. Blocks, so it must not run on {@code loop}. */
  public static FileBlobStore open(Path directory, EventLoop loop, DiskFaults faults)
      throws IOException {
    DurableFiles.createPrivateDirectory(directory);
    // The previous process may have renamed a file without syncing the directory.
    DurableFiles.syncDirectory(directory);
    var contents = new HashMap<String, byte[]>();
    for (Path file : DurableFiles.listFiles(directory)) {
      String name = file.getFileName().toString();
      if (NAME.matcher(name).matches()) {
        contents.put(name, ChecksummedFile.readContent(file));
      }
    }
    return new FileBlobStore(directory, loop, faults, contents);
  }

  void setWriteListener(WriteListener listener) {
    writeListener = listener;
  }

  Map<String, byte[]> getContents() {
    return Map.copyOf(contents);
  }

  @Override
  public byte @Nullable [] get(String name) {
    return contents.get(name);
  }

  @Override
  public CompletableFuture<Void> put(String name, byte[] content) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("blob name must match " + NAME + ": name=" + name);
    }
    contents.put(name, content);
    var future = new CompletableFuture<Void>();
    List<CompletableFuture<Void>> queued = queuedPuts.get(name);
    if (queued == null) {
      writeBlob(name, content, List.of(future));
    } else {
      queued.add(future);
    }
    return future;
  }

  private void writeBlob(String name, byte[] content, List<CompletableFuture<Void>> puts) {
    var queued = new ArrayList<CompletableFuture<Void>>();
    queuedPuts.put(name, queued);
    writers
        .run(
            () -> {
              faults.awaitSyncDelay();
              WriteListener listener = writeListener;
              if (listener != null) {
                listener.beforeWrite(name, content);
              }
              ChecksummedFile.replaceContent(directory.resolve(name), content);
              if (listener != null) {
                listener.afterWrite(name);
              }
            })
        .whenComplete(
            (unused, failure) -> {
              queuedPuts.remove(name);
              if (!queued.isEmpty()) {
                writeBlob(name, contents.getOrDefault(name, content), queued);
              }
              error =
                  failure == null
                      ? null
                      : "cannot write blob " + name + ": " + OperationException.unwrap(failure);
              for (CompletableFuture<Void> put : puts) {
                if (error == null) {
                  put.complete(null);
                } else {
                  put.completeExceptionally(new StoreException(error));
                }
              }
            });
  }

  @Override
  public @Nullable String getError() {
    return error;
  }

  /** Stops writing. Puts that have not completed may or may not be durable. */
  @Override
  public void close() throws IOException {
    mailbox.detach();
    writers.close();
  }
}
