package dev.weir.core.store;

import dev.weir.core.version.KeyState;
import dev.weir.core.version.PartRequest;
import java.util.concurrent.CompletableFuture;

/** Gives a store the values of a key from the key's replicas. */
public interface ValueSource {
  CompletableFuture<KeyState> readPart(PartRequest request);
}
