package dev.weir.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.weir.core.user.Role;
import dev.weir.protocol.ErrorCode;
import dev.weir.server.auth.Authenticator;
import dev.weir.server.auth.Authenticator.Protocol;
import dev.weir.server.auth.Caller;
import dev.weir.server.auth.Principal;
import dev.weir.server.config.Credentials;
import dev.weir.server.config.Secret;
import dev.weir.server.data.RequestException;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.NetUtil;
import java.net.SocketAddress;
import java.util.Base64;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decides from the headers whether a request may use a route. Thread-safe. */
public final class RequestGuard {
  private static final Pattern PORT = Pattern.compile(":\\d+$");
  private static final Pattern SPACES = Pattern.compile(" +");

  /** Each character stands for one byte. */
  private record Login(@Nullable String userName, String password) {}

  private final Authenticator authenticator;
  private final String advertisedHost;

  public RequestGuard(Authenticator authenticator, String advertisedHost) {
    this.authenticator = authenticator;
    this.advertisedHost = advertisedHost;
  }

  /** Throws {@link HttpError} if the request is refused. */
  Caller checkAccess(
      Router.Endpoint endpoint, HttpRequest request, @Nullable SocketAddress remoteAddress) {
    Access access = endpoint.access();
    if (access == Access.PUBLIC) {
      return authenticator.createCaller(Principal.ANONYMOUS, remoteAddress);
    }
    Principal principal =
        authenticateRequest(access == Access.CLIENT, request.headers(), remoteAddress);
    Caller caller = authenticator.createCaller(principal, remoteAddress);
    boolean isGranted =
        switch (access) {
          case PUBLIC -> true;
          case CLIENT ->
              request.method().equals(HttpMethod.GET)
                  ? principal.canReadAnyKey()
                  : principal.canWriteAnyKey();
          case MONITOR -> principal.hasRole(Role.MONITOR);
          case OPERATOR -> principal.hasRole(Role.OPERATOR);
        };
    if (!isGranted) {
      RequestException denial = caller.denyAction(endpoint.toString());
      throw new HttpError(403, denial.getCode().name(), denial.getMessage());
    }
    return caller;
  }

  private Principal authenticateRequest(
      boolean isClient, HttpHeaders headers, @Nullable SocketAddress remoteAddress) {
    String authority = headers.get(HttpHeaderNames.HOST, "localhost");
    checkOrigin(authority, headers);
    Credentials credentials = authenticator.getCredentials();
    Secret sharedPassword =
        isClient ? credentials.clientPassword() : credentials.operatorPassword();
    if (!sharedPassword.isSet()) {
      checkHost(PORT.matcher(authority).replaceFirst(""));
    }
    Login login = parseLogin(headers.get(HttpHeaderNames.AUTHORIZATION, ""));
    byte[] password = login.password().getBytes(ISO_8859_1);
    Principal principal =
        isClient
            ? authenticator.findClient(login.userName(), password)
            : authenticator.findOperator(login.userName(), password);
    if (principal != null) {
      return principal;
    }
    String name = isClient ? "client password" : "operator password";
    // A browser's first request has no password.
    if (password.length > 0) {
      authenticator.recordFailedLogin(Protocol.HTTP, remoteAddress, login.userName(), name);
    }
    throw new HttpError(
        401,
        "NOAUTH",
        "the Authorization header must carry the " + name + ", or a user's name and password");
  }

  /** A proxy or an indexer needs no operator password, whose absence must not make it public. */
  public static void refuseAnonymousMonitor(HttpCall call, Authenticator authenticator) {
    Credentials credentials = authenticator.getCredentials();
    if (credentials.clientPassword().isSet()
        && !credentials.operatorPassword().isSet()
        && !call.caller().principal().isUser()) {
      throw new HttpError(
          401,
          ErrorCode.NOAUTH.name(),
          "this process has no operator password, so its metrics need a user with the role monitor");
    }
  }

  /** A browser attaches stored credentials to requests that another site's page makes. */
  private static void checkOrigin(String authority, HttpHeaders headers) {
    String origin = headers.get(HttpHeaderNames.ORIGIN);
    String site = headers.get("sec-fetch-site", "none");
    if ((origin != null && !origin.replaceFirst("^https?://", "").equalsIgnoreCase(authority))
        || !(site.equals("none") || site.equals("same-origin"))) {
      throw new HttpError(403, "NOAUTH", "cross-origin requests are refused");
    }
  }

  /** DNS rebinding makes a foreign page same-origin, but under the foreign host name. */
  private void checkHost(String host) {
    if (!host.equalsIgnoreCase("localhost")
        && !host.equalsIgnoreCase(advertisedHost)
        && !NetUtil.isValidIpV4Address(host)
        && !NetUtil.isValidIpV6Address(host)) {
      throw HttpError.createQuoting(
          403,
          ErrorCode.NOAUTH,
          "without a password, Host must be localhost, an IP address or %s, but is '%s'"
              .formatted(advertisedHost, host));
    }
  }

  private static Login parseLogin(String authorization) {
    String[] words = SPACES.split(authorization, 2);
    if (words.length == 2 && words[0].equalsIgnoreCase("Bearer")) {
      return new Login(null, words[1]);
    }
    if (words.length == 2 && words[0].equalsIgnoreCase("Basic")) {
      try {
        String pair = new String(Base64.getDecoder().decode(words[1]), ISO_8859_1);
        int colonIndex = pair.indexOf(':');
        return new Login(
            colonIndex < 0 ? null : pair.substring(0, colonIndex), pair.substring(colonIndex + 1));
      } catch (IllegalArgumentException e) {
        throw HttpError.createBadRequest("the Basic credentials are not base64");
      }
    }
    return new Login(null, "");
  }
}
