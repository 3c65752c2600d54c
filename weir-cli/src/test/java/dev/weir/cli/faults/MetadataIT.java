package dev.weir.cli.faults;

import static dev.weir.cli.faults.Waits.waitForAssertion;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.weir.cli.api.RequestRefusedException;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;

/** Faults of the Raft group that holds membership and ownership. */
class MetadataIT extends Scenario {
  @LongTest
  void readsAndWritesContinueWithoutMetadataQuorum() throws IOException {
    startCluster();
    String spare = nodes.startSpare();
    startLoad();
    List<String> voters = nodes.listVoters();
    String[] majority = toArray(voters.subList(0, voters.size() / 2 + 1));
    String key =
        keys.findKey("k", replicas -> Stream.of(majority).filter(replicas::contains).count() < 2);

    load.beginCheckedPhase("no-quorum");
    nodes.kill(majority);
    nodes.waitForHealthCode("METADATA_QUORUM_LOST");
    assertThatThrownBy(() -> nodes.getApi().post("/v1/nodes/" + spare + "/add"))
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContaining("no leader among the metadata voters");
    keys.writeAll(List.of(key), Keys.FIRST_REPORT);
    keys.assertReadable(List.of(key));
    load.runForSeconds(60);

    nodes.start(majority);
    nodes.waitUntilHealthy();
    nodes.getApi().post("/v1/nodes/" + spare + "/add");
    nodes.waitForTransfers();
    verifyRecovery();
  }

  @LongTest
  void voterWithOldDiskDoesNotUndoMembershipChange() throws IOException {
    checkVoterThatLostState(true);
  }

  @LongTest
  void voterWithEmptyDiskDoesNotUndoMembershipChange() throws IOException {
    checkVoterThatLostState(false);
  }

  /**
   * Three of five voters commit a change. One of them loses it, and then meets only the two that
   * never saw it. Those three are a majority, but must not act as one.
   */
  private void checkVoterThatLostState(boolean hasOldDisk) throws IOException {
    startCluster();
    String spare = nodes.startSpare();
    startLoad();
    List<String> voters = nodes.listVoters();
    assertThat(voters).hasSize(5);
    String damaged = voters.get(2);
    String[] uninformed = toArray(voters.subList(0, 2));
    String[] informed = toArray(voters.subList(3, 5));
    if (hasOldDisk) {
      nodes.backUp(damaged);
      nodes.waitUntilHealthy();
    }

    load.beginPhase("voter-lost-state");
    nodes.kill(uninformed);
    waitForAssertion(() -> nodes.getApi().post("/v1/nodes/" + spare + "/add"));
    nodes.kill(informed);
    if (hasOldDisk) {
      nodes.rollBack(damaged);
    } else {
      nodes.destroy(damaged);
    }
    nodes.start(uninformed);
    nodes.start(damaged);
    assertThatThrownBy(() -> nodes.getApi(damaged).post("/v1/faults/hang-transfer"))
        .isInstanceOf(RequestRefusedException.class)
        .hasMessageContaining("no leader among the metadata voters");
    nodes.start(informed);

    waitForAssertion(() -> nodes.getApi().post("/v1/faults/clear"));
    nodes.waitForTransfers();
    nodes.listNames().forEach(name -> assertThat(nodes.listMembers(name)).contains(spare));
    verifyRecovery();
  }
}
