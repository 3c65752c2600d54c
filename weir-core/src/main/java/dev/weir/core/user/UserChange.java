package dev.weir.core.user;

import static java.util.Objects.requireNonNullElse;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The attributes of a user that an update replaces. Null leaves one unchanged. */
public record UserChange(
    @Nullable List<PasswordHash> passwords,
    @Nullable List<String> read,
    @Nullable List<String> write,
    @Nullable Role role) {

  public User applyTo(User user) {
    Grants grants = user.grants();
    return new User(
        user.name(),
        requireNonNullElse(passwords, user.passwords()),
        new Grants(
            requireNonNullElse(read, grants.read()),
            requireNonNullElse(write, grants.write()),
            requireNonNullElse(role, grants.role())),
        user.cursorKey());
  }
}
