package dev.weir.core.request.replica;

import dev.weir.core.clock.StampState;
import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.MessageType;
import dev.weir.core.net.NodeId;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.store.ApplyResult;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Actor;
import dev.weir.core.version.Dot;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.core.version.ReadTime;
import dev.weir.core.version.Version;
import dev.weir.protocol.Limits;
import dev.weir.protocol.SupersededTerm;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The messages between a coordinator and a replica. */
public final class ReplicaProtocol {
  /** The epoch of a reply that must not count towards a quorum. */
  public static final long NO_EPOCH = -1;

  private static final ApplyResult.Status[] RESULT_STATUSES = ApplyResult.Status.values();
  private static final SupersededTerm[] TERMS = SupersededTerm.values();
  private static final Codec<List<Dot>> DOTS_CODEC =
      Codec.listOf(Codec.of(ReplicaProtocol::encodeDot, ReplicaProtocol::decodeDot));

  /**
   * One client write.
   *
   * @param latestKey a second key of the partition that gets the value without a TTL, or null
   * @param isSpare whether a replica has already stored the write. The recipient applies it as a
   *     hint, and may refuse it to save space.
   * @param holderEpoch that of the partition's former holders in the coordinator's view
   */
  public record Write(
      long requestId,
      int partitionIndex,
      Key key,
      @Nullable Key latestKey,
      KeyState delta,
      boolean isSpare,
      long holderEpoch) {
    private static final int IS_SPARE = 1;
    private static final int HAS_LATEST_KEY = 2;
    private static final int FLAG_BITS = 2;

    private void encode(ByteBuf output) {
      output.writeLong(requestId).writeShort(partitionIndex);
      Wire.writeVarLong(
          output,
          holderEpoch << FLAG_BITS
              | (isSpare ? IS_SPARE : 0)
              | (latestKey == null ? 0 : HAS_LATEST_KEY));
      Key.CODEC.encode(key, output);
      if (latestKey != null) {
        Key.CODEC.encode(latestKey, output);
      }
      KeyStateCodec.WITH_VALUES.encode(delta, output);
    }

    private static Write decode(ByteBuf input) {
      long requestId = input.readLong();
      int partitionIndex = input.readUnsignedShort();
      long epochAndFlags = Wire.readVarLong(input);
      Key key = Key.CODEC.decode(input);
      Key latestKey = (epochAndFlags & HAS_LATEST_KEY) == 0 ? null : Key.CODEC.decode(input);
      KeyState delta = KeyStateCodec.WITH_VALUES.decode(input);
      if (delta.versions().size() != 1) {
        throw new IllegalArgumentException("a write has versionCount=" + delta.versions().size());
      }
      Version version = delta.versions().get(0);
      if (latestKey != null
          && (latestKey.getSlot() != key.getSlot()
              || version.value() == null
              || !version.dot().actor().isWriter())) {
        throw new IllegalArgumentException(
            "a write with a latest key needs one slot, a value and a writer");
      }

      return new Write(
          requestId,
          partitionIndex,
          key,
          latestKey,
          delta,
          (epochAndFlags & IS_SPARE) != 0,
          epochAndFlags >>> FLAG_BITS);
    }
  }

  /** The only nodes whose copies count, in a later view than that of a {@link Write}. */
  public record NewerHolders(long holderEpoch, List<NodeId> nodes) {
    private static final Codec<NewerHolders> CODEC =
        Codec.of(
            (holders, output) -> {
              Wire.writeVarLong(output, holders.holderEpoch);
              NodeId.LIST_CODEC.encode(holders.nodes, output);
            },
            input -> new NewerHolders(Wire.readVarLong(input), NodeId.LIST_CODEC.decode(input)));
  }

  /**
   * The answer to a {@link Write}.
   *
   * @param epoch the replica's durable placement epoch when the write became durable
   * @param stamps null unless the node refused the write for its stamp or horizon
   * @param fenceEpoch the copy counts only in a view of at least this epoch
   */
  public record WriteReply(
      long requestId,
      long epoch,
      ApplyResult result,
      PriorAttemptOutcome effect,
      @Nullable StampState stamps,
      long fenceEpoch,
      @Nullable NewerHolders holders) {
    private static final int HAS_HOLDERS = 0x40;
    private static final int HAS_FENCE_EPOCH = 0x80;
    private static final List<PriorAttemptOutcome> EFFECTS = List.of(PriorAttemptOutcome.values());

    private void encode(ByteBuf output) {
      encodeResult(result, output.writeLong(requestId).writeLong(epoch));

      output.writeByte(
          effect.ordinal() << 1
              | (stamps == null ? 0 : 1)
              | (holders == null ? 0 : HAS_HOLDERS)
              | (fenceEpoch == 0 ? 0 : HAS_FENCE_EPOCH));
      if (holders != null) {
        NewerHolders.CODEC.encode(holders, output);
      }
      if (fenceEpoch != 0) {
        Wire.writeVarLong(output, fenceEpoch);
      }
      if (stamps != null) {
        StampState.CODEC.encode(stamps, output);
      }
    }

    private static WriteReply decode(ByteBuf input) {
      long requestId = input.readLong();
      long epoch = input.readLong();
      ApplyResult result = decodeResult(input);
      int flags = input.readUnsignedByte();
      NewerHolders holders = (flags & HAS_HOLDERS) == 0 ? null : NewerHolders.CODEC.decode(input);
      long fenceEpoch = (flags & HAS_FENCE_EPOCH) == 0 ? 0 : Wire.readVarLong(input);
      flags &= ~(HAS_FENCE_EPOCH | HAS_HOLDERS);
      if (flags >> 1 >= EFFECTS.size()) {
        throw new IllegalArgumentException("a write reply has unknown flags=" + flags);
      }
      StampState stamps = (flags & 1) == 0 ? null : StampState.CODEC.decode(input);
      return new WriteReply(
          requestId, epoch, result, EFFECTS.get(flags >> 1), stamps, fenceEpoch, holders);
    }
  }

  /**
   * The answer to {@link #CHECK_SEQUENCE}.
   *
   * @param epoch the placement epoch in which the copy counted throughout the lookup
   * @param refusal null unless the copy has replaced the write
   * @param needsAllReplicas see {@link ReadStatus#NEEDS_ALL_REPLICAS}
   */
  public record SequenceReply(long epoch, @Nullable ApplyResult refusal, boolean needsAllReplicas) {

    private static final int HAS_REFUSAL = 1;
    private static final int NEEDS_ALL_REPLICAS = 2;

    private void encode(ByteBuf output) {
      output
          .writeLong(epoch)
          .writeByte(
              (refusal == null ? 0 : HAS_REFUSAL) | (needsAllReplicas ? NEEDS_ALL_REPLICAS : 0));
      if (refusal != null) {
        encodeResult(refusal, output);
      }
    }

    private static SequenceReply decode(ByteBuf input) {
      long epoch = input.readLong();
      int flags = input.readByte();
      return new SequenceReply(
          epoch,
          (flags & HAS_REFUSAL) == 0 ? null : decodeResult(input),
          (flags & NEEDS_ALL_REPLICAS) != 0);
    }
  }

  /**
   * The request of {@link #CHECK_CONTEXT}.
   *
   * @param requestsRepair whether the replica also offers its state of the key to the other owners
   */
  public record ContextCheck(KeyEntry write, boolean requestsRepair) {
    private void encode(ByteBuf output) {
      KeyEntry.METADATA_CODEC.encode(write, output);
      output.writeBoolean(requestsRepair);
    }

    private static ContextCheck decode(ByteBuf input) {
      return new ContextCheck(KeyEntry.METADATA_CODEC.decode(input), input.readBoolean());
    }
  }

  /**
   * The answer to a {@link ContextCheck}.
   *
   * @param holdsEntries whether the copy durably holds the other writers' entries in the context
   */
  public record ContextReply(SequenceReply sequence, boolean holdsEntries) {
    private void encode(ByteBuf output) {
      sequence.encode(output);
      output.writeBoolean(holdsEntries);
    }

    private static ContextReply decode(ByteBuf input) {
      return new ContextReply(SequenceReply.decode(input), input.readBoolean());
    }
  }

  /**
   * Larger values than {@code maxValueBytes} in total are not sent. A copy that is not caught up is
   * read only if the request {@code allowsStale}.
   *
   * @param time null except in {@link #LIVE_READ}
   * @param knownDots the values that the coordinator already has; empty without a {@code time}
   */
  public record Read(
      long requestId,
      int partitionIndex,
      Key key,
      long maxValueBytes,
      boolean allowsStale,
      @Nullable ReadTime time,
      List<Dot> knownDots) {
    Predicate<Version> createValueFilter() {
      if (time == null) {
        return version -> true;
      }
      Set<Dot> known = Set.copyOf(knownDots);
      Predicate<Version> isLive = time::isLive;
      return isLive.and(version -> !known.contains(version.dot()));
    }

    private void encode(ByteBuf output) {
      Key.CODEC.encode(key, output.writeLong(requestId).writeShort(partitionIndex));
      Wire.writeVarLong(output, maxValueBytes);
      output.writeBoolean(allowsStale);
      if (time != null) {
        ReadTime.CODEC.encode(time, output);
        DOTS_CODEC.encode(knownDots, output);
      }
    }

    private static Read decode(ByteBuf input, boolean hasTime) {
      return new Read(
          input.readLong(),
          input.readUnsignedShort(),
          Key.CODEC.decode(input),
          Wire.readVarLong(input),
          input.readBoolean(),
          hasTime ? ReadTime.CODEC.decode(input) : null,
          hasTime ? DOTS_CODEC.decode(input) : List.of());
    }
  }

  /** The request of {@link #READ_VALUES}. */
  public record ValueRead(Key key, List<Dot> dots) {
    /** The limit for the sum of the requested values. */
    public static final long MAX_VALUE_BYTES = Limits.MAX_VALUE_BYTES;

    private void encode(ByteBuf output) {
      Key.CODEC.encode(key, output);
      DOTS_CODEC.encode(dots, output);
    }

    private static ValueRead decode(ByteBuf input) {
      return new ValueRead(Key.CODEC.decode(input), DOTS_CODEC.decode(input));
    }
  }

  /** The ordinal is part of the peer format. */
  public enum ReadStatus {
    CAUGHT_UP,
    /** The state may lack acknowledged writes, so it serves only a stale read. */
    NOT_CAUGHT_UP,
    FAILED,
    /**
     * The copy has no disk space to catch up. It counts only together with all other replicas,
     * whose merge is the state that its catch-up would produce.
     */
    NEEDS_ALL_REPLICAS
  }

  /**
   * The answer to a {@link Read}.
   *
   * @param watermarkMs a watermark to which the copy was complete throughout the read
   * @param omittedBytes 0, or the size of the values if they exceed the read's limit; {@code state}
   *     is then empty and says nothing about the key
   */
  public record ReadReply(
      long requestId,
      long epoch,
      ReadStatus status,
      long watermarkMs,
      KeyState state,
      long omittedBytes) {
    private static final ReadStatus[] STATUSES = ReadStatus.values();

    private static Codec<ReadReply> createCodec(KeyStateCodec stateCodec) {
      return Codec.of(
          (reply, output) -> reply.encode(output, stateCodec), input -> decode(input, stateCodec));
    }

    private void encode(ByteBuf output, KeyStateCodec stateCodec) {
      output.writeLong(requestId).writeLong(epoch).writeByte(status.ordinal());
      Wire.writeVarLong(output, watermarkMs);
      stateCodec.encode(state, output);
      Wire.writeVarLong(output, omittedBytes);
    }

    private static ReadReply decode(ByteBuf input, KeyStateCodec stateCodec) {
      return new ReadReply(
          input.readLong(),
          input.readLong(),
          Wire.readEnum(input, STATUSES),
          Wire.readVarLong(input),
          stateCodec.decode(input),
          Wire.readVarLong(input));
    }
  }

  public static final MessageType<Write> WRITE =
      new MessageType<>(
          1,
          TrafficClass.FOREGROUND,
          MessageSafety.CLIENT_REQUEST,
          Codec.of(Write::encode, Write::decode));

  public static final MessageType<List<WriteReply>> WRITE_REPLY =
      new MessageType<>(
          2,
          TrafficClass.FOREGROUND,
          MessageSafety.REPLICA_ACKNOWLEDGEMENT,
          Codec.listOf(Codec.of(WriteReply::encode, WriteReply::decode)));

  public static final MessageType<Read> READ =
      new MessageType<>(
          3,
          TrafficClass.FOREGROUND,
          MessageSafety.CLIENT_REQUEST,
          Codec.of(Read::encode, input -> Read.decode(input, false)));

  public static final MessageType<ReadReply> READ_REPLY =
      new MessageType<>(
          4,
          TrafficClass.FOREGROUND,
          MessageSafety.READ_QUORUM,
          ReadReply.createCodec(KeyStateCodec.WITH_VALUES));

  /** {@link #READ_REPLY} on a connection where it cannot fill the send buffer of the writes. */
  static final MessageType<ReadReply> LARGE_READ_REPLY =
      new MessageType<>(
          READ_REPLY.id(), TrafficClass.RANGE, READ_REPLY.safety(), READ_REPLY.codec());

  /**
   * Asks for all metadata of a large key, and for the values that are live at the read's time. The
   * reply has none of those if they exceed the limit, and its {@code omittedBytes} is 0.
   */
  public static final MessageType<Read> LIVE_READ =
      new MessageType<>(
          13,
          TrafficClass.FOREGROUND,
          MessageSafety.CLIENT_REQUEST,
          Codec.of(Read::encode, input -> Read.decode(input, true)));

  public static final MessageType<ReadReply> LIVE_READ_REPLY =
      new MessageType<>(
          14,
          TrafficClass.RANGE,
          MessageSafety.READ_QUORUM,
          ReadReply.createCodec(KeyStateCodec.WITH_LOADED_VALUES));

  /**
   * Returns those of the requested values that the node still holds. It says nothing about the
   * key's state.
   */
  public static final RpcMethod<ValueRead, KeyState> READ_VALUES =
      new RpcMethod<>(
          15,
          "value read",
          TrafficClass.RANGE,
          MessageSafety.CONTROL,
          MessageSafety.REPLICA_DATA,
          Codec.of(ValueRead::encode, ValueRead::decode),
          KeyStateCodec.WITH_VALUES);

  /** A full window of such replies takes half of the default send buffer. */
  static final long MAX_SMALL_READ_REPLY_BYTES = 2048;

  /** The response says whether the state was stored. */
  public static final RpcMethod<KeyEntry, Boolean> READ_REPAIR =
      new RpcMethod<>(
          5,
          "read repair",
          TrafficClass.BACKGROUND,
          MessageSafety.CONTROL,
          MessageSafety.CONTROL,
          KeyEntry.VALUES_CODEC,
          Codec.BOOLEAN);

  /** Durably merges a refused write, of which the higher sequence leaves at most the entry. */
  public static final RpcMethod<KeyEntry, Boolean> MERGE_ENTRY =
      new RpcMethod<>(
          8,
          "entry merge",
          TrafficClass.FOREGROUND,
          MessageSafety.CLIENT_REQUEST,
          MessageSafety.REPLICA_ACKNOWLEDGEMENT,
          KeyEntry.VALUES_CODEC,
          Codec.BOOLEAN);

  /** Asks whether a replica has replaced a write, without storing it. The request has no value. */
  public static final RpcMethod<KeyEntry, SequenceReply> CHECK_SEQUENCE =
      new RpcMethod<>(
          9,
          "sequence check",
          TrafficClass.FOREGROUND,
          MessageSafety.CLIENT_REQUEST,
          MessageSafety.REPLICA_ACKNOWLEDGEMENT,
          KeyEntry.METADATA_CODEC,
          Codec.of(SequenceReply::encode, SequenceReply::decode));

  /**
   * As {@link #CHECK_SEQUENCE}, and also asks whether a replica holds what the context has seen.
   */
  public static final RpcMethod<ContextCheck, ContextReply> CHECK_CONTEXT =
      new RpcMethod<>(
          10,
          "context check",
          TrafficClass.FOREGROUND,
          MessageSafety.CLIENT_REQUEST,
          MessageSafety.REPLICA_ACKNOWLEDGEMENT,
          Codec.of(ContextCheck::encode, ContextCheck::decode),
          Codec.of(ContextReply::encode, ContextReply::decode));

  /** Returns an owner's state of a key, without values. */
  public static final RpcMethod<Key, KeyState> READ_METADATA =
      new RpcMethod<>(
          11,
          "metadata read",
          TrafficClass.FOREGROUND,
          MessageSafety.CLIENT_REQUEST,
          MessageSafety.REPLICA_ACKNOWLEDGEMENT,
          Key.CODEC,
          KeyStateCodec.METADATA);

  private ReplicaProtocol() {}

  private static void encodeDot(Dot dot, ByteBuf output) {
    Wire.writeBytes(output.writeBoolean(dot.actor().isWriter()), dot.actor().id());
    Wire.writeVarLong(output, dot.epoch());
    Wire.writeVarLong(output, dot.sequence());
    output.writeLong(dot.digest());
  }

  private static Dot decodeDot(ByteBuf input) {
    var actor = new Actor(input.readBoolean(), Wire.readBytes(input));
    return new Dot(actor, Wire.readVarLong(input), Wire.readVarLong(input), input.readLong());
  }

  private static void encodeResult(ApplyResult result, ByteBuf output) {
    output.writeByte(result.status().ordinal()).writeByte(result.term().ordinal());
    Wire.writeVarLong(output, result.currentEpoch());
    Wire.writeVarLong(output, result.currentSequence());
  }

  private static ApplyResult decodeResult(ByteBuf input) {
    ApplyResult.Status status = Wire.readEnum(input, RESULT_STATUSES);
    SupersededTerm term = Wire.readEnum(input, TERMS);
    return new ApplyResult(status, Wire.readVarLong(input), Wire.readVarLong(input), term);
  }
}
