package dev.weir.server.load;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.weir.core.codec.Codec;
import java.util.List;

/**
 * A proxy's heaviest clients and latest slow requests, which it sends to any node.
 *
 * @param proxy its address; a node puts the sender's host before the port
 * @param sequence rises with each report of the process {@code processId}
 */
public record ProxyReport(
    String proxy,
    String processId,
    long sequence,
    List<ClientLoad> clients,
    List<SlowRequest> slowRequests) {
  /** Refuses a null or absent field, because any client can send a report. */
  public static final Codec<ProxyReport> CODEC =
      Codec.json(
          JsonMapper.builder()
              .defaultSetterInfo(JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
              .build(),
          ProxyReport.class);

  public static final long INTERVAL_MS = 5_000;
  public static final int MAX_BYTES = 32 << 10;

  private static final int MAX_CLIENT_COUNT = 24;
  private static final int MAX_SLOW_REQUEST_COUNT = 16;

  public static ProxyReport createReport(
      int port, String processId, long sequence, RequestLog log) {
    return new ProxyReport(
        ":" + port,
        processId,
        sequence,
        log.listClients().stream().limit(MAX_CLIENT_COUNT).toList(),
        log.getSlowLog().listRequests().stream().limit(MAX_SLOW_REQUEST_COUNT).toList());
  }
}
