package dev.weir.core.request.backup;

import dev.weir.core.codec.Codec;
import dev.weir.core.codec.Wire;
import dev.weir.core.net.MessageSafety;
import dev.weir.core.net.RpcMethod;
import dev.weir.core.net.TrafficClass;
import dev.weir.core.request.quorum.ReplicaPage;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.store.KeyPage;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.core.version.PartRequest;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The requests from a {@link BackupCoordinator} to a {@link BackupReplica}. */
final class BackupProtocol {
  /** Covers the queue of a scheduler that runs at its floor rate. */
  static final long TIMEOUT_MS = 20_000;

  static final long MAX_PAGE_BYTES = 512 << 10;

  /**
   * Asks for a prefix of the keys above {@code afterKey} and up to {@code lastKey}; a null bound is
   * the partition's.
   *
   * @param knownEntries states that the reply leaves out
   */
  record ReadRequest(
      int partitionIndex,
      long placementEpoch,
      @Nullable Key afterKey,
      @Nullable Key lastKey,
      List<KeyEntry> knownEntries) {
    boolean contains(Key key) {
      return (afterKey == null || key.compareTo(afterKey) > 0)
          && (lastKey == null || key.compareTo(lastKey) <= 0);
    }
  }

  /** The versions in {@code page} were stamped when the cluster had {@code horizonMs}. */
  record WriteRequest(int partitionIndex, long horizonMs, BackupPage page) {}

  /**
   * All states of {@code reply} are durable.
   *
   * @param equalIndexes those of the request's known entries that the replica has too
   */
  record ReadResponse(ReplicaPage reply, BitSet equalIndexes) {
    ReplicaPage addEqualEntries(List<KeyEntry> knownEntries) {
      List<KeyEntry> entries = new ArrayList<>(reply.page().entries());
      equalIndexes.stream().forEach(index -> entries.add(knownEntries.get(index)));
      entries.sort(Comparator.comparing(KeyEntry::key));
      return new ReplicaPage(
          new KeyPage(entries, reply.page().lastKey()),
          reply.omitsLastKey(),
          reply.needsAllReplicas(),
          reply.watermarkMs());
    }
  }

  record ReadPartRequest(int partitionIndex, long placementEpoch, PartRequest part) {}

  /** A {@link RestoreCheck} with the times of its coordinator. */
  record CheckRequest(RestoreRequest restore, List<KeyEntry> savedEntries) {}

  static final Codec<List<KeyEntry>> METADATA = Codec.listOf(KeyEntry.METADATA_CODEC);

  private static final Codec<ReplicaPage> REPLICA_PAGE =
      ReplicaPage.createCodec(KeyPage.VALUES_CODEC);

  private static final Codec<ReadRequest> READ_REQUEST =
      Codec.of(
          (request, output) -> {
            Wire.writeVarLong(output, request.partitionIndex());
            output.writeLong(request.placementEpoch());
            KeyPage.writeOptionalKey(request.afterKey(), output);
            KeyPage.writeOptionalKey(request.lastKey(), output);
            METADATA.encode(request.knownEntries(), output);
          },
          input ->
              new ReadRequest(
                  Wire.readVarInt(input),
                  input.readLong(),
                  KeyPage.readOptionalKey(input),
                  KeyPage.readOptionalKey(input),
                  METADATA.decode(input)));

  static final RpcMethod<ReadRequest, ReadResponse> READ_PAGE =
      new RpcMethod<>(
          125,
          "backup.read_page",
          TrafficClass.BACKGROUND,
          MessageSafety.CONTROL,
          MessageSafety.REPLICA_DATA,
          READ_REQUEST,
          Codec.of(
              (response, output) -> {
                REPLICA_PAGE.encode(response.reply(), output);
                Wire.writeBytes(output, response.equalIndexes().toByteArray());
              },
              input ->
                  new ReadResponse(
                      REPLICA_PAGE.decode(input), BitSet.valueOf(Wire.readBytes(input)))));

  record PartResponse(KeyState part, boolean needsAllReplicas, long watermarkMs) {}

  static final RpcMethod<ReadPartRequest, PartResponse> READ_PART =
      new RpcMethod<>(
          116,
          "backup.read_part",
          TrafficClass.BACKGROUND,
          MessageSafety.CONTROL,
          MessageSafety.REPLICA_DATA,
          Codec.of(
              (request, output) -> {
                Wire.writeVarLong(output, request.partitionIndex());
                PartRequest.CODEC.encode(
                    request.part(), output.writeLong(request.placementEpoch()));
              },
              input ->
                  new ReadPartRequest(
                      Wire.readVarInt(input), input.readLong(), PartRequest.CODEC.decode(input))),
          Codec.of(
              (response, output) -> {
                KeyStateCodec.WITH_LOADED_VALUES.encode(response.part(), output);
                output.writeBoolean(response.needsAllReplicas()).writeLong(response.watermarkMs());
              },
              input ->
                  new PartResponse(
                      KeyStateCodec.WITH_LOADED_VALUES.decode(input),
                      input.readBoolean(),
                      input.readLong())));

  static final RpcMethod<RestoreRequest, RestoreReply> RESTORE =
      new RpcMethod<>(
          113,
          "backup.restore",
          TrafficClass.BACKGROUND,
          MessageSafety.CONTROL,
          MessageSafety.REPLICA_DATA,
          RestoreRequest.CODEC,
          RestoreReply.CODEC);

  static final RpcMethod<CheckRequest, BackupPage> CHECK_RESTORE =
      new RpcMethod<>(
          117,
          "backup.check_restore",
          TrafficClass.BACKGROUND,
          MessageSafety.CONTROL,
          MessageSafety.REPLICA_DATA,
          Codec.of(
              (request, output) -> {
                RestoreRequest.CODEC.encode(request.restore(), output);
                METADATA.encode(request.savedEntries(), output);
              },
              input ->
                  new CheckRequest(RestoreRequest.CODEC.decode(input), METADATA.decode(input))),
          BackupPage.CODEC);

  private BackupProtocol() {}
}
