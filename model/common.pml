/*
 * Definitions that replica_set.pml, holders.pml and purge.pml share. See README.md.
 *
 * A model has one process for each pair of a node and an index. The index is a peer in some steps
 * and a view in others. A step that is late is a delayed message, and one that is never taken is a
 * lost message or an absent node.
 */

#define CHECKS(property) ((PROPERTIES) & (property))
#define PROGRESS 128

#ifndef DISK_LOSS_COUNT
#define DISK_LOSS_COUNT 0
#endif

/* CHANGE_COUNT bounds the views that the log appends while faults occur. Recovery may need 5 more. */
#if CHECKS(PROGRESS)
#define VIEW_CAPACITY (CHANGE_COUNT + 7)
#else
#define VIEW_CAPACITY (CHANGE_COUNT + 1)
#endif

/* A set of nodes or views is a bit mask. */
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define HAS_TWO(set) (((set) & ((set) - 1)) != 0)
#define HAS_THREE(set) HAS_TWO((set) & ((set) - 1))
#define INCLUDES(set, subset) (((subset) & ~(set)) == 0)
#define ADD(set, index) set = (set) | BIT(index)
#define REMOVE(set, index) set = (set) & ~BIT(index)
#define ALL_NODES (BIT(NODE_COUNT) - 1)

#if CHANGE_COUNT < NODE_COUNT
#define PROCESS_COUNT (NODE_COUNT * NODE_COUNT)
#else
#define PROCESS_COUNT (NODE_COUNT * (CHANGE_COUNT + 1))
#endif
#define node (_pid % NODE_COUNT)
#define peer (_pid / NODE_COUNT)
#define view peer

/*
 * A search for PROGRESS can stop the faults in any state. The nodes in dead_nodes then take no more
 * steps, and the leader follows its policy. Every remaining step changes the state irreversibly, so
 * each run ends, and its last state must satisfy the model's goal.
 */
bool is_stable;
byte dead_nodes;
#define LIVE_NODES (ALL_NODES & ~dead_nodes)

#define STEP(name, guard, action) \
  :: d_step { (guard) -> printf("node=%d index=%d ", node, peer); printf(name); printf("\n"); action; check_properties() }
#define LOG_STEP(name, guard, action) STEP(name, _pid == 0 && (guard), action)
#define NODE_STEP(name, guard, action) STEP(name, peer == 0 && HAS(LIVE_NODES, node) && (guard), action)
#define PAIR_STEP(name, guard, action) \
  STEP(name, node != peer && HAS(LIVE_NODES, node) && HAS(LIVE_NODES, peer) && (guard), action)

/* Gossip can skip views. Without faults it delivers only the newest, which shrinks the search. */
#define SAVE_VIEW_STEPS \
  STEP("saves the view", !is_stable && view > durable_view[node] && view <= newest_view, save_view(view)) \
  NODE_STEP("saves the newest view", is_stable && durable_view[node] != newest_view, save_view(newest_view))

#define CHECK_GOAL(goal) :: atomic { _pid == 0 && is_stable && timeout -> assert(goal) }
