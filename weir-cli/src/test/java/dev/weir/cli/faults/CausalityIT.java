package dev.weir.cli.faults;

import static dev.weir.cli.faults.Keys.createKeys;
import static dev.weir.cli.faults.Keys.encode;
import static dev.weir.cli.faults.Keys.getValue;
import static dev.weir.cli.faults.Keys.getValues;
import static dev.weir.cli.faults.Parameters.scaleCount;
import static dev.weir.cli.faults.Waits.waitForAssertion;
import static dev.weir.cli.faults.Waits.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.cli.api.AdminClient;
import dev.weir.cli.api.Polling;
import dev.weir.cli.faults.Keys.Outcome;
import dev.weir.client.ConflictException;
import dev.weir.client.WriteOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Siblings, deletes and expiry across faults. */
class CausalityIT extends Scenario {
  @LongTest
  void siblingsAndMetadataStayBounded() throws IOException {
    startClusterWithLoad();
    load.beginCheckedPhase("hot-keys");
    int writeCount = scaleCount(10_000);

    int firstContextLength = 0;
    for (int sequence = 1; sequence <= writeCount; sequence++) {
      keys.writeAll(List.of("vehicle"), WriteOptions.ofWriter("vehicle", sequence));
      if (sequence == 1) {
        firstContextLength = keys.read("vehicle").context().length();
      }
    }
    assertThat(keys.read("vehicle").siblings()).hasSize(1);
    assertThat(keys.read("vehicle").context()).hasSizeLessThan(firstContextLength + 8);

    List<String> writers = createKeys("writer", writeCount);
    List<Boolean> acknowledgements = Keys.callAll(writers, this::putSibling);
    List<String> acknowledged = new ArrayList<>();
    for (int i = 0; i < writeCount; i++) {
      if (acknowledgements.get(i)) {
        acknowledged.add(writers.get(i));
      }
    }
    assertThat(acknowledged).isNotEmpty().hasSizeLessThan(writeCount / 2);
    waitForAssertion(() -> assertThat(getValues(keys.read("shared"))).containsAll(acknowledged));
    // A refused write can be on one replica, which a context covers once the replicas agree.
    waitForAssertion(
        () -> keys.assertReplicasHold("shared", toArray(getValues(keys.read("shared")))));
    keys.writeAll(List.of("shared"), Keys.FIRST_REPORT.withContext(keys.read("shared").context()));
    assertThat(getValues(keys.read("shared"))).containsExactly(getValue("shared"));

    verifyRecovery();
    nodes.assertMemoryBounded();
  }

  /** Completes with false if the write is refused for its sibling count. */
  private CompletableFuture<Boolean> putSibling(String writer) {
    return keys.client
        .put(encode("shared"), encode(writer), WriteOptions.ofWriter(writer, 1))
        .thenApply(outcome -> true)
        .exceptionallyCompose(
            cause ->
                cause.getCause() instanceof ConflictException
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(cause));
  }

  @LongTest
  void writesDuringSuspensionHaveOneValueEach() throws IOException {
    startClusterWithLoad();
    load.beginCheckedPhase("suspended");
    nodes.pause("n2");
    List<String> acknowledged = new ArrayList<>();
    for (String name : nodes.listNames()) {
      List<String> batch = createKeys("through-" + name, 200);
      acknowledged.addAll(Keys.selectAcknowledged(batch, keys.putAllThrough(name, batch)));
    }
    load.runForSeconds(10);
    nodes.resume("n2");

    verifyRecovery();
    nodes.listNames().forEach(name -> keys.assertNodeHolds(name, acknowledged));
  }

  @Test
  void writeThroughRolledBackOrEmptyNodeIsKeptAsSibling() throws IOException {
    startClusterWithLoad();
    load.beginCheckedPhase("old-disk");
    String key = keys.findKey("old-disk", replicas -> replicas.contains("n1"));
    nodes.backUp("n1");
    updateTenTimes(key);
    nodes.rollBack("n1");
    restartAndWrite(key);

    load.beginCheckedPhase("empty-disk");
    key = keys.findKey("empty-disk", replicas -> replicas.contains("n1"));
    updateTenTimes(key);
    nodes.destroy("n1");
    restartAndWrite(key);

    verifyRecovery();
  }

  private void updateTenTimes(String key) {
    nodes.waitUntilHealthy();
    for (int i = 1; i <= 10; i++) {
      String value = "update " + i;
      String query = "context=" + AdminClient.encodeComponent(keys.read(key).context());
      assertThat(keys.putThrough("n1", key, value, query).join()).matches(Outcome::isAcknowledged);
      waitForAssertion(() -> assertThat(getValues(keys.read(key))).containsExactly(value));
    }
  }

  private void restartAndWrite(String key) {
    nodes.start("n1");
    assertThat(keys.putThrough("n1", key, "new", "").join()).matches(Outcome::isAcknowledged);
    waitForAssertion(() -> keys.assertReplicasHold(key, "update 10", "new"));
  }

  @LongTest
  void deletedKeyStaysDeletedAfterOutageAndOldDisk() throws IOException {
    settings.put("tombstone.grace_ms", "5000");
    settings.put("storage.checkpoint_interval_ms", "1000");
    startClusterWithLoad();
    // A key remembers a value without a TTL and a writer's delete for ever, so only the second is
    // collected.
    String permanentKey = keys.findKey("deleted", replicas -> replicas.contains("n1"));
    String expiringKey = keys.findKey("expiring", replicas -> replicas.contains("n1"));
    List<String> deletedKeys = List.of(permanentKey, expiringKey);
    keys.writeAll(List.of(permanentKey), Keys.FIRST_REPORT);
    keys.writeAll(List.of(expiringKey), Keys.FIRST_REPORT.withTtl(Duration.ofSeconds(90)));
    for (String key : deletedKeys) {
      waitForAssertion(() -> keys.assertReplicasHold(key, getValue(key)));
    }
    nodes.backUp("n1");

    load.beginCheckedPhase("missed-delete");
    nodes.stop("n1");
    Keys.callAll(
        List.of(permanentKey),
        k -> keys.client.delete(encode(k), WriteOptions.ofWriter("vehicle", 2)));
    WriteOptions context = WriteOptions.ofContext(keys.read(expiringKey).context());
    Keys.callAll(List.of(expiringKey), k -> keys.client.delete(encode(k), context));
    Polling.sleep(Duration.ofSeconds(20));
    startAndRepair("n1");
    deletedKeys.forEach(keys::assertReplicasHold);

    load.beginCheckedPhase("old-disk");
    waitForCollection(expiringKey);
    nodes.rollBack("n1");
    nodes.start("n1");
    deletedKeys.forEach(key -> assertThat(keys.read(key).siblings()).as(key).isEmpty());
    repairAll();
    deletedKeys.forEach(keys::assertReplicasHold);

    keys.writeAll(deletedKeys, WriteOptions.ofWriter("vehicle", 3));
    repairAll();
    deletedKeys.forEach(key -> keys.assertReplicasHold(key, getValue(key)));
    verifyRecovery();
  }

  /** The context of a key with no state at all shows that its tombstone has been collected. */
  private void waitForCollection(String key) {
    String emptyContext =
        keys.readLocal(nodes.listNonReplicas(key).get(0), List.of(key)).get(0).context();
    for (String name : nodes.listReplicas(key)) {
      waitForAssertion(
          Duration.ofMinutes(3),
          () ->
              assertThat(keys.readLocal(name, List.of(key)).get(0).context())
                  .isEqualTo(emptyContext));
    }
  }

  private void startAndRepair(String name) {
    nodes.start(name);
    repairAll();
  }

  private void repairAll() {
    nodes.waitUntilHealthy();
    nodes.startFullRepair();
    nodes.waitForRepair();
  }

  @LongTest
  void expiredKeysAreNeitherReadNorRepaired() throws IOException {
    startCluster();
    String target = nodes.startSpare();
    List<String> expiring = createKeys("expiring", scaleCount(100_000));
    keys.writeAll(expiring, Keys.FIRST_REPORT.withTtl(Duration.ofSeconds(30)));
    long endNanos = System.nanoTime() + Duration.ofSeconds(35).toNanos();

    Polling.sleep(Duration.ofSeconds(10));
    nodes.getApi().post("/v1/nodes/" + target + "/add");
    nodes.waitForTransfers();
    assertThat(nodes.getReport(target).at("/repair/bytes_received").asLong()).isPositive();
    waitUntil("the expiry of every key", () -> System.nanoTime() - endNanos > 0);
    long receivedBytes = nodes.getRepairStatus().path("bytes_received").asLong();
    repairAll();

    assertThat(nodes.getRepairStatus().path("bytes_received").asLong()).isEqualTo(receivedBytes);
    for (String name : nodes.listNames()) {
      assertThat(keys.readLocal(name, expiring)).allMatch(result -> result.siblings().isEmpty());
    }
    startLoad();
    verifyRecovery();
  }
}
