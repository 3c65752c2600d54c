package dev.weir.sim.random;

import static dev.weir.sim.random.KeyClients.getValueNames;
import static dev.weir.sim.random.RandomChoices.pickRandom;

import dev.weir.core.net.NodeId;
import dev.weir.core.request.backup.BackupPage;
import dev.weir.core.request.coordinator.ReadResult;
import dev.weir.core.request.range.RangeQuery;
import dev.weir.core.request.range.RangeResult;
import dev.weir.core.store.KeyRange;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.Version;
import dev.weir.protocol.ErrorCode;
import dev.weir.protocol.ReadSource;
import dev.weir.protocol.WriteOutcome;
import dev.weir.sim.ConvergenceChecker;
import dev.weir.sim.DirectClient;
import dev.weir.sim.SimulatedCluster;
import dev.weir.sim.SimulatedHost;
import dev.weir.sim.check.KeyOracle;
import dev.weir.sim.check.KeyOracle.DiskContent;
import dev.weir.sim.check.RequestInterval;
import dev.weir.sim.check.WriteAttempt;
import dev.weir.sim.disk.DiskImage;
import dev.weir.sim.random.KeyClients.Write;
import dev.weir.sim.random.RequestSender.Request;
import dev.weir.sim.runtime.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Random reads and writes on a few keys. Every answer is checked when it arrives. */
final class Workload {
  private static final int HOT_KEY_COUNT = 8;
  private static final int TAG_COUNT = 12;
  private static final int MAX_RETRY_COUNT = 2;
  private static final int MAX_WRITE_BURST_SIZE = 8;
  private static final int RESTARTED_WRITE_COUNT = 60;

  /** With this many reads in flight, a coordinator asks replicas to omit a large value. */
  private static final int READ_BURST_SIZE = 32;

  private static final int COLLECTION_TIMEOUT_SECONDS = 120;

  private record TrackedKey(Key key, int partitionIndex, KeyClients clients, KeyOracle oracle) {}

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final SplittableRandom random;
  private final RequestSender sender;
  private final EnabledFaults faults;
  private final DataLossLog dataLosses;
  private final Duration gracePeriod;
  private final String keyPrefix;
  private final List<TrackedKey> keys = new ArrayList<>();

  /** Without new keys, every hint is soon overwritten and no old version is left in one. */
  private final boolean addsKeys;

  /** Rises on every start and stop, which ends the timers of the previous run. */
  private int generation;

  private boolean restartsAfterFaults;

  Workload(
      SimulatedCluster cluster,
      RequestSender sender,
      EnabledFaults faults,
      DataLossLog dataLosses,
      Duration gracePeriod,
      String keyPrefix) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.random = simulator.getRandom().split();
    this.sender = sender;
    this.faults = faults;
    this.dataLosses = dataLosses;
    this.gracePeriod = gracePeriod;
    this.keyPrefix = keyPrefix;
    this.addsKeys = random.nextInt(faults.isEnabled(Fault.REPLICA_SET_OUTAGE) ? 2 : 20) > 0;
    for (int i = addsKeys ? random.nextInt(2, 12) : 1; i > 0; i--) {
      addKey();
    }
    dataLosses.addOldDiskListener(this::recordOldDisk);
    recordOverdueMembers();
  }

  private void recordOverdueMembers() {
    if (cluster.hasScarceDiskSpace()
        && Stream.concat(
                Stream.of(cluster.getView()),
                cluster.getHosts().stream()
                    .filter(SimulatedHost::isRunning)
                    .map(SimulatedHost::getView))
            .anyMatch(view -> view != null && !view.getOverdueNodes().isEmpty())) {
      long nextCheckNanos = simulator.getNanos() + Duration.ofSeconds(1).toNanos();
      keys.forEach(tracked -> tracked.oracle.recordOverdueMember(nextCheckNanos));
    }
    for (NodeId node : cluster.getView().getFences().fencedNodes()) {
      recordOldDisk(cluster.getHost(node).getDisk().getImage());
    }
    simulator.scheduleMillis(1_000, this::recordOverdueMembers);
  }

  private void recordOldDisk(DiskImage image) {
    for (TrackedKey tracked : keys) {
      KeyState state = image.getState(tracked.partitionIndex, tracked.key);
      tracked.oracle.recordOldDisk(getValueNames(state.versions()));
    }
  }

  /** Returns the names of {@code versions}, after the oracle has judged those without a writer. */
  private Set<String> observeValues(TrackedKey tracked, List<Version> versions) {
    for (String value :
        getValueNames(versions.stream().filter(it -> !it.dot().actor().isWriter()).toList())) {
      reportViolation(tracked, versions::toString, tracked.oracle.checkValueWithoutWriter(value));
    }
    return getValueNames(versions);
  }

  void start(long meanIntervalMs) {
    generation++;
    runClients(addsKeys ? meanIntervalMs : 3 * meanIntervalMs);
  }

  void enableRestartsAfterFaults() {
    restartsAfterFaults = true;
  }

  void stop() {
    generation++;
  }

  /** Reads within 100 ms, before repair can hide that a node answers from incomplete data. */
  void readRecentKeys() {
    for (TrackedKey tracked : keys.subList(Math.max(0, keys.size() - HOT_KEY_COUNT), keys.size())) {
      TrackedKey selected = random.nextInt(4) == 0 ? pickRandom(random, keys) : tracked;
      scheduleWhileRunning(random.nextInt(100), () -> sendRead(selected));
    }
  }

  boolean usesKey(Key key) {
    return key.toString().startsWith(keyPrefix);
  }

  /** Checks every replica's copy of every key, and then a quorum read. */
  void checkConvergedState() {
    for (TrackedKey tracked : keys) {
      String name = tracked.key.toString();
      List<SimulatedHost> replicas = cluster.getReplicas(name);
      for (SimulatedHost replica : replicas) {
        KeyState state = replica.getStore().getState(tracked.partitionIndex, tracked.key);
        if (state.vector().countWriterEntries() - state.versions().size()
            >= cluster.getKeyLimits().retainedWriterCount()) {
          faults.counters().increment("copy with markers that a context may omit");
        }
        checkConvergedValues(
            tracked,
            replica,
            "converged replica " + replica + " holds ",
            observeValues(tracked, ConvergenceChecker.getLiveVersions(replica, state)));
      }

      checkConvergedValues(
          tracked,
          replicas.get(0),
          "read after convergence returned ",
          readValues(tracked, replicas.get(0)));
    }
  }

  private Set<String> readValues(TrackedKey tracked, SimulatedHost coordinator) {
    var response = cluster.submitRead(coordinator, tracked.key.toString(), false);
    return observeValues(tracked, cluster.waitForResponse(response).getResult().siblings());
  }

  /** A backup has every write that got {@code OK} before it, in the keys that its page covers. */
  void checkExportedPage(int partitionIndex, BackupPage page, RequestInterval interval) {
    Key lastKey = page.lastKey();
    for (TrackedKey tracked : keys) {
      if (tracked.partitionIndex == partitionIndex
          && (lastKey == null || tracked.key.compareTo(lastKey) <= 0)) {
        Set<String> values = listValues(page, tracked.key);
        reportViolation(
            tracked,
            () -> "a backup with " + interval + " has " + values,
            tracked.oracle.checkDelivered(values, interval));
      }
    }
  }

  void recordRestore(BackupPage page) {
    keys.forEach(it -> it.oracle.recordRestore(listValues(page, it.key), simulator.getNanos()));
  }

  private static Set<String> listValues(BackupPage page, Key key) {
    return getValueNames(
        page.entries().stream()
            .filter(entry -> entry.key().equals(key))
            .flatMap(entry -> entry.state().versions().stream())
            .toList());
  }

  /** Checks each entry of a page of the change feed as a read. */
  void checkChanges(Request request, List<RangeResult.Entry> entries) {
    for (RangeResult.Entry entry : entries) {
      keys.stream()
          .filter(tracked -> tracked.key.equals(entry.key()))
          .forEach(tracked -> handleRead(tracked, request, entry.result()));
    }
  }

  /** Checks the state of a consumer whose last page, from {@code request}, was caught up. */
  void checkCaughtUpConsumer(Request request, Function<Key, List<Version>> siblings) {
    for (TrackedKey tracked : keys) {
      Set<String> values = getValueNames(siblings.apply(tracked.key));
      reportViolation(
          tracked,
          () -> "a caught-up consumer has " + values,
          tracked.oracle.checkDelivered(values, request.interval));
    }
  }

  /** No change reports that an unacknowledged write was lost with its only disk. */
  void checkConvergedConsumer(Function<Key, List<Version>> siblings) {
    for (TrackedKey tracked : keys) {
      String name = tracked.key.toString();
      SimulatedHost host = cluster.getReplicas(name).get(0);
      ReadResult read = cluster.waitForResponse(cluster.submitRead(host, name, false)).getResult();
      Set<String> expected = getValueNames(read.siblings());
      Set<String> values = getValueNames(siblings.apply(tracked.key));
      if (values.equals(expected)) {
        faults.counters().increment("feed key equal to its read");
      } else if (differsOnlyByExpiry(tracked, host, values, expected)) {
        faults.counters().increment("feed key with an expired value");
      } else {
        throw new AssertionError(
            "a consumer ends with %s for key %s, but a read returns %s"
                .formatted(values, name, expected));
      }
    }
  }

  /** No change reports an expiry, and two nodes can disagree about its time. */
  private boolean differsOnlyByExpiry(
      TrackedKey tracked, SimulatedHost host, Set<String> values, Set<String> expected) {
    return Stream.concat(values.stream(), expected.stream())
        .filter(value -> values.contains(value) != expected.contains(value))
        .allMatch(value -> tracked.oracle.mayValueHaveExpired(value, sender.createInstant(host)));
  }

  /** Runs until no replica holds anything of the keys that had only short TTLs and deletes. */
  void waitUntilExpiredKeysAreCollected() {
    int elapsedSeconds = 0;
    for (TrackedKey tracked : keys) {
      if (!tracked.oracle.expiresWithin(KeyClients.MAX_SHORT_TTL_SECONDS)) {
        continue;
      }
      for (SimulatedHost replica : cluster.getReplicas(tracked.key.toString())) {
        Supplier<KeyState> state =
            () -> replica.getStore().getState(tracked.partitionIndex, tracked.key);
        while (!state.get().isEmpty()) {
          if (elapsedSeconds++ == COLLECTION_TIMEOUT_SECONDS) {
            throw new AssertionError(
                "expired key %s is not collected on %s: %s"
                    .formatted(tracked.key, replica, state.get()));
          }
          cluster.runFor(Duration.ofSeconds(1));
        }
      }
      faults.counters().increment("collected key");
    }
  }

  private void checkConvergedValues(
      TrackedKey tracked, SimulatedHost host, String source, Set<String> values) {
    reportViolation(
        tracked,
        () -> source + values,
        tracked.oracle.checkConverged(values, sender.createInstant(host)));
  }

  private TrackedKey addKey() {
    return addKey("{" + keyPrefix.charAt(0) + keys.size() % TAG_COUNT + "}");
  }

  private TrackedKey addKey(String tag) {
    String name = keyPrefix + keys.size() + tag;
    Key key = Key.of(name);
    var tracked =
        new TrackedKey(
            key,
            cluster.getPlacement(name).partitionIndex(),
            new KeyClients(key, random, faults, !addsKeys),
            new KeyOracle(
                gracePeriod,
                cluster.getAbsenceTimeout(),
                relaxation -> faults.counters().increment("relaxation " + relaxation)));
    keys.add(tracked);
    return tracked;
  }

  private TrackedKey addIdleKey() {
    return makeIdle(addKey());
  }

  /** {@code added} is the last key. */
  private TrackedKey makeIdle(TrackedKey added) {
    keys.add(0, keys.remove(keys.size() - 1));
    return added;
  }

  /**
   * Writes a high sequence, and low ones throughout the time in which the key forgets it. With
   * outages of all replicas it mostly writes only one, since a successor would explain its absence.
   */
  private void restartWriter() {
    TrackedKey added = addIdleKey();
    sendWrite(added, added.clients.createHighSequence(), MAX_RETRY_COUNT);
    long delayMs = gracePeriod.plusSeconds(1).toMillis();
    boolean writesOnce = faults.isEnabled(Fault.REPLICA_SET_OUTAGE) && random.nextInt(4) > 0;
    delayMs += writesOnce ? random.nextLong(4_000, 8_000) : 0;
    for (int i = 0; i < RESTARTED_WRITE_COUNT; i++) {
      delayMs += random.nextLong(400);
      if (i == 0 || !writesOnce) {
        scheduleWhileRunning(
            delayMs, () -> sendWrite(added, added.clients.createNextPut(), MAX_RETRY_COUNT));
      }
      scheduleWhileRunning(delayMs + 20, () -> sendRead(added));
    }
  }

  /**
   * Writes a high sequence. If that gets no {@code OK}, one low sequence follows some time after
   * the grace period, so that the high one can reach the replicas late.
   */
  private void restartWriterAfterFault(Request request) {
    TrackedKey added = addIdleKey();
    Write high =
        random.nextBoolean()
            ? added.clients.createHighSequence()
            : added.clients.createPermanentHighSequence();
    WriteAttempt attempt = sendAttempt(added, high, request, null);
    scheduleWhileRunning(
        gracePeriod.toMillis() + random.nextLong(2_000, 16_000),
        () -> {
          if (attempt.isOkBefore(simulator.getNanos())) {
            return;
          }
          sendWrite(added, added.clients.createNextPut(), MAX_RETRY_COUNT);
          for (int i = 1; i <= RESTARTED_WRITE_COUNT; i++) {
            scheduleWhileRunning(
                200L * i,
                () ->
                    sender
                        .openRequest()
                        .ifPresent(
                            it ->
                                sendRangeRead(
                                    added.key,
                                    KeyRange.ofPrefix(
                                        added.key.getOrderHash(), added.key.getBytes(), false),
                                    it)));
            scheduleWhileRunning(200L * i, () -> sendRead(added));
          }
        });
  }

  /**
   * Writes a value and a higher sequence with a short period, in either order. The value's retries
   * fall on both sides of that period's end, and no later write explains their absence.
   */
  private void retryAroundEndOfPeriod() {
    TrackedKey added = addIdleKey();
    Write value = added.clients.createLongLivedPut();
    Write successor = added.clients.createHighSequence();
    scheduleWhileRunning(random.nextLong(2_000), () -> sendWrite(added, value, MAX_RETRY_COUNT));
    scheduleWhileRunning(1_000, () -> sendWrite(added, successor, MAX_RETRY_COUNT));
    for (int i = random.nextInt(1, 5); i > 0; i--) {
      long delayMs = gracePeriod.toMillis() + random.nextLong(10_000);
      scheduleWhileRunning(
          delayMs, () -> sendWrite(added, added.clients.createRetry(value), MAX_RETRY_COUNT));
      scheduleWhileRunning(delayMs + random.nextLong(1_000), () -> sendRead(added));
    }
  }

  /** New keys keep arriving and old ones become idle, so that later writes do not hide a loss. */
  private TrackedKey pickHotKey() {
    if (addsKeys && random.nextInt(20) == 0) {
      return addKey();
    }
    int age = Math.min(random.nextInt(keys.size()), random.nextInt(HOT_KEY_COUNT));
    return random.nextInt(10) == 0 ? pickRandom(random, keys) : keys.get(keys.size() - 1 - age);
  }

  private void runClients(long meanIntervalMs) {
    injectClientFault(pickRandom(random, keys));
    if (restartsAfterFaults && random.nextInt(3) == 0) {
      sender.openRequest().ifPresent(this::restartWriterAfterFault);
    }
    checkDurability(pickRandom(random, keys));
    TrackedKey tracked = pickHotKey();
    if (random.nextInt(16) == 0) {
      sender.openRequest().ifPresent(request -> sendRangeRead(tracked.key, request));
    } else if (random.nextInt(40) == 0) {
      sendWriteBurst(tracked);
    } else if (addsKeys && tracked.clients.acceptsReports() && random.nextInt(6) == 0) {
      sendReport(tracked);
    } else if (random.nextBoolean()) {
      sendRead(tracked);
    } else {
      Write write = tracked.clients.createWrite();
      if (write.record().isDelete() && faults.drawFault(Fault.LATE_RETRY, 0.8)) {
        Write earlier = tracked.clients.pickEarlierWrite();
        scheduleWhileRunning(random.nextLong(12_000), () -> sendWrite(tracked, earlier, 0));
      }
      long delayMs = random.nextInt(20) == 0 ? random.nextInt(1_000) : 0;
      scheduleWhileRunning(delayMs, () -> sendWrite(tracked, write, 0));
    }
    scheduleWhileRunning(random.nextLong(2 * meanIntervalMs), () -> runClients(meanIntervalMs));
  }

  private void injectClientFault(TrackedKey tracked) {
    if (faults.drawFault(Fault.LATE_RETRY, 0.1)) {
      sendWrite(tracked, tracked.clients.pickEarlierWrite(), 0);
    } else if (addsKeys && faults.drawFault(Fault.LATE_RETRY, 0.03)) {
      retryAroundEndOfPeriod();
    } else if (faults.drawFault(Fault.FALLING_SEQUENCE, 0.06)) {
      tracked.clients.lowerSequences();
      sendWrite(tracked, tracked.clients.createWrite(), 0);
    } else if (addsKeys && faults.drawFault(Fault.FALLING_SEQUENCE, 0.01)) {
      restartWriter();
    } else if (faults.drawFault(Fault.NEW_EPOCH, 0.06)) {
      tracked.clients.startNewEpoch();
      sendWrite(tracked, tracked.clients.createWrite(), 0);
    } else if (addsKeys && faults.drawFault(Fault.SHORT_LIVED_KEY, 0.1)) {
      TrackedKey added = addIdleKey();
      for (Write write : added.clients.createPutAndDelete()) {
        scheduleWhileRunning(
            random.nextLong(5_000), () -> sendWrite(added, write, MAX_RETRY_COUNT));
      }
    } else if (faults.drawFault(Fault.LARGE_VALUE, 0.02)) {
      sender.openRequest().ifPresent(request -> sendReadBurst(tracked, request));
    }
  }

  /**
   * Sends a put with {@code latest} as its latest key, often after later ones. Its own key is new,
   * or has the writes of other clients.
   */
  private void sendReport(TrackedKey latest) {
    String name = latest.key.toString();
    String tag = name.substring(name.indexOf('{'));
    List<TrackedKey> others =
        keys.stream().filter(it -> !it.equals(latest) && it.key.toString().endsWith(tag)).toList();
    TrackedKey history =
        others.isEmpty() || random.nextInt(3) == 0
            ? makeIdle(addKey(tag))
            : pickRandom(random, others);
    Write report = latest.clients.createReport(history.clients);
    long delayMs = random.nextInt(3) == 0 ? random.nextInt(3_000) : 0;
    scheduleWhileRunning(delayMs, () -> sendWrite(history, report, 0));
  }

  /** Returns the receiver of the acknowledgement, which holds for the latest key too. */
  private Consumer<WriteOutcome> addLatestAttempt(Write write, Request request) {
    Key latestKey = write.request().latestKey();
    if (latestKey == null) {
      return outcome -> {};
    }
    TrackedKey latest =
        keys.stream().filter(it -> it.key.equals(latestKey)).findAny().orElseThrow();
    WriteAttempt attempt =
        latest.oracle.addLatestAttempt(write.getLatestRecord(), request.interval);
    return outcome -> {
      faults.counters().increment("report " + outcome);
      attempt.recordAcknowledgement(outcome);
      checkDurability(latest);
      scheduleWhileRunning(random.nextInt(3), () -> sendRead(latest));
    };
  }

  /** Writes of one instant share batches, in which a key can occur several times. */
  private void sendWriteBurst(TrackedKey first) {
    for (int i = random.nextInt(2, MAX_WRITE_BURST_SIZE + 1); i > 0; i--) {
      TrackedKey tracked = random.nextBoolean() ? first : pickHotKey();
      boolean isRetry = random.nextInt(4) == 0;
      sendWrite(
          tracked,
          isRetry ? tracked.clients.pickEarlierWrite() : tracked.clients.createWrite(),
          MAX_RETRY_COUNT);
    }
  }

  private void sendWrite(TrackedKey tracked, Write write, int retryCount) {
    sender.openRequest().ifPresent(request -> sendAttempt(tracked, write, request, null));
    if (write.record().writer() != null
        && retryCount < MAX_RETRY_COUNT
        && random.nextInt(10) == 0) {
      scheduleWhileRunning(random.nextInt(2_000), () -> sendWrite(tracked, write, retryCount + 1));
    }
  }

  /** {@code directAttempt} precedes this one, where the Java client would have fallen back. */
  private WriteAttempt sendAttempt(
      TrackedKey tracked, Write write, Request request, @Nullable WriteAttempt directAttempt) {
    WriteAttempt attempt = tracked.oracle.addAttempt(write.record(), request.interval);
    Consumer<WriteOutcome> acknowledgeLatest = addLatestAttempt(write, request);
    request.sendWrite(
        attempt,
        write.request(),
        () -> tracked.oracle.mayHaveUnreplicatedWrite(attempt),
        response -> {
          if (RequestSender.mayBeStored(response)) {
            reportViolation(
                tracked,
                () -> "after the sequence check",
                tracked.oracle.checkPossiblyStored(attempt));
          }
          if (response.isSuccess()) {
            attempt.recordAcknowledgement(response.getResult());
            acknowledgeLatest.accept(response.getResult());
            checkDurability(tracked);
            if (response.getResult() == WriteOutcome.HINTED) {
              tracked.clients.recordHintedWrite();
            }
            if (random.nextInt(4) == 0) {
              scheduleWhileRunning(random.nextInt(3), () -> sendRead(tracked));
            }
          } else if (RequestSender.isSuperseded(response)) {
            if (response.getErrorCode() == ErrorCode.SUPERSEDED) {
              attempt.recordSuperseded();
              if (directAttempt != null && RequestSender.coversDirectAttempt(response)) {
                directAttempt.recordSuperseded();
              }
            }
            reportViolation(
                tracked, response::getErrorMessage, tracked.oracle.checkSuperseded(attempt));
          } else if (response.getErrorMessage().endsWith(DirectClient.NO_RESULT)) {
            scheduleWhileRunning(
                0,
                () ->
                    sender
                        .openRequest()
                        .ifPresent(next -> sendAttempt(tracked, write, next, attempt)));
          }
        });
    return attempt;
  }

  private void checkDurability(TrackedKey tracked) {
    List<DiskContent> disks = new ArrayList<>();
    for (SimulatedHost host : cluster.getHostsAndClones()) {
      KeyState state = host.getDisk().getImage().getState(tracked.partitionIndex, tracked.key);
      disks.add(
          new DiskContent(
              host.toString(), getValueNames(state.versions()), dataLosses.getLastLossNanos(host)));
    }
    disks.sort(Comparator.comparing(disk -> disk.values().isEmpty()));
    reportViolation(
        tracked, disks::toString, tracked.oracle.checkDurability(disks, simulator.getNanos()));
  }

  private void sendReadBurst(TrackedKey tracked, Request first) {
    sendRead(tracked, first);
    for (int i = 1; i < READ_BURST_SIZE; i++) {
      sendRead(tracked, first.openPipelinedRequest());
    }
  }

  private void sendRead(TrackedKey tracked) {
    sender.openRequest().ifPresent(request -> sendRead(tracked, request));
  }

  private void sendRead(TrackedKey tracked, Request request) {
    request.sendRead(
        tracked.key, random.nextInt(5) == 0, result -> handleRead(tracked, request, result));
  }

  /** A page reports the keys that it passes over as having no value. */
  private void sendRangeRead(Key tagKey, Request request) {
    KeyRange range = KeyRange.ofPrefix(tagKey.getOrderHash(), new byte[0], random.nextBoolean());
    sendRangeRead(tagKey, range, request);
  }

  private void sendRangeRead(Key tagKey, KeyRange range, Request request) {
    request.sendRangeRead(
        new RangeQuery(tagKey, range, random.nextInt(1, 6)),
        page -> {
          for (TrackedKey tracked : keys) {
            if (range.endAt(page.lastKey()).contains(tracked.key)) {
              page.entries().stream()
                  .filter(entry -> entry.key().equals(tracked.key))
                  .findFirst()
                  .ifPresentOrElse(
                      entry -> handleRead(tracked, request, entry.result()),
                      () -> checkRead(tracked, request, ReadSource.QUORUM, Set.of()));
            }
          }
        });
  }

  private void handleRead(TrackedKey tracked, Request request, ReadResult result) {
    checkRead(tracked, request, result.source(), observeValues(tracked, result.siblings()));
    tracked.clients.recordRead(result, simulator.getNanos());
  }

  private void checkRead(
      TrackedKey tracked, Request request, ReadSource source, Set<String> values) {
    Optional<String> violation =
        source == ReadSource.QUORUM
            ? tracked.oracle.checkQuorumRead(values, request.interval)
            : tracked.oracle.checkRead(values, request.interval);
    reportViolation(
        tracked,
        () -> source + " read with " + request.interval + " returned " + values,
        violation);
    if (source == ReadSource.QUORUM
        && violation.isEmpty()
        && tracked.oracle.showsRestartedSequence(values)) {
      faults.counters().increment("read of a restarted sequence");
    }
  }

  private void scheduleWhileRunning(long delayMs, Runnable task) {
    int scheduledGeneration = generation;
    simulator.scheduleMillis(
        delayMs,
        () -> {
          if (generation == scheduledGeneration) {
            task.run();
          }
        });
  }

  private void reportViolation(
      TrackedKey tracked, Supplier<String> observation, Optional<String> violation) {
    violation.ifPresent(
        text -> simulator.fail(text + "; key " + tracked.key + ": " + observation.get(), null));
  }
}
