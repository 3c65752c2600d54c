package dev.weir.cli.fault;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RingHistoryTest {
  private final RingHistory history = new RingHistory();

  private void recordRing(String node, int ringEpoch, int partitionEpoch, String... replicas) {
    var partition = Map.of("index", 0, "epoch", partitionEpoch, "replicas", List.of(replicas));
    history.recordRing(
        node,
        new ObjectMapper()
            .valueToTree(Map.of("epoch", ringEpoch, "partitions", List.of(partition))));
  }

  @Test
  void acceptsOwnersThatChangeWithTheEpoch() {
    recordRing("n0", 1, 1, "a", "b", "c");
    recordRing("n0", 2, 2, "a", "b", "d");
    recordRing("n1", 1, 1, "c", "b", "a");
    assertThat(history.getResult()).isEqualTo(new RingHistory.Result(2, 2, List.of()));
  }

  @Test
  void detectsTwoReplicaSetsInOneRingEpoch() {
    recordRing("n0", 5, 3, "a", "b", "c");
    recordRing("n1", 5, 4, "a", "b", "d");
    assertThat(history.getResult().conflicts()).singleElement().asString().contains("ring epoch 5");
  }

  @Test
  void detectsTwoReplicaSetsInOnePartitionEpoch() {
    recordRing("n0", 5, 3, "a", "b", "c");
    recordRing("n0", 6, 3, "a", "b", "d");
    assertThat(history.getResult().conflicts())
        .singleElement()
        .asString()
        .contains("partition epoch 3");
  }

  @Test
  void detectsRepeatedReplica() {
    recordRing("n0", 1, 1, "a", "b", "b");
    assertThat(history.getResult().conflicts()).hasSize(1);
  }
}
