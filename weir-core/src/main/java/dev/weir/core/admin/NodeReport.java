package dev.weir.core.admin;

import dev.weir.core.cluster.dataloss.CopyStatus;
import dev.weir.core.net.NodeId;
import dev.weir.core.replication.RepairStatus;
import dev.weir.core.replication.catchup.DataLoss;
import dev.weir.core.replication.hint.HandoffStatus;
import dev.weir.core.store.StoreStatus;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one node reports about itself.
 *
 * @param epoch of the node's latest view, or 0 if it has none
 * @param problem why the node cannot join or serve, or null
 * @param hintKeyCount keys held for partitions that the node neither owns nor is receiving
 * @param cooledPeers the peers that the node's writes currently avoid
 * @param unreachablePeers those of {@code cooledPeers} from which it hears nothing
 * @param possibleLosses one for each partition and node whose rollback or clone was revealed late
 * @param clockOffsetMs the host's wall clock minus the cluster's time, or 0 if they are close
 * @param version the release that the node runs
 * @param protocolVersion the highest peer protocol that it speaks
 */
public record NodeReport(
    String name,
    long epoch,
    @Nullable String problem,
    long hintKeyCount,
    List<HandoffStatus.Failure> handoffFailures,
    boolean diskSlow,
    List<String> cooledPeers,
    List<NodeId> unreachablePeers,
    List<DataLoss> dataLosses,
    List<DataLoss> possibleLosses,
    long clockOffsetMs,
    boolean stampClockStarted,
    StoreStatus store,
    @Nullable String keyError,
    RepairStatus repair,
    boolean watermarkStalled,
    NodeActivity activity,
    CopyStatus copies,
    CredentialStatus credentials,
    String version,
    int protocolVersion) {}
