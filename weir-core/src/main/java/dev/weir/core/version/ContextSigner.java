package dev.weir.core.version;

import java.util.List;

/** Holds a secret that all nodes share and no client knows. */
public interface ContextSigner {
  /** Returns a MAC of at least 8 bytes under each accepted value of the secret; never empty. */
  List<byte[]> computeMacs(byte[] message);
}
