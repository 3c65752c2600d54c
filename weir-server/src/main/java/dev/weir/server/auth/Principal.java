package dev.weir.server.auth;

import dev.weir.core.store.KeyPatterns;
import dev.weir.core.user.Role;
import dev.weir.core.user.User;
import dev.weir.server.data.ReadScope;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** A user or the holder of a shared password, with its permissions at one time. Thread-safe. */
public final class Principal {
  /** The client password, or any client of a process that has none. */
  public static final Principal CLIENT =
      new Principal(User.RESERVED_PREFIX, ReadScope.ALL, KeyPatterns.ALL, Role.NONE, null);

  public static final Principal READ_ONLY =
      new Principal(
          User.RESERVED_PREFIX + "-read-only", ReadScope.ALL, KeyPatterns.NONE, Role.NONE, null);

  /** The operator password, or any operator of a node that has none. */
  public static final Principal OPERATOR =
      createWithoutKeys(User.RESERVED_PREFIX + "-operator", Role.OPERATOR);

  /** A client that has not authenticated. */
  public static final Principal ANONYMOUS = createWithoutKeys("", Role.NONE);

  private final String name;
  private final ReadScope readScope;
  private final KeyPatterns writableKeys;
  private final Role role;
  private final @Nullable User user;
  private volatile boolean isCurrent = true;

  private Principal(
      String name, ReadScope readScope, KeyPatterns writableKeys, Role role, @Nullable User user) {
    this.name = name;
    this.readScope = readScope;
    this.writableKeys = writableKeys;
    this.role = role;
    this.user = user;
  }

  private static Principal createWithoutKeys(String name, Role role) {
    var scope = new ReadScope(KeyPatterns.NONE, new byte[ReadScope.CURSOR_KEY_BYTES]);
    return new Principal(name, scope, KeyPatterns.NONE, role, null);
  }

  static Principal ofUser(User user) {
    return new Principal(
        user.name(),
        new ReadScope(
            KeyPatterns.compilePatterns(user.grants().read()),
            HexFormat.of().parseHex(user.cursorKey())),
        KeyPatterns.compilePatterns(user.grants().write()),
        user.grants().role(),
        user);
  }

  public String getName() {
    return name;
  }

  /** Returns false for a shared password. */
  public boolean isUser() {
    return user != null;
  }

  public boolean isAuthenticated() {
    return this != ANONYMOUS;
  }

  /** Returns whether it may read the user table, and run a query as another user. */
  public boolean canActAsProxy() {
    return this == CLIENT;
  }

  public ReadScope getReadScope() {
    return readScope;
  }

  public boolean canRead(byte[] key) {
    return readScope.getKeys().matches(key);
  }

  public boolean canWrite(byte[] key) {
    return writableKeys.matches(key);
  }

  /** Returns whether it has a read pattern. */
  public boolean canReadAnyKey() {
    return !readScope.getKeys().isEmpty();
  }

  /** Returns whether it has a write pattern. */
  public boolean canWriteAnyKey() {
    return !writableKeys.isEmpty();
  }

  public boolean hasRole(Role required) {
    return role.compareTo(required) >= 0;
  }

  /** Returns false once the user has been changed or removed. */
  public boolean isCurrent() {
    return isCurrent;
  }

  public boolean acceptsPassword(byte[] password) {
    return user != null && user.acceptsPassword(password);
  }

  boolean represents(User other) {
    return other.equals(user);
  }

  void markOutdated() {
    isCurrent = false;
  }
}
