package dev.weir.core.cluster.membership;

/**
 * The options of a command that changes the members.
 *
 * @param force bans the removed nodes at once, and implies {@code acceptRisk}
 * @param acceptDataLoss skips the {@link DataLossCheck}
 * @param acceptRisk makes the {@link ChangeRisks} warnings instead of refusals
 */
public record ChangeFlags(
    boolean force, boolean acceptDataLoss, boolean acceptRisk, boolean dryRun) {
  public static ChangeFlags of(boolean force, boolean acceptDataLoss, boolean dryRun) {
    return new ChangeFlags(force, acceptDataLoss, /* acceptRisk= */ false, dryRun);
  }

  ChangeFlags withForce() {
    return new ChangeFlags(/* force= */ true, acceptDataLoss, acceptRisk, dryRun);
  }
}
