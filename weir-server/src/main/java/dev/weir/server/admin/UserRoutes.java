package dev.weir.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.weir.core.cluster.membership.ClusterOperations;
import dev.weir.core.cluster.membership.OperationResult;
import dev.weir.core.user.Grants;
import dev.weir.core.user.PasswordHash;
import dev.weir.core.user.Role;
import dev.weir.core.user.User;
import dev.weir.core.user.UserChange;
import dev.weir.server.auth.Authenticator;
import dev.weir.server.config.Secret;
import dev.weir.server.data.ReadScope;
import dev.weir.server.http.HttpCall;
import dev.weir.server.http.HttpError;
import dev.weir.server.http.Router;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** {@code /v1/users}. No reply, error or log line has a password or its hash. */
public final class UserRoutes {
  private static final String PATH = "/v1/users";

  private record ChangeBody(
      @Nullable List<String> passwords,
      @Nullable List<String> read,
      @Nullable List<String> write,
      @Nullable Role role) {}

  private record UserBody(
      String name, List<String> read, List<String> write, String role, int passwordCount) {}

  private final ObjectReader bodyReader =
      JsonMapper.builder()
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build()
          .readerFor(ChangeBody.class);
  private final SecureRandom random = new SecureRandom();
  private final ClusterOperations operations;
  private final Authenticator authenticator;

  public UserRoutes(ClusterOperations operations, Authenticator authenticator) {
    this.operations = operations;
    this.authenticator = authenticator;
  }

  public void registerRoutes(Router router) {
    var routes = new OperatorRouter(router);
    routes.addQuery(PATH, call -> CompletableFuture.completedFuture(Map.of("users", listUsers())));
    routes.addActionWithBody(
        PATH + "/{name}/add", Set.of("name"), call -> changeUser(call, this::addUser));
    routes.addActionWithBody(
        PATH + "/{name}/update", Set.of("name"), call -> changeUser(call, operations::updateUser));
    routes.addAction(
        PATH + "/{name}/remove",
        Set.of("name"),
        call -> operations.removeUser(call.requireParameter("name")));
  }

  private List<UserBody> listUsers() {
    return authenticator.getUsers().getTable().users().stream()
        .map(
            user ->
                new UserBody(
                    user.name(),
                    user.grants().read(),
                    user.grants().write(),
                    user.grants().role().getLowerCaseName(),
                    user.passwords().size()))
        .toList();
  }

  private CompletableFuture<OperationResult> changeUser(
      HttpCall call, BiFunction<String, UserChange, CompletableFuture<OperationResult>> command) {
    String name = call.requireParameter("name");
    UserChange change;
    try {
      User.checkName(name);
      change = parseChange(name, parseBody(call.body()));
    } catch (IllegalArgumentException e) {
      throw HttpError.createBadRequest(String.valueOf(e.getMessage()));
    }
    return command.apply(name, change);
  }

  private CompletableFuture<OperationResult> addUser(String name, UserChange change) {
    if (change.passwords() == null) {
      throw HttpError.createBadRequest("a new user needs passwords");
    }
    var cursorKey = new byte[ReadScope.CURSOR_KEY_BYTES];
    random.nextBytes(cursorKey);
    return operations.addUser(
        change.applyTo(
            new User(name, List.of(), Grants.NONE, HexFormat.of().formatHex(cursorKey))));
  }

  /** The parser's own message could quote a password. */
  private ChangeBody parseBody(byte[] bytes) {
    ChangeBody body;
    try {
      body = bodyReader.readValue(bytes);
    } catch (IOException e) {
      body = null;
    }
    if (body == null) {
      throw new IllegalArgumentException(
          "the body must be a JSON object with any of the string arrays passwords, read and write,"
              + " and a role of none, monitor or operator");
    }
    return body;
  }

  private UserChange parseChange(String name, ChangeBody body) {
    if (body.read() != null) {
      Grants.checkPatterns("read", body.read());
    }
    if (body.write() != null) {
      Grants.checkPatterns("write", body.write());
    }
    List<String> passwords = body.passwords();
    if (passwords != null
        && (passwords.isEmpty()
            || passwords.size() > Secret.MAX_VALUE_COUNT
            || passwords.contains(null))) {
      throw new IllegalArgumentException(
          "a user needs 1 to " + Secret.MAX_VALUE_COUNT + " passwords");
    }
    return new UserChange(
        passwords == null ? null : passwords.stream().map(it -> hashPassword(name, it)).toList(),
        body.read(),
        body.write(),
        body.role());
  }

  /** Keeps the hash of a password that the user has, so that a repeated command changes nothing. */
  private PasswordHash hashPassword(String name, String password) {
    byte[] bytes = password.getBytes(UTF_8);
    if (authenticator.getCredentials().containsValue(bytes)) {
      throw new IllegalArgumentException(
          "the password is one of this node's shared secrets, so it would grant more than the user has");
    }
    User user = authenticator.getUsers().getTable().findUser(name);
    List<PasswordHash> hashes = user == null ? List.of() : user.passwords();
    return hashes.stream()
        .filter(hash -> hash.matches(bytes))
        .findFirst()
        .orElseGet(() -> PasswordHash.hashPassword(password, random));
  }
}
