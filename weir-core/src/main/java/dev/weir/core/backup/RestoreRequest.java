package dev.weir.core.backup;

import dev.weir.core.clock.StampClock;
import dev.weir.core.codec.Codec;
import dev.weir.core.context.NodeContext;
import dev.weir.core.migration.Format1Conversion;
import dev.weir.core.migration.cluster.Format1Guard;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.BackupSource;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.core.version.LossPeriod;
import dev.weir.core.version.RestoreTarget;
import dev.weir.core.version.RestoredState;
import dev.weir.core.version.WriteTime;
import java.util.ArrayList;
import java.util.List;

/**
 * A page for the replicas of one partition, with the times that they all give to it.
 *
 * @param quorumStates a quorum's metadata for each entry. A delta that is derived without an
 *     acknowledged write or an earlier restore can replace it.
 */
record RestoreRequest(
    int partitionIndex,
    long placementEpoch,
    long clusterId,
    WriteTime time,
    BackupSource source,
    BackupPage page,
    List<KeyState> quorumStates) {

  static final Codec<List<KeyState>> STATES = Codec.listOf(KeyStateCodec.METADATA);

  private static final Codec<List<KeyEntry>> ENTRIES =
      Codec.listOf(
          Codec.of(
              (entry, output) -> {
                Key.CODEC.encode(entry.key(), output);
                KeyStateCodec.WITH_LOADED_VALUES.encode(entry.state(), output);
              },
              input ->
                  new KeyEntry(
                      Key.CODEC.decode(input), KeyStateCodec.WITH_LOADED_VALUES.decode(input))));

  static final Codec<RestoreRequest> CODEC =
      Codec.of(
          (request, output) -> {
            WriteTime time = request.time;
            output
                .writeInt(request.partitionIndex)
                .writeLong(request.placementEpoch)
                .writeLong(request.clusterId);
            output.writeLong(time.stampMs()).writeLong(time.horizonMs()).writeLong(time.wallMs());
            BackupSource.CODEC.encode(request.source, output);
            ENTRIES.encode(request.page.entries(), output);
            STATES.encode(request.quorumStates, output);
          },
          input ->
              new RestoreRequest(
                  input.readInt(),
                  input.readLong(),
                  input.readLong(),
                  new WriteTime(input.readLong(), input.readLong(), input.readLong()),
                  BackupSource.CODEC.decode(input),
                  new BackupPage(ENTRIES.decode(input), null),
                  STATES.decode(input)));

  RestoreRequest {
    if (quorumStates.size() != page.entries().size()) {
      throw new IllegalArgumentException(
          "stateCount=%d differs from entryCount=%d"
              .formatted(quorumStates.size(), page.entries().size()));
    }
  }

  /** {@code currentStates} has the metadata for each entry of the page. */
  BackupProtocol.WriteRequest createDeltas(
      NodeContext context, List<KeyState> currentStates, List<LossPeriod> lossPeriods) {
    var target = new RestoreTarget(clusterId, time, lossPeriods);
    var conversion =
        new Format1Conversion(
            source.clusterId() == clusterId
                ? Format1Guard.readClusterWatermarkMs(context.blobs())
                : 0,
            context.settings().get(StampClock.GRACE),
            Long.MAX_VALUE);
    List<KeyEntry> deltas = new ArrayList<>();
    for (int i = 0; i < currentStates.size(); i++) {
      KeyEntry entry = page.entries().get(i);
      KeyState backup = source.isFormat1() ? conversion.convertState(entry.state()) : entry.state();
      deltas.add(
          new KeyEntry(
              entry.key(),
              RestoredState.createDelta(backup, currentStates.get(i), source, target)));
    }
    return new BackupProtocol.WriteRequest(
        partitionIndex, time.horizonMs(), new BackupPage(deltas, null));
  }
}
