package dev.weir.core.cluster.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.weir.core.cluster.metadata.RaftJson.ViewUpdate;
import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.net.NodeId;
import dev.weir.core.ring.Voter;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.SnapshotChunk;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class RaftJsonTest {
  private static final String STORED_STATE =
      """
      {"term": 4, "votedFor": MEMBER, "initialMembers": [MEMBER],
       "snapshot": {"term": 3, "index": 50, "operation": {"@type": "view", "bytes": "Bw=="},
         "snapshotChunkIndex": 0, "snapshotChunkCount": 1,
         "groupMembersView": {"logIndex": 9, "members": [MEMBER], "votingMembers": [MEMBER]}},
       "entries": [
         {"term": 4, "index": 51, "operation": {"@type": "view", "bytes": "CA=="}},
         {"term": 4, "index": 52, "operation": {"@type": "members", "members": [MEMBER],
           "votingMembers": [MEMBER], "endpoint": MEMBER, "mode": "ADD_LEARNER"}}]}
      """
          .replace("MEMBER", "{\"voter\": {\"node\": \"n1\", \"generation\": 2}}");

  record NewerViewUpdate(byte[] bytes, String addedField) {}

  /** A MicroRaft upgrade that renames a property would drop it silently. */
  @Test
  void storedStateHasEveryPropertyOfItsFormat() throws IOException {
    var member = new RaftMember(new Voter(new NodeId("n1"), 2));
    List<RaftEndpoint> members = List.of(member);
    var factory = new DefaultRaftModelFactory();
    SnapshotChunk snapshot =
        factory
            .createSnapshotChunkBuilder()
            .setIndex(50)
            .setTerm(3)
            .setOperation(new ViewUpdate(new byte[] {7}))
            .setSnapshotChunkIndex(0)
            .setSnapshotChunkCount(1)
            .setGroupMembersView(
                factory
                    .createRaftGroupMembersViewBuilder()
                    .setLogIndex(9)
                    .setMembers(members)
                    .setVotingMembers(members)
                    .build())
            .build();
    Object change =
        factory
            .createUpdateRaftGroupMembersOpBuilder()
            .setMembers(members)
            .setVotingMembers(members)
            .setEndpoint(member)
            .setMode(MembershipChangeMode.ADD_LEARNER)
            .build();
    var state =
        new RaftState(
            4,
            member,
            List.of(member),
            snapshot,
            List.of(
                factory
                    .createLogEntryBuilder()
                    .setIndex(51)
                    .setTerm(4)
                    .setOperation(new ViewUpdate(new byte[] {8}))
                    .build(),
                factory
                    .createLogEntryBuilder()
                    .setIndex(52)
                    .setTerm(4)
                    .setOperation(change)
                    .build()));
    Codec<RaftState> codec = RaftJson.createCodec(RaftState.class);
    ByteBuf stored = Unpooled.buffer();
    Wire.writeBytes(stored, STORED_STATE.getBytes(UTF_8));
    JsonNode expected = new ObjectMapper().readTree(STORED_STATE);

    assertThat(encodeAsTree(codec, state)).isEqualTo(expected);
    assertThat(encodeAsTree(codec, codec.decode(stored))).isEqualTo(expected);
  }

  private static JsonNode encodeAsTree(Codec<RaftState> codec, RaftState state) throws IOException {
    return new ObjectMapper().readTree(Wire.readBytes(Wire.wrapBytes(codec.toBytes(state))));
  }

  @Test
  void ignoresAFieldOfANewerReleaseAsTheDefaultCodecDoes() {
    byte[] encoded =
        Codec.json(NewerViewUpdate.class).toBytes(new NewerViewUpdate(new byte[] {7}, "added"));

    assertThat(RaftJson.createCodec(ViewUpdate.class).fromBytes(encoded).bytes())
        .containsExactly(7);
    assertThat(Codec.json(ViewUpdate.class).fromBytes(encoded).bytes()).containsExactly(7);
  }
}
