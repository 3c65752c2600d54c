package dev.weir.server.auth;

import dev.weir.core.user.Role;
import dev.weir.core.user.User;
import dev.weir.core.user.UserTable;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A process's copy of the cluster's users. Thread-safe; a lookup takes no lock. */
public final class UserDirectory {
  private volatile UserTable table = UserTable.EMPTY;
  private volatile Map<String, Principal> principals = Map.of();

  /** Ignores a table that is no newer, so that a lagging node cannot restore a removed user. */
  public synchronized void applyTable(UserTable next) {
    if (next.version() <= table.version()) {
      return;
    }
    Map<String, Principal> outdated = new HashMap<>(principals);
    Map<String, Principal> current = new HashMap<>();
    for (User user : next.users()) {
      Principal known = outdated.get(user.name());
      if (known != null && known.represents(user)) {
        outdated.remove(user.name());
        current.put(user.name(), known);
      } else {
        current.put(user.name(), Principal.ofUser(user));
      }
    }
    principals = current;
    table = next;
    outdated.values().forEach(Principal::markOutdated);
  }

  public @Nullable Principal findUser(@Nullable String name) {
    return name == null ? null : principals.get(name);
  }

  public UserTable getTable() {
    return table;
  }

  /** Omits the operators, whose passwords grant more than the one with which a proxy asks. */
  public UserTable getProxyTable() {
    UserTable current = table;
    return new UserTable(
        current.version(),
        current.users().stream().filter(user -> user.grants().role() != Role.OPERATOR).toList());
  }
}
