package dev.weir.storage;

import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.storage.io.IoExecutor;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test an open, empty store. */
public abstract class StoreTestBase {
  public static final Key KEY = StoreFixture.getKey(0);

  public StoreFixture fixture;

  @BeforeEach
  void openStore(@TempDir Path directory) throws IOException {
    fixture = new StoreFixture(directory, 1);
    fixture.restart();
  }

  @AfterEach
  void closeStore() throws IOException {
    fixture.close();
  }

  /** Returns a write whose value is unique to the key's number. */
  public static KeyState createFirstPut(int keyNumber) {
    return Writes.createPut("writer-" + keyNumber, 1);
  }

  /** Occupies every thread of {@code executor} until the result is completed. */
  public static CompletableFuture<Void> blockThreads(IoExecutor executor) {
    return blockThreads(executor, 8);
  }

  public static CompletableFuture<Void> blockThreads(IoExecutor executor, int threadCount) {
    var release = new CompletableFuture<Void>();
    for (int i = 0; i < threadCount; i++) {
      executor.execute(release::join);
    }
    return release;
  }

  /** Leaves every key in the database alone. */
  public void emptyCaches() throws IOException {
    fixture.writeCheckpoint();
    fixture.restart();
  }

  /** Waits until the log durably holds {@code writeCount} writes that await their lookups. */
  public void waitUntilUnmergedWritesAreDurable(int writeCount) {
    StoreFixture.waitUntil(
        () ->
            fixture.loop.get(
                () ->
                    fixture.store.clientWrites.listUnmergedAddresses().size() == writeCount
                        && fixture.store.log.getUnsyncedBytes() == 0));
  }
}
