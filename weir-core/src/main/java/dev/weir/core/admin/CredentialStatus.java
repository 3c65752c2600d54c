package dev.weir.core.admin;

import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The state of one node's secrets and TLS files.
 *
 * @param certificate the first of the node's chain to expire, or null without TLS
 * @param reloadErrors why changed files are not in use
 */
public record CredentialStatus(@Nullable Certificate certificate, List<String> reloadErrors) {
  static final CredentialStatus NONE = new CredentialStatus(null, List.of());

  /** {@code remainingMs} is by the wall clock of the node's host. */
  public record Certificate(long expiryMs, long lifetimeMs, long remainingMs) {
    private static final long MAX_WARNING_MS = TimeUnit.DAYS.toMillis(14);

    /** Automatic renewal usually leaves a third of the lifetime, which must not be reported. */
    boolean needsRenewal() {
      return remainingMs < Math.min(MAX_WARNING_MS, lifetimeMs / 4);
    }
  }
}
