package dev.weir.core.cluster.metadata;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import dev.weir.core.codec.Codec;
import io.microraft.RaftEndpoint;
import io.microraft.model.impl.groupop.DefaultUpdateRaftGroupMembersOpOrBuilder;
import io.microraft.model.impl.log.DefaultLogEntryOrBuilder;
import io.microraft.model.impl.log.DefaultRaftGroupMembersViewOrBuilder;
import io.microraft.model.impl.log.DefaultSnapshotChunkOrBuilder;
import io.microraft.model.impl.message.DefaultAppendEntriesFailureResponseOrBuilder;
import io.microraft.model.impl.message.DefaultAppendEntriesRequestOrBuilder;
import io.microraft.model.impl.message.DefaultAppendEntriesSuccessResponseOrBuilder;
import io.microraft.model.impl.message.DefaultInstallSnapshotRequestOrBuilder;
import io.microraft.model.impl.message.DefaultInstallSnapshotResponseOrBuilder;
import io.microraft.model.impl.message.DefaultPreVoteRequestOrBuilder;
import io.microraft.model.impl.message.DefaultPreVoteResponseOrBuilder;
import io.microraft.model.impl.message.DefaultTriggerLeaderElectionRequestOrBuilder;
import io.microraft.model.impl.message.DefaultVoteRequestOrBuilder;
import io.microraft.model.impl.message.DefaultVoteResponseOrBuilder;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.RaftMessage;

/** Serializes MicroRaft's model as JSON, through the getters and setters of its default classes. */
public final class RaftJson {
  /** The operation of a log entry or snapshot: a {@link ViewCodec} update, or empty for none. */
  record ViewUpdate(byte[] bytes) {}

  @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
  @JsonSubTypes({
    @JsonSubTypes.Type(name = "append", value = DefaultAppendEntriesRequestOrBuilder.class),
    @JsonSubTypes.Type(
        name = "appendSuccess",
        value = DefaultAppendEntriesSuccessResponseOrBuilder.class),
    @JsonSubTypes.Type(
        name = "appendFailure",
        value = DefaultAppendEntriesFailureResponseOrBuilder.class),
    @JsonSubTypes.Type(name = "snapshot", value = DefaultInstallSnapshotRequestOrBuilder.class),
    @JsonSubTypes.Type(
        name = "snapshotResponse",
        value = DefaultInstallSnapshotResponseOrBuilder.class),
    @JsonSubTypes.Type(name = "preVote", value = DefaultPreVoteRequestOrBuilder.class),
    @JsonSubTypes.Type(name = "preVoteResponse", value = DefaultPreVoteResponseOrBuilder.class),
    @JsonSubTypes.Type(name = "vote", value = DefaultVoteRequestOrBuilder.class),
    @JsonSubTypes.Type(name = "voteResponse", value = DefaultVoteResponseOrBuilder.class),
    @JsonSubTypes.Type(
        name = "triggerElection",
        value = DefaultTriggerLeaderElectionRequestOrBuilder.class)
  })
  interface MessageMixIn {}

  interface EntryMixIn {
    @JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
    @JsonSubTypes({
      @JsonSubTypes.Type(name = "view", value = ViewUpdate.class),
      @JsonSubTypes.Type(name = "members", value = DefaultUpdateRaftGroupMembersOpOrBuilder.class)
    })
    Object getOperation();
  }

  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .registerModule(
              new SimpleModule()
                  .addAbstractTypeMapping(RaftEndpoint.class, RaftMember.class)
                  .addAbstractTypeMapping(LogEntry.class, DefaultLogEntryOrBuilder.class)
                  .addAbstractTypeMapping(SnapshotChunk.class, DefaultSnapshotChunkOrBuilder.class)
                  .addAbstractTypeMapping(
                      RaftGroupMembersView.class, DefaultRaftGroupMembersViewOrBuilder.class))
          .addMixIn(RaftMessage.class, MessageMixIn.class)
          .addMixIn(BaseLogEntry.class, EntryMixIn.class);

  private RaftJson() {}

  public static <T> Codec<T> createCodec(Class<T> type) {
    return Codec.json(MAPPER, type);
  }
}
