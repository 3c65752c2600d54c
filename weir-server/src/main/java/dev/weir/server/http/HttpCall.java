package dev.weir.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.weir.server.auth.Caller;
import dev.weir.server.data.ReadScope;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An authenticated HTTP request.
 *
 * @param parameters the path and query parameters, percent-decoded; keys and writers are binary
 * @param repeatedValues the values of the parameter that {@link Router#addListRoute} names
 * @param receivedNanos {@link System#nanoTime} at receipt
 * @param isConnected false once no reply can reach the client; thread-safe
 * @param isInputOpen false once the client has closed its sending side; thread-safe
 */
public record HttpCall(
    Map<String, byte[]> parameters,
    List<byte[]> repeatedValues,
    HttpHeaders headers,
    byte[] body,
    String remoteAddress,
    Caller caller,
    long receivedNanos,
    long deadlineStartNanos,
    BooleanSupplier isConnected,
    BooleanSupplier isInputOpen) {

  /** Refuses a parameter outside {@code knownNames}, so that a misspelled one is not ignored. */
  public void checkParameterNames(Set<String> knownNames) {
    for (String name : parameters.keySet()) {
      if (!knownNames.contains(name)) {
        throw HttpError.createBadRequest(
            "unknown parameter '%s'; expected %s".formatted(name, new TreeSet<>(knownNames)));
      }
    }
  }

  ReadScope getReadScope() {
    return caller.principal().getReadScope();
  }

  public @Nullable String getParameter(String name) {
    byte[] value = parameters.get(name);
    return value == null ? null : new String(value, UTF_8);
  }

  public String requireParameter(String name) {
    return new String(requireBytes(name), UTF_8);
  }

  public byte[] requireBytes(String name) {
    byte[] value = parameters.get(name);
    if (value == null) {
      throw HttpError.createBadRequest("missing parameter " + name);
    }
    return value;
  }

  /** Returns true for {@code ?name}, {@code ?name=true} and {@code ?name=1}. */
  public boolean getFlag(String name) {
    String value = getParameter(name);
    if (value == null || value.equalsIgnoreCase("false") || value.equals("0")) {
      return false;
    }
    if (value.isEmpty() || value.equalsIgnoreCase("true") || value.equals("1")) {
      return true;
    }
    throw HttpError.createBadRequest(name + " must be true or false, but is '" + value + "'");
  }
}
