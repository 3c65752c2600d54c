package dev.weir.core.request.backup;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeId;
import dev.weir.core.request.replica.CopyMerger;
import dev.weir.core.request.replica.ReplicaCopy;
import dev.weir.core.request.replica.WriteBack;
import dev.weir.core.ring.Placement;
import dev.weir.core.store.KeyEntry;
import dev.weir.core.version.Dot;
import dev.weir.core.version.KeyState;
import dev.weir.core.version.PartRequest;
import dev.weir.core.version.StateParts;
import dev.weir.core.version.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Reads one part of a large key from a quorum. Thread ownership: the event loop. */
final class PartRead extends QuorumExport<BackupProtocol.PartResponse, KeyState> {
  private final PartRequest request;
  private final List<ReplicaCopy> copies = new ArrayList<>();

  PartRead(
      NodeContext context,
      Placement placement,
      OverdueNodes overdueNodes,
      List<NodeId> sources,
      PartRequest request) {
    super(context, placement, overdueNodes, sources);
    this.request = request;
  }

  @Override
  CompletableFuture<BackupProtocol.PartResponse> readCopy(NodeId source) {

    var message =
        new BackupProtocol.ReadPartRequest(placement.partitionIndex(), placement.epoch(), request);
    return context.rpc().call(source, BackupProtocol.READ_PART, message, BackupProtocol.TIMEOUT_MS);
  }

  @Override
  protected void acceptReply(NodeId source, BackupProtocol.PartResponse response) {
    quorum.addReply(source, response.needsAllReplicas());
    copies.add(new ReplicaCopy(source, response.part(), response.watermarkMs()));
  }

  @Override
  KeyState mergeCopies() {
    KeyState merged = CopyMerger.mergeCopies(copies);
    for (ReplicaCopy copy : copies) {
      merged = StateParts.attachValues(merged, copy.state()::findVersion);
    }
    return merged;
  }

  @Override
  CompletableFuture<WriteBack.Outcome> writeBack(KeyState merged) {
    var entry = new KeyEntry(request.key(), selectStorableWrites(merged));
    return createWriteBack().storeState(placement, entry, List.copyOf(copies));
  }

  @Override
  List<List<ReplicaCopy>> listUnreplicatedCopies(KeyState merged) {
    return List.of(copies);
  }

  /** A replica gets the record of a replacement with the last value that it lacks, not before. */
  private KeyState selectStorableWrites(KeyState merged) {
    Set<Dot> unloadedDots =
        merged.versions().stream()
            .filter(it -> it.valueLength() > 0 && it.value() == null)
            .map(Version::dot)
            .collect(Collectors.toSet());
    if (copies.stream().allMatch(it -> unloadedDots.stream().allMatch(it.state()::hasVersion))) {
      return StateParts.omitVersions(merged, unloadedDots)
          .mapVersions(
              it ->
                  it.kind() == Version.Kind.VALUE && it.value() == null
                      ? it.withValue(new byte[0])
                      : it);
    }
    return StateParts.isolateVersions(
        merged, merged.versions().stream().filter(it -> it.value() != null).toList());
  }
}
