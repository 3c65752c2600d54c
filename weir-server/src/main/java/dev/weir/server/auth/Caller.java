package dev.weir.server.auth;

import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.version.Key;
import dev.weir.protocol.ErrorCode;
import dev.weir.server.data.Arguments;
import dev.weir.server.data.RequestException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import org.jspecify.annotations.Nullable;

/** The sender of a request. Each denial passes through it, and so reaches the audit log. */
public record Caller(Principal principal, String host, AuditLog auditLog) {
  public static Caller of(Principal principal, @Nullable SocketAddress address, AuditLog auditLog) {
    String host = address instanceof InetSocketAddress socket ? socket.getHostString() : "unknown";
    return new Caller(principal, host, auditLog);
  }

  public Caller withPrincipal(Principal other) {
    return new Caller(other, host, auditLog);
  }

  /** Throws {@link RequestException} unless the principal may read {@code key}. */
  public void checkRead(byte[] key) {
    if (!principal.canRead(key)) {
      throw denyRead(key);
    }
  }

  /** Throws {@link RequestException} unless the principal may write {@code key}. */
  public void checkWrite(byte[] key) {
    if (!principal.canWrite(key)) {
      throw denyWrite(key);
    }
  }

  /** As {@link #checkWrite(byte[])}, for each key of {@code request}. */
  public void checkWrite(WriteRequest request) {
    checkWrite(request.key().getBytes());
    Key latestKey = request.latestKey();
    if (latestKey != null) {
      checkWrite(latestKey.getBytes());
    }
  }

  public RequestException denyRead(byte[] key) {
    return denyRequest("read", "read the key " + Arguments.quoteArgument(key));
  }

  public RequestException denyWrite(byte[] key) {
    return denyRequest("write", "write the key " + Arguments.quoteArgument(key));
  }

  /** Records a denial of a command or route, and returns its error. */
  public RequestException denyAction(String action) {
    return denyRequest(action, "use " + action);
  }

  /** Clients of the read-only password expect {@code NOAUTH}, which it got before users existed. */
  private RequestException denyRequest(String action, String description) {
    String message =
        principal.isUser()
            ? "user " + principal.getName() + " may not " + description
            : (principal.canWriteAnyKey() ? "the client" : "the read-only")
                + " password may not "
                + description;
    auditLog.recordFrequentEvent(createEvent(AuditEvent.Type.DENIED, action, message));
    return new RequestException(principal.isUser() ? ErrorCode.NOPERM : ErrorCode.NOAUTH, message);
  }

  public AuditEvent createEvent(
      AuditEvent.Type type, @Nullable String action, @Nullable String detail) {
    return new AuditEvent(
        type, principal.isAuthenticated() ? principal.getName() : null, host, action, detail);
  }

  /** Records a request that a client repeats for each page of many keys. */
  public void recordBulkAccess(AuditEvent.Type type, String action) {
    auditLog.recordFrequentEvent(createEvent(type, action, null));
  }

  /** Records an operator's request, or its result. */
  public void recordOperation(AuditEvent.Type type, String action, @Nullable String detail) {
    auditLog.recordEvent(createEvent(type, action, detail));
  }
}
