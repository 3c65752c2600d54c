package dev.weir.core.request.backup;

import dev.weir.core.clock.ClusterMonotonicClock;
import dev.weir.core.codec.Codec;
import dev.weir.core.context.NodeContext;
import dev.weir.core.migration.Format1Conversion;
import dev.weir.core.migration.PinnedLosses;
import dev.weir.core.migration.cluster.Format1Guard;
import dev.weir.core.request.restore.BackupSource;
import dev.weir.core.request.restore.RestoreRule;
import dev.weir.core.request.restore.StateImport;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Key;
import dev.weir.core.version.KeyStateCodec;
import dev.weir.core.version.LossPeriod;
import dev.weir.core.version.WriteTime;
import java.util.List;

/** A page for the replicas of one partition, with the times that they all give to it. */
record RestoreRequest(
    int partitionIndex,
    long placementEpoch,
    long clusterId,
    WriteTime time,
    BackupSource source,
    BackupPage page) {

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
          },
          input ->
              new RestoreRequest(
                  input.readInt(),
                  input.readLong(),
                  input.readLong(),
                  new WriteTime(input.readLong(), input.readLong(), input.readLong()),
                  BackupSource.CODEC.decode(input),
                  new BackupPage(ENTRIES.decode(input), null)));

  RestoreRule createRule(NodeContext context, List<LossPeriod> lossPeriods) {
    return new RestoreRule(
        new StateImport(
            source,
            clusterId,
            time,
            context.settings().get(ClusterMonotonicClock.GRACE),
            context.stamps().getLegacyExpiry().getUncountedMs(time)),
        new PinnedLosses(lossPeriods));
  }

  /** Returns the page's entries, with the bounds that those of format 1 lack. */
  List<KeyEntry> convertEntries(NodeContext context) {
    if (!source.hasFlag(BackupSource.Flag.FORMAT_1_STATES)) {
      return page.entries();
    }
    var conversion =
        new Format1Conversion(
            source.clusterId() == clusterId
                ? Format1Guard.readClusterWatermarkMs(context.blobs())
                : 0,
            context.settings().get(ClusterMonotonicClock.GRACE),
            Long.MAX_VALUE);
    return page.entries().stream()
        .map(it -> new KeyEntry(it.key(), conversion.convertState(it.state())))
        .toList();
  }
}
