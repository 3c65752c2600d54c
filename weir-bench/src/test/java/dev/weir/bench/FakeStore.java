package dev.weir.bench;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.weir.bench.findings.MissingReplies;
import dev.weir.protocol.Slots;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * An in-memory store with the client protocol's semantics and selectable defects. Requests run on
 * one thread after a random delay, so they overtake each other.
 */
public final class FakeStore implements BenchmarkTarget {
  public enum Defect {
    NONE,
    LOSE_OK_WRITES,
    LOSE_HINTED_WRITES,
    LAST_WRITE_WINS,
    CONTEXT_COVERS_UNSEEN_WRITES,
    IGNORE_DELETES,
    IGNORE_LATEST_KEY,
    CORRUPT_VALUES,
    STALE_READS,
    REFUSE_AS_SUPERSEDED
  }

  public static final int NODE_COUNT = 4;
  static final int PARTITION_COUNT = 8;

  private record Version(long dot, Sibling sibling) {}

  /** Immutable once stored. A context is the state that its read saw. */
  private record KeyState(
      List<Version> versions, Map<String, Long> sequenceByWriter, Set<Long> dots) {
    static final KeyState EMPTY = new KeyState(List.of(), Map.of(), Set.of());
  }

  public final AtomicLong writeCount = new AtomicLong();
  final AtomicLong quorumReadCount = new AtomicLong();
  final AtomicLong localReadCount = new AtomicLong();
  final AtomicLong sequenceReadCount = new AtomicLong();
  public volatile Defect defect = Defect.NONE;

  /** The share of writes that fail, half of them stored all the same; as many are HINTED. */
  public volatile double faultShare;

  /** This node misses writes while set. */
  volatile String isolatedNode = "";

  /** This node is not a replica of any partition, and has deleted its copies. */
  volatile String removedNode = "";

  /** This node answers no local read. */
  volatile String unreachableNode = "";

  /** A caller of {@link #getLocalSequences} blocks until this completes. */
  volatile CompletableFuture<Void> sequenceReadGate = CompletableFuture.completedFuture(null);

  volatile String keyCorruptOnN2 = "";
  volatile String keyLostOnN2 = "";
  volatile String lastKeyOnN2 = "";

  /** If set, the lost key arrives once two reads have found it missing for longer than this. */
  volatile Duration lostKeyDelay;

  private final List<Long> lostKeyReadTimesNanos = new ArrayList<>();
  private final AtomicReference<Runnable> nextLocalReadAction = new AtomicReference<>(() -> {});

  /** Bounds the queue of an open-loop load, behind which a check would starve on a slow host. */
  private final Semaphore writePermits = new Semaphore(256);

  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final Random random = new Random(7);
  private final Map<String, KeyState> states = new HashMap<>();
  private final Map<String, KeyState> previousStates = new HashMap<>();
  private final Map<List<String>, KeyState> outdatedCopies = new HashMap<>();
  private final List<KeyState> contexts = new ArrayList<>();
  private long nextDot;

  @Override
  public void write(Write write, Consumer<String> onReply) {
    writeCount.incrementAndGet();
    writePermits.acquireUninterruptibly();
    schedule(() -> handleWrite(write))
        .whenComplete((reply, failure) -> writePermits.release())
        .thenAccept(onReply);
  }

  private String handleWrite(Write write) {
    if (defect == Defect.REFUSE_AS_SUPERSEDED && random.nextInt(20) == 0) {
      return SUPERSEDED;
    }
    if (defect == Defect.LOSE_OK_WRITES && random.nextInt(20) == 0) {
      return OK;
    }
    if (random.nextDouble() < faultShare) {
      if (random.nextBoolean()) {
        executor.schedule(() -> applyWrite(write), random.nextInt(20), TimeUnit.MILLISECONDS);
      }
      return "UNAVAILABLE";
    }
    if (random.nextDouble() < faultShare) {
      if (defect != Defect.LOSE_HINTED_WRITES) {
        executor.schedule(() -> applyWrite(write), random.nextInt(50), TimeUnit.MILLISECONDS);
      }
      return HINTED;
    }
    return applyWrite(write);
  }

  private String applyWrite(Write write) {
    if (write.latestKey() != null && defect != Defect.IGNORE_LATEST_KEY) {
      applyToKey(write.latestKey(), write);
    }
    return applyToKey(write.key(), write);
  }

  private String applyToKey(byte[] keyBytes, Write write) {
    String key = new String(keyBytes, US_ASCII);
    KeyState state = states.getOrDefault(key, KeyState.EMPTY);
    long storedSequence =
        write.writer() == null ? -1 : state.sequenceByWriter.getOrDefault(write.writer(), -1L);
    // A HINTED write can arrive after its successor. Its value is dropped; its context still
    // applies.
    boolean newVersion = write.sequence() > storedSequence;
    if (write.value() == null && defect == Defect.IGNORE_DELETES) {
      return OK;
    }
    List<Version> versions = new ArrayList<>(state.versions);
    Map<String, Long> sequenceByWriter = new HashMap<>(state.sequenceByWriter);
    if (newVersion && write.writer() != null) {
      versions.removeIf(version -> write.writer().equals(version.sibling.writer()));
      sequenceByWriter.put(write.writer(), write.sequence());
    }
    if (write.context() != null) {
      Set<Long> seenDots = contexts.get(Integer.parseInt(write.context())).dots;
      versions.removeIf(
          version ->
              seenDots.contains(version.dot) || defect == Defect.CONTEXT_COVERS_UNSEEN_WRITES);
    }
    if (newVersion && defect == Defect.LAST_WRITE_WINS) {
      versions.clear();
    }
    if (newVersion && write.value() != null) {
      versions.add(
          new Version(nextDot++, new Sibling(write.value(), write.writer(), write.sequence())));
    }
    Set<Long> dots = new HashSet<>(versions.stream().map(Version::dot).toList());
    previousStates.put(key, state);
    if (getReplicaNames(write.key()).join().contains("n2")) {
      lastKeyOnN2 = key;
    }
    states.put(key, new KeyState(versions, sequenceByWriter, dots));
    for (int node = 0; node < NODE_COUNT; node++) {
      if (isolatedNode.equals("n" + node)) {
        outdatedCopies.putIfAbsent(List.of(isolatedNode, key), state);
      } else {
        outdatedCopies.remove(List.of("n" + node, key));
      }
    }
    return write.sequence() < storedSequence ? SUPERSEDED : OK;
  }

  /** Gives every node the writes that it missed. */
  void repairReplicas() {
    executor.execute(outdatedCopies::clear);
  }

  /** Loses all data, as a power loss without durable writes would. */
  public void clearData() {
    executor.execute(states::clear);
  }

  @Override
  public CompletableFuture<ReadResult> get(byte[] key) {
    return getAll(List.of(key)).thenApply(results -> results.get(0));
  }

  @Override
  public CompletableFuture<List<ReadResult>> getAll(List<byte[]> keys) {
    quorumReadCount.incrementAndGet();
    return schedule(() -> keys.stream().map(this::readQuorum).toList());
  }

  private ReadResult readQuorum(byte[] key) {
    if (random.nextDouble() < faultShare) {
      return ReadResult.ofError("UNAVAILABLE");
    }
    Map<String, KeyState> source = defect == Defect.STALE_READS ? previousStates : states;
    return createResult(source.getOrDefault(new String(key, US_ASCII), KeyState.EMPTY));
  }

  private ReadResult createResult(KeyState state) {
    contexts.add(state);
    return new ReadResult(
        OK,
        Integer.toString(contexts.size() - 1),
        state.versions.stream().map(version -> copySibling(version.sibling)).toList());
  }

  private Sibling copySibling(Sibling sibling) {
    byte[] value = sibling.value().clone();
    if (defect == Defect.CORRUPT_VALUES) {
      value[random.nextInt(value.length)] ^= 1;
    }
    return new Sibling(value, sibling.writer(), sibling.sequence());
  }

  @Override
  public CompletableFuture<ReadResult> getLocal(String nodeName, byte[] key) {
    localReadCount.incrementAndGet();
    if (nodeName.equals(unreachableNode)) {
      return CompletableFuture.completedFuture(ReadResult.ofError("UNAVAILABLE"));
    }
    return schedule(
        () -> {
          ReadResult result = createResult(getCopy(nodeName, key));
          if (nodeName.equals("n2") && new String(key, US_ASCII).equals(keyCorruptOnN2)) {
            result.siblings().forEach(sibling -> sibling.value()[sibling.value().length - 1] ^= 1);
          }
          return result;
        });
  }

  @Override
  public CompletableFuture<long[]> getLocalSequences(String nodeName, List<byte[]> keys) {
    sequenceReadCount.addAndGet(keys.size());
    sequenceReadGate.join();
    if (nodeName.equals(unreachableNode)) {
      return CompletableFuture.failedFuture(new IllegalStateException("connection refused"));
    }
    return schedule(
        () ->
            keys.stream()
                .mapToLong(
                    key ->
                        getCopy(nodeName, key).versions.stream()
                            .mapToLong(version -> version.sibling.sequence())
                            .max()
                            .orElse(-1))
                .toArray());
  }

  /** Before the next local read, the store stops for {@code seconds} and runs {@code action}. */
  void pauseAtNextLocalRead(double seconds, Runnable action) {
    nextLocalReadAction.set(
        () -> {
          long endNanos = System.nanoTime() + (long) (seconds * 1e9);
          Waits.waitUntil(() -> System.nanoTime() - endNanos >= 0);
          action.run();
        });
  }

  /** The second late read was also sent late, because it follows the reply to the first. */
  private void recordLostKeyRead() {
    lostKeyReadTimesNanos.add(System.nanoTime());
    int count = lostKeyReadTimesNanos.size();
    if (lostKeyDelay != null
        && count > 1
        && lostKeyReadTimesNanos.get(count - 2) - lostKeyReadTimesNanos.get(0)
            > lostKeyDelay.toNanos()) {
      keyLostOnN2 = "";
    }
  }

  private KeyState getCopy(String nodeName, byte[] key) {
    nextLocalReadAction.getAndSet(() -> {}).run();
    String name = new String(key, US_ASCII);
    if (nodeName.equals(removedNode)) {
      return KeyState.EMPTY;
    }
    if (nodeName.equals("n2") && name.equals(keyLostOnN2)) {
      recordLostKeyRead();
      return KeyState.EMPTY;
    }
    return outdatedCopies.getOrDefault(
        List.of(nodeName, name), states.getOrDefault(name, KeyState.EMPTY));
  }

  @Override
  public CompletableFuture<List<String>> getReplicaNames(byte[] key) {
    int first = Slots.getSlot(key) / (Slots.SLOT_COUNT / PARTITION_COUNT);
    return CompletableFuture.completedFuture(
        IntStream.range(first, first + NODE_COUNT)
            .mapToObj(node -> "n" + node % NODE_COUNT)
            .filter(name -> !name.equals(removedNode))
            .limit(3)
            .toList());
  }

  /** Each node reports 5 microseconds of CPU time per write. */
  @Override
  public List<CompletableFuture<NodeInfo>> getNodeInfos() {
    return IntStream.range(0, NODE_COUNT)
        .mapToObj(
            node -> new NodeInfo("n" + node, 1, PARTITION_COUNT, writeCount.get() * 5e-6, 1000))
        .map(CompletableFuture::completedFuture)
        .toList();
  }

  @Override
  public MissingReplies getMissingReplies() {
    return MissingReplies.NONE;
  }

  private <T> CompletableFuture<T> schedule(Supplier<T> request) {
    return CompletableFuture.supplyAsync(
        request, task -> executor.schedule(task, random.nextInt(2000), TimeUnit.MICROSECONDS));
  }

  /** Does nothing, so that several commands can use one store. */
  @Override
  public void close() {}

  public void shutDown() {
    executor.shutdownNow();
  }
}
