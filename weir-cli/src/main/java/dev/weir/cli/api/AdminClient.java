package dev.weir.cli.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.protocol.credential.PemFile;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** Blocking client of one node's operator HTTP API. Thread-safe. */
public record AdminClient(
    NodeAddress address,
    Duration timeout,
    @Nullable String user,
    @Nullable String password,
    @Nullable SSLSocketFactory tlsSockets) {
  private static final ObjectMapper JSON = new ObjectMapper();

  public AdminClient(NodeAddress address, Duration timeout, @Nullable String password) {
    this(address, timeout, null, password, null);
  }

  /** Returns a client that uses HTTPS and trusts the PEM certificates in {@code trustFile}. */
  public AdminClient withTrustFile(Path trustFile) {
    try {
      var context =
          (JdkSslContext)
              SslContextBuilder.forClient()
                  .sslProvider(SslProvider.JDK)
                  .trustManager(PemFile.readCertificates(trustFile))
                  .build();
      return new AdminClient(
          address, timeout, user, password, context.context().getSocketFactory());
    } catch (IOException | IllegalArgumentException e) {
      throw new CommandException("--trust-file: " + e.getMessage(), e);
    }
  }

  public AdminClient withTimeout(Duration newTimeout) {
    return new AdminClient(address, newTimeout, user, password, tlsSockets);
  }

  /** Returns a client of another node, with the same credentials. */
  public AdminClient withAddress(NodeAddress newAddress) {
    return new AdminClient(newAddress, timeout, user, password, tlsSockets);
  }

  public JsonNode get(String path) {
    return get(path, Map.of());
  }

  public JsonNode get(String path, Map<String, ?> parameters) {
    return sendRequest("GET", path, parameters);
  }

  /** Empty if the node is unreachable or answers 503; any other refusal is thrown. */
  public Optional<JsonNode> getIfAvailable(String path) {
    try {
      return Optional.of(get(path));
    } catch (CommandException e) {
      if (e instanceof RequestRefusedException refusal
          && refusal.getHttpStatus() != HttpURLConnection.HTTP_UNAVAILABLE) {
        throw e;
      }
      return Optional.empty();
    }
  }

  public JsonNode post(String path) {
    return post(path, Map.of());
  }

  public JsonNode post(String path, Map<String, ?> parameters) {
    return sendRequest("POST", path, parameters);
  }

  /** Percent-encodes one path segment or query value. */
  public static String encodeComponent(Object value) {
    return URLEncoder.encode(value.toString(), UTF_8).replace("+", "%20");
  }

  public byte[] getBytes(String path, Map<String, ?> parameters) {
    return sendRequest("GET", path, parameters, null, InputStream::readAllBytes);
  }

  public JsonNode postBytes(String path, Map<String, ?> parameters, byte[] body) {
    return sendRequest("POST", path, parameters, body, JSON::readTree);
  }

  public byte[] exchangeBytes(String path, Map<String, ?> parameters, byte[] body) {
    return sendRequest("POST", path, parameters, body, InputStream::readAllBytes);
  }

  private interface BodyReader<T> {
    T readBody(InputStream body) throws IOException;
  }

  private JsonNode sendRequest(String method, String path, Map<String, ?> parameters) {
    return sendRequest(method, path, parameters, null, JSON::readTree);
  }

  private <T> T sendRequest(
      String method,
      String path,
      Map<String, ?> parameters,
      byte @Nullable [] body,
      BodyReader<T> reader) {
    StringJoiner query = new StringJoiner("&", "?", "").setEmptyValue("");
    new TreeMap<>(parameters)
        .forEach((name, value) -> query.add(name + "=" + encodeComponent(value)));
    try {
      HttpURLConnection connection =
          (HttpURLConnection)
              address
                  .toHttpUri(tlsSockets == null ? "http" : "https", path + query)
                  .toURL()
                  .openConnection(Proxy.NO_PROXY);
      if (connection instanceof HttpsURLConnection https) {
        https.setSSLSocketFactory(tlsSockets);
      }
      connection.setRequestMethod(method);
      connection.setInstanceFollowRedirects(false);
      connection.setConnectTimeout(Math.toIntExact(timeout.toMillis()));
      connection.setReadTimeout(Math.toIntExact(timeout.toMillis()));
      if (password != null) {
        byte[] credentials = ((user == null ? "default" : user) + ":" + password).getBytes(UTF_8);
        connection.setRequestProperty(
            "Authorization", "Basic " + Base64.getEncoder().encodeToString(credentials));
      }
      if (body != null) {
        connection.setDoOutput(true);
        connection.setRequestProperty("Content-Type", "application/octet-stream");
        try (OutputStream output = connection.getOutputStream()) {
          output.write(body);
        }
      }
      checkStatus(connection);
      try (InputStream input = connection.getInputStream()) {
        return reader.readBody(input);
      }
    } catch (SocketTimeoutException e) {
      throw new CommandException(
          "no reply from %s (HTTP port %d) within %d ms; try another --host or a longer --timeout"
              .formatted(address, address.getHttpPort(), timeout.toMillis()),
          e);
    } catch (JacksonException e) {
      throw new CommandException(
          "port %d did not reply with JSON; --host names a node's client port, got %s"
              .formatted(address.getHttpPort(), address),
          e);
    } catch (IOException e) {
      throw new CommandException(
          "cannot reach %s (HTTP port %d): %s%s"
              .formatted(address, address.getHttpPort(), e, getTlsHint(e)),
          e);
    }
  }

  private String getTlsHint(IOException failure) {
    if (failure instanceof SSLException) {
      return "; check that the node uses TLS, that --trust-file holds its CA, and that its"
          + " certificate names --host";
    }
    // A TLS port closes a plaintext connection. Subclasses mean that no connection was made.
    return tlsSockets == null && failure.getClass() == SocketException.class
        ? "; if the node uses TLS, pass --trust-file or set WEIR_TRUST_FILE"
        : "";
  }

  private void checkStatus(HttpURLConnection connection) throws IOException {
    int status = connection.getResponseCode();
    if (status == HttpURLConnection.HTTP_UNAUTHORIZED && user != null) {
      throw new RequestRefusedException(
          status, address + " refused the name or the password of user " + user);
    }
    if (status == HttpURLConnection.HTTP_UNAUTHORIZED) {
      throw new RequestRefusedException(
          status,
          address
              + (password == null ? " needs the operator password" : " refused the password")
              + "; set WEIR_OPERATOR_PASSWORD or pass --password-file");
    }
    if (status >= HttpURLConnection.HTTP_BAD_REQUEST) {
      try (InputStream body = connection.getErrorStream()) {
        JsonNode reply = body == null ? JSON.missingNode() : JSON.readTree(body);
        throw new RequestRefusedException(
            status, reply.path("message").asText(address + " replied with HTTP status " + status));
      }
    }
  }

  @Override
  public String toString() {
    return "AdminClient[" + address + "]";
  }
}
