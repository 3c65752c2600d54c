package dev.weir.server.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.core.admin.ClusterStatus;
import dev.weir.core.admin.HealthCode;
import dev.weir.core.admin.RequestLoad;
import dev.weir.core.codec.Wire;
import dev.weir.core.runtime.Settings;
import dev.weir.protocol.WritePriority;
import dev.weir.server.auth.AuditLog;
import dev.weir.server.auth.Caller;
import dev.weir.server.auth.Principal;
import dev.weir.server.data.RequestException;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The request log of one simulated node, in simulated time. */
class RequestLogTest {
  private static final ClientId INGEST = new ClientId("ingest", "10.0.0.1", "");
  private static final ClientId REPORTING = new ClientId("reporting", "10.0.0.2", "job");

  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(3).build();
  private final SimulatedHost host = cluster.getHost(0);
  private final RequestLog log = new RequestLog(host.getLoop(), new Settings(Map.of())).start();

  private RequestTrace startRequest(ClientId client, RequestKind kind, int keyCount, long queueMs) {
    long receivedNanos = host.getLoop().getNanos() - TimeUnit.MILLISECONDS.toNanos(queueMs);
    return log.startRequest(client, kind, kind.name(), receivedNanos)
        .setKeys("key".getBytes(UTF_8), keyCount);
  }

  private void runLoad(int seconds, int slowWritesPerThousand) {
    for (int second = 0; second < seconds; second++) {
      startRequest(INGEST, RequestKind.WRITE, 1000 - slowWritesPerThousand, 0).finishRequest(0);
      startRequest(INGEST, RequestKind.WRITE, slowWritesPerThousand, 80).finishRequest(0);
      startRequest(REPORTING, RequestKind.READ, 5000, 0).finishRequest(2_000_000);
      cluster.runFor(Duration.ofSeconds(1));
    }
  }

  private List<ClusterStatus.HealthCheck> listFailedChecks() {
    return cluster
        .callNode(cluster.getHost(1), node -> node.getAdmin().getClusterStatus())
        .health();
  }

  @Test
  void statusNamesTheStageAndTheUserWhileThe99thPercentileStaysHigh() {
    host.getNode().getActivityMonitor().setLoadSource(log::summarizeLoad);
    runLoad(40, 10);
    assertThat(listFailedChecks()).isEmpty();
    runLoad(15, 30);
    assertThat(listFailedChecks()).isEmpty();

    runLoad(25, 30);
    assertThat(listFailedChecks())
        .singleElement()
        .satisfies(
            check -> {
              assertThat(check.code()).isEqualTo(HealthCode.WRITES_SLOW);
              assertThat(check.message())
                  .contains(
                      "over 50 ms",
                      "On n0, 3% of the writes",
                      "for the node's CPU",
                      "user is reporting");
            });

    runLoad(20, 0);
    assertThat(listFailedChecks()).isEmpty();
  }

  @Test
  void listsTheHeaviestClientFirstAndForgetsIdleOnes() {
    runLoad(15, 0);

    assertThat(log.listClients())
        .containsExactly(
            new ClientLoad(REPORTING, 0, 5000, 0, 2_000_000, 0),
            new ClientLoad(INGEST, 1000, 0, 0, 0, 1));
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(log.listClients()).isEmpty();
    assertThat(log.summarizeLoad()).isEqualTo(RequestLoad.NONE);
    assertThat(log.getUserCounts())
        .containsEntry("ingest", new RequestLog.UserCounts(15_000, 0, 0));
  }

  @Test
  void clientsBeyondTheLimitShareOneRowOfTheirUser() {
    for (int index = 0; index < 3 * RequestLog.MAX_CLIENT_COUNT; index++) {
      startRequest(new ClientId("ingest", "h", "name" + index), RequestKind.WRITE, 1, 0)
          .finishRequest(0);
    }

    assertThat(log.listClients()).hasSize(RequestLog.MAX_CLIENT_COUNT + 1);
    assertThat(log.getUserCounts().get("ingest").writeCount())
        .isEqualTo(3L * RequestLog.MAX_CLIENT_COUNT);
  }

  @Test
  void slowRequestHasTheTimeOfEachStage() {
    RequestTrace trace = startRequest(INGEST, RequestKind.WRITE, 1, 10);
    cluster.runFor(Duration.ofMillis(20));
    long startedNanos = host.getLoop().getNanos();
    cluster.runFor(Duration.ofMillis(40));
    trace.finishRequest(startedNanos, 0);
    startRequest(INGEST, RequestKind.FEED_PAGE, 1, 5000).finishRequest(0);

    assertThat(log.getSlowLog().listRequests())
        .singleElement()
        .extracting(
            SlowRequest::totalMs,
            SlowRequest::queueMs,
            SlowRequest::orderMs,
            SlowRequest::diskMs,
            SlowRequest::replicasMs)
        .containsExactly(70.0, 10.0, 20.0, 0.0, 40.0);
  }

  @Test
  void writeOfLowPriorityCountsButIsNeverSlow() {
    RequestTrace trace = startRequest(INGEST, RequestKind.WRITE, 7, 900);
    trace.setPriority(WritePriority.LOW);
    trace.finishRequest(0);

    assertThat(log.getSlowLog().listRequests()).isEmpty();
    assertThat(log.getUserCounts().get("ingest").writeCount()).isEqualTo(7);
  }

  @Test
  void floodOfSlowReadsKeepsItsSlowestAndDisplacesNoWrite() {
    startRequest(INGEST, RequestKind.WRITE, 1, 60).finishRequest(0);
    for (int step = 0; step < 2 * SlowLog.MAX_ENTRY_COUNT_PER_KIND; step++) {
      for (long queueMs : new long[] {100, 900, 200}) {
        startRequest(REPORTING, RequestKind.READ, 1, queueMs).finishRequest(0);
      }
      cluster.runFor(Duration.ofMillis(100));
    }

    List<SlowRequest> requests = log.getSlowLog().listRequests();
    assertThat(requests)
        .hasSize(SlowLog.MAX_ENTRY_COUNT_PER_KIND + 1)
        .extracting(SlowRequest::totalMs)
        .containsOnly(900.0, 60.0);
  }

  @Test
  void onlyTheClientPasswordReportsForOtherUsersAndReportsExpire() {
    runLoad(1, 1);
    var reports = new ProxyReports(host.getLoop()::getNanos);
    byte[] report = ProxyReport.CODEC.toBytes(ProxyReport.createReport(7379, "id", 0, log));

    reports.addReport(new Caller(Principal.READ_ONLY, "10.0.0.9", new AuditLog()), report);
    assertThat(reports.listReports())
        .singleElement()
        .extracting(ProxyReport::proxy)
        .isEqualTo("10.0.0.9:7379");
    assertThat(reports.listReports().get(0).clients())
        .extracting(it -> it.client().user())
        .containsOnly("default-read-only");

    cluster.runFor(Duration.ofSeconds(16));
    reports.addReport(new Caller(Principal.CLIENT, "10.0.0.9", new AuditLog()), report);
    assertThat(reports.listReports())
        .singleElement()
        .satisfies(it -> assertThat(it.slowRequests().get(0).client()).isEqualTo(INGEST));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "null",
        "{}",
        "{\"proxy\":\"\",\"processId\":\"\",\"sequence\":1,\"clients\":[null],\"slowRequests\":[]}",
        "{\"proxy\":\"\",\"processId\":\"\",\"sequence\":1,\"clients\":[{}],\"slowRequests\":[]}"
      })
  void refusesAMalformedReport(String json) {
    ByteBuf report = Wire.createBuffer(64);
    Wire.writeBytes(report, json.getBytes(UTF_8));
    var caller = new Caller(Principal.CLIENT, "h", new AuditLog());

    assertThatThrownBy(
            () -> new ProxyReports(() -> 0).addReport(caller, ByteBufUtil.getBytes(report)))
        .isInstanceOf(RequestException.class);
  }
}
