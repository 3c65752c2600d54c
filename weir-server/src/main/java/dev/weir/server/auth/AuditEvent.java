package dev.weir.server.auth;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * What a line of the audit log says.
 *
 * @param user null if the client is not known
 * @param host the client's address without its port
 * @param action a command or a route
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record AuditEvent(
    Type event,
    @Nullable String user,
    @Nullable String host,
    @Nullable String action,
    @Nullable String detail) {

  public enum Type {
    LOGIN_FAILED,
    /** An open connection's user or password was removed. */
    REVOKED,
    DENIED,
    /** A scan or a read of the change feed. */
    EXPORT,
    /** A request of a backup, a restore or a standby's replication. */
    BACKUP,
    OPERATION,
    OPERATION_RESULT,
    /** Events that did not fit in the queue. */
    DROPPED;

    @JsonValue
    String getLowerCaseName() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  AuditEvent withoutDetail() {
    return new AuditEvent(event, user, host, action, null);
  }
}
