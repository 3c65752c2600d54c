package dev.weir.core.cluster.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.weir.core.net.NodeId;
import dev.weir.core.store.BlobStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RecoveryFencesTest {
  private static final NodeId LEADER = new NodeId("leader");

  private record MapBlobStore(Map<String, byte[]> blobs) implements BlobStore {
    MapBlobStore() {
      this(new HashMap<>());
    }

    @Override
    public byte[] get(String name) {
      return blobs.get(name);
    }

    @Override
    public CompletableFuture<Void> put(String name, byte[] content) {
      blobs.put(name, content);
      return CompletableFuture.completedFuture(null);
    }
  }

  @Test
  void delayedRequestOfEarlierRecoveryDoesNotCancelLaterFence() {
    long earlierFenceId = 1_001;
    long laterFenceId = 7_777;
    var leaderFences = new RecoveryFences(new MapBlobStore());
    assertThat(leaderFences.recordReceivedFence(earlierFenceId)).isTrue();

    var followerBlobs = new MapBlobStore();
    var followerFences = new RecoveryFences(followerBlobs);
    followerFences.fenceNodes(List.of(LEADER), laterFenceId).join();
    followerFences.fenceNodes(List.of(LEADER), earlierFenceId).join();

    long fenceIdAfterRestart = new RecoveryFences(followerBlobs).getFenceId(LEADER);
    assertThat(leaderFences.recordReceivedFence(fenceIdAfterRestart)).isTrue();
    assertThat(leaderFences.recordReceivedFence(followerFences.getFenceId(LEADER))).isFalse();
  }
}
