package dev.weir.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Limits;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Maps a method and a path to a {@link Route}. Filled before the HTTP server starts. */
public final class Router {
  private static final Pattern PATH_PARAMETER = Pattern.compile("\\{(\\w+)}");

  private final List<Entry> entries = new ArrayList<>();

  /** A route's method and path template, and the permission that it requires. */
  public record Endpoint(String method, String pathTemplate, Access access) {
    @Override
    public String toString() {
      return method + " " + pathTemplate;
    }
  }

  /** A {@link Route} gets the whole body, and the other handler gets it while it arrives. */
  sealed interface Handler permits Route, BatchWriteRoute {}

  private record Entry(
      Endpoint endpoint,
      Pattern path,
      List<String> parameterNames,
      @Nullable String repeatedName,
      int maxBodyBytes,
      Handler route) {}

  record Match(
      Endpoint endpoint,
      int maxBodyBytes,
      Handler route,
      Map<String, byte[]> parameters,
      List<byte[]> repeatedValues) {
    Access access() {
      return endpoint.access();
    }
  }

  /**
   * Adds a route. In {@code pathTemplate}, {@code {name}} matches one or more characters, slashes
   * included. The first matching route wins.
   */
  public Router addRoute(String method, String pathTemplate, Access access, Route route) {
    return addRoute(method, pathTemplate, access, Limits.MAX_VALUE_BYTES, route);
  }

  /** Adds a route whose request bodies may be larger than one value. */
  public Router addRoute(
      String method, String pathTemplate, Access access, int maxBodyBytes, Route route) {
    return addEntry(method, pathTemplate, null, access, maxBodyBytes, route);
  }

  /** Adds a client's GET route whose query may repeat the parameter {@code repeatedName}. */
  Router addListRoute(String path, String repeatedName, Route route) {
    return addEntry("GET", path, repeatedName, Access.CLIENT, 0, route);
  }

  Router addBatchWriteRoute(String path, BatchWriteRoute route) {
    return addEntry("POST", path, null, Access.CLIENT, 0, route);
  }

  private Router addEntry(
      String method,
      String pathTemplate,
      @Nullable String repeatedName,
      Access access,
      int maxBodyBytes,
      Handler route) {
    Matcher parameters = PATH_PARAMETER.matcher(pathTemplate);
    List<String> names = parameters.results().map(result -> result.group(1)).toList();
    Pattern path =
        Pattern.compile("\\Q" + parameters.replaceAll("\\\\E(.+)\\\\Q") + "\\E", Pattern.DOTALL);
    entries.add(
        new Entry(
            new Endpoint(method, pathTemplate, access),
            path,
            names,
            repeatedName,
            maxBodyBytes,
            route));
    return this;
  }

  public List<Endpoint> listEndpoints() {
    return entries.stream().map(Entry::endpoint).toList();
  }

  /** Throws {@link HttpError} if {@code uri} is malformed or no route matches. */
  Match findRoute(String method, String uri) {
    // ISO-8859-1 maps each decoded byte to one character, so binary parameters survive.
    var decoder =
        QueryStringDecoder.builder().charset(ISO_8859_1).semicolonIsNormalChar(true).build(uri);
    List<String> allowedMethods = new ArrayList<>();
    try {
      for (Entry entry : entries) {
        Matcher matcher = entry.path().matcher(decoder.rawPath());
        if (!matcher.matches()) {
          continue;
        }
        if (entry.endpoint().method().equals(method)) {
          return new Match(
              entry.endpoint(),
              entry.maxBodyBytes(),
              entry.route(),
              decodeParameters(entry, matcher, decoder),
              decoder.parameters().getOrDefault(entry.repeatedName(), List.of()).stream()
                  .map(value -> value.getBytes(ISO_8859_1))
                  .toList());
        }
        allowedMethods.add(entry.endpoint().method());
      }
    } catch (IllegalArgumentException e) {
      throw HttpError.createBadRequest("malformed URI: " + e.getMessage());
    }
    if (allowedMethods.isEmpty()) {
      throw HttpError.createQuoting(404, ErrorCode.ERR, "no such path: " + decoder.rawPath());
    }
    throw HttpError.createQuoting(
        405, ErrorCode.ERR, "method " + method + " is not one of " + allowedMethods);
  }

  private static Map<String, byte[]> decodeParameters(
      Entry entry, Matcher matcher, QueryStringDecoder decoder) {
    Map<String, byte[]> parameters = new LinkedHashMap<>();
    for (int index = 0; index < entry.parameterNames().size(); index++) {
      String value = new QueryStringDecoder(matcher.group(index + 1), ISO_8859_1).path();
      parameters.put(entry.parameterNames().get(index), value.getBytes(ISO_8859_1));
    }
    decoder
        .parameters()
        .forEach(
            (name, values) -> {
              for (String value : values) {
                if (parameters.put(name, value.getBytes(ISO_8859_1)) != null
                    && !name.equals(entry.repeatedName())) {
                  throw HttpError.createBadRequest("parameter " + name + " is given twice");
                }
              }
            });
    return parameters;
  }
}
