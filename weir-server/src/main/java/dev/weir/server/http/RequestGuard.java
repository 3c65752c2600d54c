package dev.weir.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.weir.protocol.ErrorCode;
import dev.weir.server.config.Authenticator;
import dev.weir.server.config.Authenticator.Protocol;
import dev.weir.server.config.Credentials;
import dev.weir.server.config.Credentials.Permission;
import dev.weir.server.config.Secret;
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

  private final Authenticator authenticator;
  private final String advertisedHost;

  public RequestGuard(Authenticator authenticator, String advertisedHost) {
    this.authenticator = authenticator;
    this.advertisedHost = advertisedHost;
  }

  /** Throws {@link HttpError} if the request is refused. */
  void checkAccess(Access access, HttpRequest request, @Nullable SocketAddress remoteAddress) {
    if (access == Access.PUBLIC) {
      return;
    }
    HttpHeaders headers = request.headers();
    String authority = headers.get(HttpHeaderNames.HOST, "localhost");
    checkOrigin(authority, headers);
    Credentials credentials = authenticator.getCredentials();
    boolean isClient = access == Access.CLIENT;
    Secret password = isClient ? credentials.clientPassword() : credentials.operatorPassword();
    if (!password.isSet()) {
      checkHost(PORT.matcher(authority).replaceFirst(""));
      return;
    }
    byte[] candidate = parsePassword(headers.get(HttpHeaderNames.AUTHORIZATION, ""));
    if (isClient && credentials.getPermission(candidate) == Permission.READ) {
      if (!request.method().equals(HttpMethod.GET)) {
        throw new HttpError(403, "NOAUTH", Authenticator.READ_ONLY_MESSAGE);
      }
    } else if (!password.matches(candidate)) {
      String name = isClient ? "client password" : "operator password";
      // A browser's first request has no password.
      if (candidate.length > 0) {
        authenticator.recordRejection(Protocol.HTTP, remoteAddress, "wrong " + name);
      }
      throw new HttpError(401, "NOAUTH", "the Authorization header must carry the " + name);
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

  private static byte[] parsePassword(String authorization) {
    String[] words = SPACES.split(authorization, 2);
    if (words.length == 2 && words[0].equalsIgnoreCase("Bearer")) {
      return words[1].getBytes(ISO_8859_1);
    }
    if (words.length == 2 && words[0].equalsIgnoreCase("Basic")) {
      try {
        String pair = new String(Base64.getDecoder().decode(words[1]), ISO_8859_1);
        return pair.substring(pair.indexOf(':') + 1).getBytes(ISO_8859_1);
      } catch (IllegalArgumentException e) {
        throw HttpError.createBadRequest("the Basic credentials are not base64");
      }
    }
    return new byte[0];
  }
}
