package dev.weir.core.admin;

import dev.weir.core.admin.ClusterStatus.HealthCheck;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** The health checks on one node's secrets and TLS files. */
final class CredentialChecks {
  private CredentialChecks() {}

  static List<HealthCheck> listFailedChecks(NodeReport report) {
    List<HealthCheck> checks = new ArrayList<>();
    CredentialStatus.Certificate certificate = report.credentials().certificate();
    if (certificate != null && certificate.needsRenewal()) {
      boolean hasExpired = certificate.remainingMs() < 0;
      checks.add(
          new HealthCheck(
              hasExpired ? HealthCode.CERTIFICATE_EXPIRED : HealthCode.CERTIFICATE_EXPIRING,
              ("the certificate of %s, or its CA's, %s at %s; after that, new connections and a"
                      + " restart fail. Next: replace the node's TLS files, which it reloads")
                  .formatted(
                      report.name(),
                      hasExpired ? "expired" : "expires",
                      Instant.ofEpochMilli(certificate.expiryMs()))));
    }
    for (String error : report.credentials().reloadErrors()) {
      checks.add(
          new HealthCheck(
              HealthCode.RELOAD_FAILED,
              "%s keeps its previous credentials, and could not restart: %s. Next: correct the file"
                  .formatted(report.name(), error)));
    }
    return checks;
  }
}
