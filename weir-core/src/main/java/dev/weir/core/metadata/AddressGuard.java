package dev.weir.core.metadata;

import dev.weir.core.context.NodeContext;
import dev.weir.core.net.NodeDescriptor;
import dev.weir.core.ring.ClusterView;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Restricts a process whose view lists its name at another address, since it may run on a copy of
 * the member's directory. It coordinates requests, but it acknowledges no write and exchanges no
 * message from which another node would conclude what the member holds.
 */
final class AddressGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(AddressGuard.class);
  private static final int TRANSFER_REPORT_MESSAGE_ID = 29;

  /** The messages of repair, catch-up, the watermark and handoff. */
  private static final int FIRST_REPAIR_MESSAGE_ID = 50;

  private static final int LAST_REPAIR_MESSAGE_ID = 89;

  private final NodeContext context;
  private @Nullable String problem;

  AddressGuard(NodeContext context) {
    this.context = context;
    context
        .messenger()
        .setFilters(
            id -> problem == null || !isRepairMessage(id),
            id -> problem == null || !(isRepairMessage(id) || id == TRANSFER_REPORT_MESSAGE_ID));
  }

  private static boolean isRepairMessage(int id) {
    return id >= FIRST_REPAIR_MESSAGE_ID && id <= LAST_REPAIR_MESSAGE_ID;
  }

  /** Returns null unless the process is restricted. */
  @Nullable String getProblem() {
    return problem;
  }

  void followView(@Nullable ClusterView view) {
    NodeDescriptor self = context.self();
    if (view == null || !view.hasAddressConflict(self)) {
      problem = null;
    } else if (problem == null) {
      NodeDescriptor member = Objects.requireNonNull(view.getMember(self.id())).descriptor();
      problem =
          ("node %1$s is a member at %2$s:%3$d, so the process with its name at %4$s:%5$d counts for"
                  + " no quorum. If both run, stop the one on the copied directory. If the node has"
                  + " moved, its address is recorded once all its peers answer it, or by `weir node"
                  + " replace %1$s`")
              .formatted(
                  self.id(), member.host(), member.clientPort(), self.host(), self.clientPort());
      LOGGER.error("{}", problem);
    }
  }
}
