package dev.weir.sim.version;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.weir.core.request.coordinator.WriteRequest;
import dev.weir.core.store.Origin;
import dev.weir.core.version.Actor;
import dev.weir.core.version.ContextToken;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.core.version.VersionVector;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.Limits;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.Response;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ContextTest {
  private static final String KEY = "jobs";

  private final SimulatedCluster cluster = SimulatedCluster.builder().nodeCount(5).build();
  private final List<SimulatedHost> replicas = cluster.getReplicas(KEY);
  private final SimulatedHost coordinator = replicas.get(0);

  @Test
  void refusedWritesLeaveNoMetadata() {
    writeWithContext(coordinator, "merged", null).getResult();
    for (int round = 0; round < 20; round++) {
      List<Response<WriteOutcome>> appends =
          IntStream.range(0, Limits.MAX_SIBLING_COUNT + 2)
              .mapToObj(index -> writeWithContext(coordinator, "job", null))
              .toList();
      assertThat(appends).filteredOn(it -> it.getErrorCode() == ErrorCode.SIBLINGS).hasSize(3);
      writeWithContext(coordinator, "merged", readContext()).getResult();
    }

    // The third refusal of the last append can arrive after the next write has its dot.
    assertThat(getState().countMetadataEntries()).isLessThanOrEqualTo(3);
    writeWithContext(coordinator, "merged", readContext()).getResult();
    cluster.waitUntilConverged();
    assertThat(getState().countMetadataEntries()).isEqualTo(2);
  }

  @Test
  void laterWriteDoesNotRemoveARefusedValueThatOneReplicaStored() {
    replicas.subList(0, 2).forEach(this::storeSiblings);
    assertThat(writeWithContext(coordinator, "refused", null).getErrorCode())
        .isEqualTo(ErrorCode.SIBLINGS);
    cluster.waitUntilConverged();
    assertThat(cluster.readValues(coordinator, KEY)).contains("refused");

    writeWithContext(coordinator, "later", null);

    assertThat(cluster.readValues(coordinator, KEY)).contains("refused");
  }

  @Test
  void format1ContextReplacesWhatItSawButNoRestartedSequence() {
    writeSequence(100, 5).getResult();
    byte[] token = createFormat1Token(getState().versions().get(0).dot());
    writeWithContext(coordinator, "first", token).getResult();
    assertThat(cluster.readValues(coordinator, KEY)).containsExactly("first");
    cluster.runFor(Duration.ofMinutes(16));
    assertThat(writeSequence(1, 0).getResult()).isEqualTo(WriteOutcome.OK);

    writeWithContext(coordinator, "second", token).getResult();

    assertThat(cluster.readValues(coordinator, KEY))
        .containsExactlyInAnyOrder("first", "second", "w:1");
    assertThat(writeSequence(2, 0).getResult()).isEqualTo(WriteOutcome.OK);
  }

  @Test
  void writerMayUseAFormat1ContextThatSawAnExpiringValue() {
    writeSequence(100, 60).getResult();
    byte[] token = createFormat1Token(getState().versions().get(0).dot());
    cluster.runFor(Duration.ofMinutes(2));
    var request = new WriteRequest(Key.of(KEY), new byte[1], new byte[] {'x'}, 1, token, 0);

    assertThat(cluster.waitForResponse(cluster.submitWrite(coordinator, request)).getResult())
        .isEqualTo(WriteOutcome.OK);
  }

  @Test
  void writeThatTheOnlyUsableReplicaRefusesReachesNoFallback() {
    replicas.forEach(this::storeSiblings);
    replicas.subList(1, 3).forEach(SimulatedHost::crash);
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(writeWithContext(cluster.getFallbacks(KEY).get(0), "refused", null).getErrorCode())
        .isEqualTo(ErrorCode.SIBLINGS);

    cluster.runFor(Duration.ofMillis(5));
    assertThat(cluster.getHosts())
        .noneMatch(host -> cluster.getDurableValues(host, KEY).contains("refused"));
  }

  @Test
  void onlyTheFirstWritesWaitForAStalledReplicaThatIsNotCooledDown() {
    SimulatedHost fallback = cluster.getFallbacks(KEY).get(0);
    replicas.get(0).crash();
    replicas.subList(1, 3).forEach(host -> host.getDisk().setSyncLatency(Duration.ofMinutes(10)));
    for (int index = 0; index < 500; index++) {
      cluster.writeValue(fallback, "{" + KEY + "}" + index, "value");
      cluster.runFor(Duration.ofMillis(10));
    }
    long startNanos = fallback.getLoop().getNanos();

    assertThat(cluster.writeValue(fallback, KEY, "value")).isEqualTo(WriteOutcome.HINTED);

    assertThat(Duration.ofNanos(fallback.getLoop().getNanos() - startNanos))
        .isLessThan(Duration.ofMillis(100));
  }

  @Test
  void madeUpContextThatCoversTheNextDotIsRefusedThroughAnotherCoordinator() {
    writeWithContext(coordinator, "first", null).getResult();
    Version first = getState().versions().get(0);
    Version next =
        Version.ofValue(
            new Dot(first.dot().actor(), 1, 0),
            first.timestampMs(),
            Version.NEVER_EXPIRES,
            new byte[1]);
    byte[] token = createUnsignedToken(KeyState.ofWrite(next, getState().vector()));

    assertThat(writeWithContext(replicas.get(1), "made up", token).getErrorCode())
        .isEqualTo(ErrorCode.BADCONTEXT);
    writeWithContext(coordinator, "later", null).getResult();
    assertThat(cluster.readValues(coordinator, KEY)).containsExactlyInAnyOrder("first", "later");
  }

  @Test
  void unsignedContextNeedsOneReplicaAndASignedOneNeedsNone() {
    writeWithContext(coordinator, "first", null).getResult();
    byte[] signed = readContext();
    byte[] unsigned = createUnsignedToken(getState());
    SimulatedHost fallback = cluster.getFallbacks(KEY).get(0);
    replicas.subList(1, 3).forEach(SimulatedHost::crash);

    assertThat(writeWithContext(fallback, "second", unsigned).getResult())
        .isEqualTo(WriteOutcome.HINTED);
    cluster.runFor(Duration.ofMillis(100));
    assertThat(cluster.getDurableValues(coordinator, KEY)).containsExactly("second");
    coordinator.crash();
    assertThat(writeWithContext(fallback, "third", unsigned).getErrorCode())
        .isEqualTo(ErrorCode.OVERLOADED);
    assertThat(writeWithContext(fallback, "third", signed).getResult())
        .isEqualTo(WriteOutcome.HINTED);
  }

  private void storeSiblings(SimulatedHost host) {
    long stampMs = coordinator.getNode().getContext().stamps().getMillis();
    int partitionIndex = cluster.getPlacement(KEY).partitionIndex();
    for (int counter = 0; counter < Limits.MAX_SIBLING_COUNT; counter++) {
      var dot = new Dot(new Actor(false, new byte[1]), counter, 0);
      Version value = Version.ofValue(dot, stampMs, Version.NEVER_EXPIRES, new byte[1]);
      KeyState write = KeyState.ofWrite(value, VersionVector.EMPTY);
      host.getStore().apply(partitionIndex, Key.of(KEY), write, Origin.REPAIR, result -> {});
    }
  }

  /** Returns the token that release 0.1.0 gave for the only version of a key. */
  private byte[] createFormat1Token(Dot dot) {
    byte[] body =
        ByteBuffer.allocate(16)
            .put(new byte[] {1, 1, 1, 1, 'w', 0, (byte) dot.sequence(), 1})
            .putLong(dot.digest())
            .array();
    Hasher64 hasher = Hashing.xxh3_64();
    long checksum =
        hasher.hashLongLongLongToLong(
            cluster.getView().getClusterId(), Key.of(KEY).getHash(), hasher.hashBytesToLong(body));
    return Base64.getUrlEncoder()
        .encode(ByteBuffer.allocate(24).put(body).putLong(checksum).array());
  }

  private Response<WriteOutcome> writeSequence(long sequence, long ttlSeconds) {
    var request =
        new WriteRequest(
            Key.of(KEY),
            ("w:" + sequence).getBytes(UTF_8),
            new byte[] {'w'},
            sequence,
            null,
            ttlSeconds);
    return cluster.waitForResponse(cluster.submitWrite(coordinator, request));
  }

  private byte[] createUnsignedToken(KeyState state) {
    return ContextToken.encode(cluster.getView().getClusterId(), Key.of(KEY), state.vector());
  }

  private KeyState getState() {
    return coordinator.getStore().getState(cluster.getPlacement(KEY).partitionIndex(), Key.of(KEY));
  }

  private byte[] readContext() {
    return cluster
        .waitForResponse(cluster.submitRead(coordinator, KEY, false))
        .getResult()
        .context();
  }

  private Response<WriteOutcome> writeWithContext(
      SimulatedHost host, String value, byte @Nullable [] token) {
    var request = new WriteRequest(Key.of(KEY), value.getBytes(UTF_8), null, 0, token, 0);
    return cluster.waitForResponse(cluster.submitWrite(host, request));
  }
}
