package dev.weir.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import dev.weir.server.http.HttpReply;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;

/** Sends raw HTTP requests, because the JDK's client restricts the headers that tests need. */
record HttpTestClient(int clientPort) {
  record Response(int status, String text) {
    String getBody() {
      return text.substring(text.indexOf("\r\n\r\n") + 4);
    }

    JsonNode getJson() throws IOException {
      return HttpReply.JSON.readTree(getBody());
    }

    String getOutcome() throws IOException {
      JsonNode json = getJson();
      return status + " " + json.path("outcome").asText() + json.path("error").asText();
    }
  }

  /** {@code target} is the method and the URI. */
  static String formatRequest(String target, String body, String... headers) {
    var request = new StringBuilder(target + " HTTP/1.1\r\n");
    for (String header : headers) {
      request.append(header).append("\r\n");
    }
    return request + "Content-Length: " + body.length() + "\r\n\r\n" + body;
  }

  Response get(String uri, String... headers) throws IOException {
    return send("GET " + uri, "", headers);
  }

  Response send(String target, String body, String... headers) throws IOException {
    return sendRaw(
        formatRequest(target, body, headers).replaceFirst("\r\n", "\r\nConnection: close\r\n"));
  }

  Response sendRaw(String request) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), clientPort + 1)) {
      return sendRawRequest(socket, request);
    }
  }

  static Response sendRawRequest(Socket socket, String request) throws IOException {
    socket.setSoTimeout(20_000);
    socket.getOutputStream().write(request.getBytes(ISO_8859_1));
    String text = new String(socket.getInputStream().readAllBytes(), ISO_8859_1);
    return new Response(Integer.parseInt(text.substring(9, 12)), text);
  }

  double readMetric(String series) throws IOException {
    return get("/metrics")
        .getBody()
        .lines()
        .filter(line -> line.startsWith(series + " "))
        .mapToDouble(line -> Double.parseDouble(line.substring(series.length())))
        .findFirst()
        .orElseThrow();
  }
}
