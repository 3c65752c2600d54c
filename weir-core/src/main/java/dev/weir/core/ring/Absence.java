package dev.weir.core.ring;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.weir.core.net.NodeId;
import dev.weir.core.runtime.Setting;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A member that does not answer the metadata leader, or whose disk fails.
 *
 * @param sinceMs the leader's stamp clock when the member first failed to answer
 * @param obstacle null unless {@code phase} is {@link Phase#SUSPENDED}
 * @param watermarkMs in {@link Phase#FENCED}: a watermark that the member has reported for
 * @param withdrawn see {@link Holders#isWithdrawn}
 * @param replicated whether all that the member had acknowledged before its withdrawal is
 *     replicated
 * @param unconfirmed whether a related node may have lost its disk's data since then. The member
 *     may have returned unobserved, and hold the last copy of a write of the two.
 * @param degraded whether the member answers and syncs, so that a transfer can sync from it
 * @param lossAccepted whether a related absent member was banned while this one was withdrawn,
 *     which needs {@code --accept-data-loss}. It implies {@code unconfirmed}.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Absence(
    NodeId node,
    long sinceMs,
    Phase phase,
    @Nullable Obstacle obstacle,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) long watermarkMs,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean withdrawn,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean replicated,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unconfirmed,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean degraded,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean lossAccepted) {
  public static final Setting<OptionalLong> TIMEOUT_MS =
      Setting.ofLongOrOff("node.absence_timeout_ms", "600000", 1_000, TimeUnit.DAYS.toMillis(365));

  /** The progress of restoring the member's copies on other nodes. */
  public enum Phase {
    /** The absence is shorter than {@code node.absence_timeout_ms}. */
    WAITING,
    SUSPENDED,
    RESTORING,
    RESTORED,
    /** No partition lists the member, so nothing waits for it. See {@link Fences}. */
    FENCED
  }

  /** Why no further copy of the member is being restored. */
  public enum Obstacle {
    ZONE_ABSENT("a whole zone is absent"),
    MANY_HOSTS_ABSENT("over a quarter of the hosts are absent"),
    RECENT_OUTAGE("a larger outage ended less than node.absence_timeout_ms ago"),
    TOO_FEW_HOSTS("too few hosts would remain for 3 copies"),
    NO_SPACE("the other nodes lack the disk space");

    private final String description;

    Obstacle(String description) {
      this.description = description;
    }

    public String getDescription() {
      return description;
    }
  }

  public static Absence begin(NodeId node, long sinceMs) {
    return new Absence(node, sinceMs, Phase.WAITING, null, 0, false, false, false, false, false);
  }

  public Absence withPhase(Phase newPhase) {
    return new Absence(
        node,
        sinceMs,
        newPhase,
        null,
        0,
        withdrawn,
        replicated,
        unconfirmed,
        degraded,
        lossAccepted);
  }

  public Absence withObstacle(Obstacle newObstacle) {
    return new Absence(
        node,
        sinceMs,
        Phase.SUSPENDED,
        newObstacle,
        0,
        withdrawn,
        replicated,
        unconfirmed,
        degraded,
        lossAccepted);
  }

  public Absence withFence(long currentWatermarkMs) {
    return new Absence(
        node,
        sinceMs,
        Phase.FENCED,
        null,
        currentWatermarkMs,
        withdrawn,
        replicated,
        unconfirmed,
        degraded,
        lossAccepted);
  }

  public Absence withWithdrawal(boolean isWithdrawn, boolean isReplicated, boolean isUnconfirmed) {
    return new Absence(
        node,
        sinceMs,
        phase,
        obstacle,
        watermarkMs,
        isWithdrawn,
        isReplicated,
        isUnconfirmed,
        degraded,
        lossAccepted);
  }

  public Absence withAcceptedLoss() {
    return new Absence(
        node, sinceMs, phase, obstacle, watermarkMs, withdrawn, replicated, true, degraded, true);
  }

  public Absence withDegraded(boolean isDegraded) {
    return new Absence(
        node,
        sinceMs,
        phase,
        obstacle,
        watermarkMs,
        withdrawn,
        replicated,
        unconfirmed,
        isDegraded,
        lossAccepted);
  }
}
