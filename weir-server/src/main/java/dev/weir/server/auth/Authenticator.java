package dev.weir.server.auth;

import dev.weir.server.config.Credentials;
import dev.weir.server.config.Secret;
import dev.weir.server.logging.DeduplicatingLog;
import java.net.SocketAddress;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the principal of a user name and a password, and reports rejected ones. It needs no other
 * process. Thread-safe.
 *
 * <p>A shared password is accepted under any name, so adding a user breaks no existing client.
 */
public final class Authenticator {
  /** The protocol in which a password was sent. */
  public enum Protocol {
    RESP,
    HTTP
  }

  private final Supplier<Credentials> credentials;
  private final UserDirectory users = new UserDirectory();
  private final AuditLog auditLog = new AuditLog();
  private final DeduplicatingLog log = new DeduplicatingLog(Authenticator.class);
  private final AtomicLongArray rejectionCounts = new AtomicLongArray(Protocol.values().length);

  public Authenticator(Supplier<Credentials> credentials) {
    this.credentials = credentials;
  }

  public Credentials getCredentials() {
    return credentials.get();
  }

  public UserDirectory getUsers() {
    return users;
  }

  public AuditLog getAuditLog() {
    return auditLog;
  }

  public Caller createCaller(Principal principal, @Nullable SocketAddress remoteAddress) {
    return Caller.of(principal, remoteAddress, auditLog);
  }

  /** Returns the principal of a request for data, or null if {@code password} is wrong. */
  public @Nullable Principal findClient(@Nullable String userName, byte[] password) {
    Credentials current = credentials.get();
    Principal principal =
        findPrincipal(userName, password, current.clientPassword(), Principal.CLIENT);
    return principal == null && current.readOnlyPassword().matches(password)
        ? Principal.READ_ONLY
        : principal;
  }

  /** Returns the principal of an operator's request, or null if {@code password} is wrong. */
  public @Nullable Principal findOperator(@Nullable String userName, byte[] password) {
    return findPrincipal(
        userName, password, credentials.get().operatorPassword(), Principal.OPERATOR);
  }

  private @Nullable Principal findPrincipal(
      @Nullable String userName,
      byte[] password,
      Secret sharedPassword,
      Principal sharedPrincipal) {
    Principal user = users.findUser(userName);
    if (user != null && user.acceptsPassword(password)) {
      return user;
    }
    boolean isShared = sharedPassword.isSet() ? sharedPassword.matches(password) : user == null;
    return isShared ? sharedPrincipal : null;
  }

  /** Records {@code userName} only if a user has it, because it may be a misplaced password. */
  public void recordFailedLogin(
      Protocol protocol,
      @Nullable SocketAddress remoteAddress,
      @Nullable String userName,
      String sharedPasswordName) {
    Principal user = users.findUser(userName);
    recordRejection(
        AuditEvent.Type.LOGIN_FAILED,
        protocol,
        createCaller(user == null ? Principal.ANONYMOUS : user, remoteAddress),
        user == null ? "wrong " + sharedPasswordName : "wrong password of user " + userName);
  }

  /** Logs each combination of host and {@code reason} once a minute. */
  public synchronized void recordRejection(
      AuditEvent.Type type, Protocol protocol, Caller caller, String reason) {
    rejectionCounts.incrementAndGet(protocol.ordinal());
    auditLog.recordFrequentEvent(caller.createEvent(type, protocol.name(), reason));
    log.warn("rejected a password from " + caller.host() + " over " + protocol + ": " + reason);
  }

  public long getRejectionCount(Protocol protocol) {
    return rejectionCounts.get(protocol.ordinal());
  }
}
