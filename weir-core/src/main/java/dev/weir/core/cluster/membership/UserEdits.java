package dev.weir.core.cluster.membership;

import static dev.weir.core.cluster.membership.ClusterOperationException.Code.INVALID;
import static dev.weir.core.cluster.membership.ClusterOperationException.Code.REFUSED;

import dev.weir.core.ring.ViewEditor;
import dev.weir.core.user.User;
import dev.weir.core.user.UserChange;
import dev.weir.core.user.UserTable;

/** The metadata leader's changes of the {@link UserTable}. */
final class UserEdits {
  private UserEdits() {}

  static OperationResult addUser(ViewEditor editor, User user) {
    UserTable table = editor.getUsers();
    User existing = table.findUser(user.name());
    if (existing != null) {
      if (existing.passwords().equals(user.passwords())
          && existing.grants().equals(user.grants())) {
        return OperationResult.of(false, "user " + user + " exists already");
      }
      throw new ClusterOperationException(
          REFUSED, "user " + existing + " exists already; change it with `weir user update`");
    }
    if (table.users().size() >= UserTable.MAX_USER_COUNT) {
      throw new ClusterOperationException(
          REFUSED, "the cluster has reached its limit of " + UserTable.MAX_USER_COUNT + " users");
    }
    editor.setUsers(table.withUser(user));
    return OperationResult.of(true, "added user " + user);
  }

  static OperationResult updateUser(ViewEditor editor, String name, UserChange change) {
    User existing = editor.getUsers().findUser(name);
    if (existing == null) {
      throw new ClusterOperationException(
          INVALID, "no user is named " + name + "; see `weir user list`");
    }
    User updated = change.applyTo(existing);
    if (updated.equals(existing)) {
      return OperationResult.of(false, "user " + updated + " is unchanged");
    }
    editor.setUsers(editor.getUsers().withUser(updated));
    boolean hasNewPasswords = !updated.passwords().equals(existing.passwords());
    return OperationResult.of(
        true, "updated user " + updated + (hasNewPasswords ? " and its passwords" : ""));
  }

  static OperationResult removeUser(ViewEditor editor, String name) {
    if (editor.getUsers().findUser(name) == null) {
      return OperationResult.of(false, "no user is named " + name);
    }
    editor.setUsers(editor.getUsers().withoutUser(name));
    return OperationResult.of(true, "removed user " + name);
  }
}
