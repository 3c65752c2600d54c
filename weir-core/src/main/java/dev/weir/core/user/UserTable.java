package dev.weir.core.user;

import dev.weir.core.codec.Codec;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * All users of a cluster, by name.
 *
 * @param version rises with each change, and is 0 only before the first
 */
public record UserTable(long version, List<User> users) {
  public static final UserTable EMPTY = new UserTable(0, List.of());
  public static final Codec<UserTable> CODEC = Codec.json(UserTable.class);

  /** Each change sends the whole table to every node. */
  public static final int MAX_USER_COUNT = 256;

  public UserTable {
    users = users.stream().sorted(Comparator.comparing(User::name)).toList();
  }

  public @Nullable User findUser(String name) {
    return users.stream().filter(user -> user.name().equals(name)).findAny().orElse(null);
  }

  /** Adds {@code user}, or replaces the one with its name. */
  public UserTable withUser(User user) {
    return new UserTable(
        version + 1, Stream.concat(streamOthers(user.name()), Stream.of(user)).toList());
  }

  public UserTable withoutUser(String name) {
    return new UserTable(version + 1, streamOthers(name).toList());
  }

  private Stream<User> streamOthers(String name) {
    return users.stream().filter(user -> !user.name().equals(name));
  }
}
