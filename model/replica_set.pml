/*
 * Automatic re-replication and the in-sync replica set of one partition.
 * journal/re-replication.md and journal/in-sync-replicas.md state the protocols.
 *
 * Bounds: CHANGE_COUNT placement epochs, one write, one read after its OK, DISK_LOSS_COUNT empty or
 * rolled-back disks, and any number of reboots. The leader may take any node for absent at any time.
 * The transfer is a reduced form of transfer.pml: its final sync always has two sources.
 */

#define SINGLE_OWNER 1
#define WRITE_DURABLE 2
#define READ_CURRENT 4

#ifndef NODE_COUNT
#define NODE_COUNT 4
#endif
#ifndef TRANSFERS
#define TRANSFERS 1
#endif
#ifndef EXCLUSIONS
#define EXCLUSIONS 1
#endif
#ifndef CLONES
#define CLONES 0
#endif
#ifndef REBOOTS
#define REBOOTS 0
#endif

#include "common.pml"

/* The metadata log. A view's index is its placement epoch. A view with a target is a fenced transfer. */
typedef View { byte replicas = 7; byte source; byte target; byte excluded }
View views[VIEW_CAPACITY];
byte newest_view;
short completed_exclusions; /* The views in the state EXCLUDED. */
byte exclusion_reports;
bool is_commit_requested;

#define NEWEST views[newest_view]
#define OWN views[durable_view[node]]
#define OWNERS(placement) (placement.replicas | placement.target)
#define IN_SYNC(placement) (placement.replicas & ~placement.excluded)
#define NEXT_REPLICAS(placement) (OWNERS(placement) & ~placement.source)
#ifdef MUTANT_EXCLUDED_COUNTS
#define VOTERS(placement) OWNERS(placement)
#else
#define VOTERS(placement) (OWNERS(placement) & ~placement.excluded)
#endif
#define IS_QUORUM(placement, set) \
  (HAS_TWO((set) & VOTERS(placement) & placement.replicas) && HAS_TWO((set) & VOTERS(placement) & NEXT_REPLICAS(placement)))

byte durable_view[NODE_COUNT];
byte copies; /* The nodes that durably hold the write. */
byte caught_up = 7;
byte claimed; /* The nodes whose process has confirmed EXCLUDED at its durable epoch through the log. */
byte synced_sources[NODE_COUNT]; /* Of a catch-up, a final sync or a handoff, which exclude each other. */
byte final_sources;
byte disk_loss_count;

mtype = {UNSENT, PENDING, HINTED, OK};
#define NO_VIEW 15
mtype write_state = UNSENT;
byte write_view, write_replies;
byte lost_replies; /* The nodes that lost their disk after they replied to the pending write. */
byte read_view = NO_VIEW, stale_replies;

/* Node 1 can be replaced by a clone at its address. The original keeps its evidence, and returns. */
#define CLONED_NODE 1
mtype = {NO_CLONE, CLONE_RUNS, ORIGINAL_RETURNED, ORIGINAL_COUNTS, ORIGINAL_RESET};
mtype clone_state = NO_CLONE;
byte original_view, original_copy;
byte clone_witnesses; /* The peers that saved the clone's lineage. */
byte clone_claim_view = NO_VIEW;

#define COUNTS_IN(index, epoch) (HAS(caught_up, index) && durable_view[index] == (epoch))
#define COUNTED_NODES(epoch) \
  (COUNTS_IN(0, epoch) | COUNTS_IN(1, epoch) << 1 | COUNTS_IN(2, epoch) << 2 | COUNTS_IN(3, epoch) << 3 \
    | COUNTS_IN(NODE_COUNT - 1, epoch) << (NODE_COUNT - 1))
#define HAS_QUORUM(index) IS_QUORUM(views[durable_view[index]], COUNTED_NODES(durable_view[index]))
#define IS_SECOND_OWNER(index) (durable_view[index] != durable_view[0] && HAS_QUORUM(index))

inline check_properties() {
#if CHECKS(SINGLE_OWNER)
  /* Two disjoint quorums of four nodes include node 0. */
  assert(!HAS_QUORUM(0) || !(IS_SECOND_OWNER(1) || IS_SECOND_OWNER(2)));
#endif
#if CHECKS(WRITE_DURABLE)
  assert((write_state != OK && write_state != HINTED) || (disk_loss_count -> copies != 0 : HAS_TWO(copies)));
  /* So a committed transfer tolerates a further loss, also if its source never returns. */
  assert(write_state != OK || disk_loss_count || HAS_TWO(copies & NEWEST.replicas));
#endif
  assert(!CHECKS(READ_CURRENT) || read_view == NO_VIEW || !IS_QUORUM(views[read_view], stale_replies))
}

/* ---- Metadata leader ---- */

inline append_view(new_replicas, new_source, new_target, new_excluded) {
  views[newest_view + 1].replicas = new_replicas;
  views[newest_view + 1].source = new_source;
  views[newest_view + 1].target = new_target;
  views[newest_view + 1].excluded = new_excluded;
  if
  :: views[newest_view + 1].excluded && HAS(completed_exclusions, newest_view) -> ADD(completed_exclusions, newest_view + 1)
  :: else
  fi;
  newest_view++;
#ifndef MUTANT_REPORT_OUTLIVES_EPOCH
  exclusion_reports = 0;
#endif
  is_commit_requested = false;
  final_sources = 0
}

#define MAY_CHANGE(policy) (is_stable -> (policy) : newest_view < CHANGE_COUNT)
/* The replicas are symmetric at first, so the first absent one is node 0. */
#define MAY_BE_ABSENT \
  (HAS(NEWEST.replicas, node) && !NEWEST.target && MAY_CHANGE(HAS(dead_nodes, node)) && (is_stable || newest_view || node == 0))

#ifdef MUTANT_READMIT_NEEDS_BOTH
#define SHOULD_READMIT (!(NEWEST.replicas & dead_nodes))
#else
#define SHOULD_READMIT (!(NEWEST.excluded & dead_nodes))
#endif

#ifdef MUTANT_KEEP_ABSENT_TARGET
#define SHOULD_ABORT false
#else
#define SHOULD_ABORT ((NEWEST.target & dead_nodes) != 0)
#endif

#ifdef MUTANT_COMPLETE_WITHOUT_SYNC
#define HAS_ALL_REPORTS true
#elif defined(MUTANT_COMPLETE_AFTER_ONE_REPORT)
#define HAS_ALL_REPORTS (exclusion_reports != 0)
#else
#define HAS_ALL_REPORTS INCLUDES(exclusion_reports, IN_SYNC(NEWEST))
#endif

/* ---- Replicas ---- */

inline clear_process_state() {
  REMOVE(claimed, node);
  synced_sources[node] = 0
}

#ifdef MUTANT_CLAIM_NOT_IN_VIEW
#define SEES_CLONE_CLAIM false
#else
#define SEES_CLONE_CLAIM (durable_view[CLONED_NODE] > clone_claim_view)
#endif

/* A catch-up keeps its syncs if the view only readmits a replica. A sole source stands for two, so it is not kept. */
#define IS_ONLY_READMISSION(next) \
  ((next) == durable_view[node] + 1 && OWN.excluded && !views[next].excluded && !OWN.target && !views[next].target)
#define KEEPS_SYNCS(next) \
  (IS_ONLY_READMISSION(next) && HAS(OWN.replicas & ~caught_up & ~(claimed & OWN.excluded), node))

inline save_view(new_view) {
  if
  :: KEEPS_SYNCS(new_view) -> REMOVE(claimed, node)
  :: else -> clear_process_state()
  fi;
  durable_view[node] = new_view;
  if
  :: !HAS(OWNERS(OWN), node) ->
    REMOVE(caught_up, node);
#ifdef MUTANT_ERASE_ON_RETURN
    copies = copies & ~(HAS(views[0].replicas, node) << node)
#endif
  :: else
  fi;
  if
  :: clone_state == ORIGINAL_COUNTS && SEES_CLONE_CLAIM -> clone_state = ORIGINAL_RESET; REMOVE(caught_up, CLONED_NODE)
  :: else
  fi
}

inline pull_from_peer() {
  copies = copies | (HAS(copies, peer) << node)
}

#define IS_SAME_EPOCH (durable_view[peer] == durable_view[node])

#ifdef MUTANT_REPORT_BEFORE_PEER_EPOCH
#define IS_EXCLUSION_SOURCE HAS(caught_up, peer)
#elif defined(MUTANT_REPORT_FROM_OLD_DISK)
#define IS_EXCLUSION_SOURCE IS_SAME_EPOCH
#else
#define IS_EXCLUSION_SOURCE (IS_SAME_EPOCH && HAS(caught_up, peer))
#endif

#define CAN_REPORT_EXCLUSION \
  (durable_view[node] == newest_view && NEWEST.excluded && !HAS(completed_exclusions, newest_view) \
    && IN_SYNC(NEWEST) == (BIT(node) | BIT(peer)) && !HAS(exclusion_reports, node) && IS_EXCLUSION_SOURCE)

#ifdef MUTANT_NO_LOG_CLAIM
#define IS_EPOCH_CURRENT true
#else
#define IS_EPOCH_CURRENT (durable_view[node] == newest_view)
#endif

#define CAN_CLAIM \
  (HAS(OWN.replicas & ~caught_up & ~claimed, node) && HAS(completed_exclusions, durable_view[node]) && IS_EPOCH_CURRENT)

#define IS_CLONE (node == CLONED_NODE && clone_state == CLONE_RUNS)

inline claim_lineage() {
  ADD(claimed, node);
  if
  :: IS_CLONE && clone_claim_view == NO_VIEW -> clone_claim_view = newest_view
  :: else
  fi
}

#ifdef MUTANT_CATCH_UP_WITHOUT_ABSENT
#define REQUIRED_SOURCES (NEXT_REPLICAS(OWN) & ~BIT(node))
#elif defined(MUTANT_CATCH_UP_BY_CLAIM_ALONE)
#define REQUIRED_SOURCES (HAS(claimed, node) -> 0 : OWNERS(OWN) & ~BIT(node))
#else
#define REQUIRED_SOURCES (OWNERS(OWN) & ~(HAS(claimed, node) -> OWN.excluded : 0) & ~BIT(node))
#endif

/* The excluded replica needs only one of the other two. */
#ifdef MUTANT_SOLE_SOURCE_NO_CLAIM
#define IS_SOLE_SOURCE (HAS(OWN.excluded, node) && HAS(completed_exclusions, durable_view[node]) && HAS(OWN.replicas, peer))
#else
#define IS_SOLE_SOURCE (HAS(claimed & OWN.excluded, node) && HAS(OWN.replicas, peer))
#endif

#ifdef MUTANT_NO_WAIT_FOR_WRITES
#define IS_CATCHING_UP HAS(OWN.replicas & ~caught_up, node)
#else
#define IS_CATCHING_UP HAS(OWN.replicas & ~caught_up & ~lost_replies, node)
#endif

#ifdef MUTANT_SOURCE_MUST_COUNT
#define IS_CATCH_UP_SOURCE (IS_SAME_EPOCH && (!OWN.excluded || HAS(caught_up, peer)))
#else
#define IS_CATCH_UP_SOURCE IS_SAME_EPOCH
#endif

inline sync_for_catch_up() {
  pull_from_peer();
  synced_sources[node] = synced_sources[node] | (IS_SOLE_SOURCE -> IN_SYNC(OWN) : BIT(peer));
  clone_witnesses = clone_witnesses | (IS_CLONE << peer)
}

/* ---- Transfer target ---- */

#define IS_TARGET (HAS(NEWEST.target & ~lost_replies, node) && durable_view[node] == newest_view)
#define HAS_FENCE(index) (durable_view[index] == newest_view)
#define FENCED_NODES \
  (HAS_FENCE(0) | HAS_FENCE(1) << 1 | HAS_FENCE(2) << 2 | HAS_FENCE(3) << 3 | HAS_FENCE(NODE_COUNT - 1) << (NODE_COUNT - 1))

/* The sources are all replicas except peer. */
#define CHOSEN_SOURCES (NEWEST.replicas & ~BIT(peer))
#ifdef MUTANT_WAIT_FOR_SOURCE
#define MAY_OMIT_PEER HAS(NEWEST.replicas & ~NEWEST.source, peer)
#else
#define MAY_OMIT_PEER HAS(NEWEST.replicas, peer)
#endif
#define CAN_START_FINAL_SYNC \
  (IS_TARGET && HAS(LIVE_NODES, node) && (!final_sources || (final_sources & dead_nodes)) && !is_commit_requested \
    && MAY_OMIT_PEER && INCLUDES(FENCED_NODES & LIVE_NODES, CHOSEN_SOURCES))

#ifdef MUTANT_FINAL_SYNC_AS_IF_BANNED
#define IS_FINAL_SOURCE HAS_FENCE(peer)
#else
#define IS_FINAL_SOURCE (HAS_FENCE(peer) && HAS(caught_up, peer))
#endif

inline take_final_sync() {
  pull_from_peer();
  ADD(synced_sources[node], peer);
  if
  :: synced_sources[node] == final_sources ->
    ADD(caught_up, node); is_commit_requested = true; synced_sources[node] = 0; final_sources = 0
  :: else
  fi
}

/* ---- Handoff ---- */

#define HOLDS_HINT HAS(copies & ~OWNERS(OWN), node)
/* Any owner may count as absent, if the others are a quorum. */
#define HINT_RECIPIENTS OWNERS(OWN)
#ifdef MUTANT_HINT_NEEDS_ONE_REPLICA
#define IS_HINT_DELIVERED (synced_sources[node] != 0)
#else
#define IS_HINT_DELIVERED IS_QUORUM(OWN, synced_sources[node])
#endif

/* ---- Faults ---- */

inline reboot_node() {
  REMOVE(caught_up, node);
  synced_sources[node] = 0;
  REMOVE(claimed, node);
  final_sources = (HAS(NEWEST.target, node) -> 0 : final_sources)
}

inline replace_disk(old_view, old_copy) {
  reboot_node();
  durable_view[node] = old_view;
  copies = (copies & ~BIT(node)) | old_copy;
  lost_replies = lost_replies | (write_replies & BIT(node))
}

#ifdef MUTANT_LEASE_FROM_EXCLUDED
#define LEASE_GRANTORS OWN.replicas
#else
#define LEASE_GRANTORS IN_SYNC(OWN)
#endif

/* ---- Coordinators ---- */

/* Only the copies that the answer needs are stored, since a further copy cannot break a property. */
inline store_write(coordinator_view) {
  write_view = coordinator_view;
  ADD(copies, node);
  ADD(write_replies, node);
  if
  :: write_view == NO_VIEW -> write_state = (HAS_TWO(write_replies) -> HINTED : PENDING)
  :: else -> write_state = (IS_QUORUM(views[write_view], write_replies) -> OK : PENDING)
  fi;
  if
  :: write_state != PENDING -> write_view = 0; write_replies = 0; lost_replies = 0
  :: else
  fi
}

#define ACCEPTS_WRITE(coordinator_view) \
  (write_state == UNSENT || (write_state == PENDING && write_view == (coordinator_view) && !HAS(write_replies, node)))
#define IS_VOTER HAS(VOTERS(OWN) & caught_up, node)

/* ---- Progress ---- */

/*
 * No rule can recover from two dead replicas, or from a reboot beside a dead replica whose exclusion
 * is incomplete.
 */
#define IS_RECOVERABLE(dead) \
  (!HAS_TWO((dead) & NEWEST.replicas) && (!((dead) & NEWEST.replicas) || INCLUDES(caught_up | (dead), NEWEST.replicas) \
    || (((dead) & NEWEST.excluded) && HAS(completed_exclusions, newest_view))))
#define CAN_STOP_FAULTS(dead) (!is_stable && !is_commit_requested && IS_RECOVERABLE(dead))
#define IS_RECOVERED \
  (IS_QUORUM(NEWEST, COUNTED_NODES(newest_view) & LIVE_NODES) && !NEWEST.target \
    && (HAS_THREE(LIVE_NODES) -> !NEWEST.excluded && INCLUDES(caught_up & LIVE_NODES, NEWEST.replicas) \
      : !EXCLUSIONS || HAS(completed_exclusions, newest_view)))

active [PROCESS_COUNT] proctype run_pair() {
end:
  do
  SAVE_VIEW_STEPS
#if EXCLUSIONS
  STEP("is excluded", peer == 0 && MAY_BE_ABSENT && !NEWEST.excluded, append_view(NEWEST.replicas, 0, 0, BIT(node)))
  PAIR_STEP("syncs and reports the exclusion", CAN_REPORT_EXCLUSION, pull_from_peer(); ADD(exclusion_reports, node))
  LOG_STEP("log: completes the exclusion", NEWEST.excluded && !HAS(completed_exclusions, newest_view) && HAS_ALL_REPORTS,
    ADD(completed_exclusions, newest_view))
  LOG_STEP("log: readmits", NEWEST.excluded && MAY_CHANGE(SHOULD_READMIT), append_view(NEWEST.replicas, 0, 0, 0))
  NODE_STEP("claims its lineage in the log", CAN_CLAIM, claim_lineage())
#endif
#if TRANSFERS
  STEP("is the source of a fenced transfer",
    MAY_BE_ABSENT && HAS(LIVE_NODES & ~NEWEST.replicas, peer),
#ifdef MUTANT_REPLACE_WITHOUT_FENCE
    append_view((NEWEST.replicas & ~BIT(node)) | BIT(peer), 0, 0, 0); ADD(caught_up, peer))
#else
    append_view(NEWEST.replicas, BIT(node), BIT(peer), NEWEST.excluded))
#endif
  STEP("starts the final sync without the peer", CAN_START_FINAL_SYNC, final_sources = CHOSEN_SOURCES; synced_sources[node] = 0)
  PAIR_STEP("takes the final sync", IS_TARGET && HAS(final_sources & ~synced_sources[node], peer) && IS_FINAL_SOURCE,
    take_final_sync())
  LOG_STEP("log: commits", is_commit_requested && MAY_CHANGE(true),
    append_view(NEXT_REPLICAS(NEWEST), 0, 0, NEWEST.excluded & ~NEWEST.source))
  LOG_STEP("log: aborts", NEWEST.target && MAY_CHANGE(SHOULD_ABORT), append_view(NEWEST.replicas, 0, 0, NEWEST.excluded))
#endif
  PAIR_STEP("syncs for its catch-up", IS_CATCHING_UP && HAS(REQUIRED_SOURCES & ~synced_sources[node], peer) && IS_CATCH_UP_SOURCE,
    sync_for_catch_up())
  NODE_STEP("is caught up", IS_CATCHING_UP && INCLUDES(synced_sources[node], REQUIRED_SOURCES),
    ADD(caught_up, node); synced_sources[node] = 0; REMOVE(claimed, node))
#if CHECKS(WRITE_DURABLE + READ_CURRENT)
  NODE_STEP("stores the write with a vote", IS_VOTER && ACCEPTS_WRITE(durable_view[node]), store_write(durable_view[node]))
  PAIR_STEP("delivers its hint", HOLDS_HINT && HAS(HINT_RECIPIENTS & ~synced_sources[node], peer) && IS_SAME_EPOCH,
    ADD(copies, peer); ADD(synced_sources[node], peer))
  NODE_STEP("deletes its hint", HOLDS_HINT && IS_HINT_DELIVERED, REMOVE(copies, node); synced_sources[node] = 0)
#endif
#if CHECKS(WRITE_DURABLE)
  NODE_STEP("stores the write without a vote", ACCEPTS_WRITE(NO_VIEW), store_write(NO_VIEW))
#endif
#if CHECKS(READ_CURRENT)
  NODE_STEP("answers the read without the write",
    write_state == OK && IS_VOTER && !HAS(copies | stale_replies, node) && (read_view == NO_VIEW || read_view == durable_view[node]),
    read_view = durable_view[node]; ADD(stale_replies, node))
#endif
#if REBOOTS
  NODE_STEP("reboots", !is_stable && (HAS(caught_up | claimed, node) || synced_sources[node]), reboot_node())
#endif
#if DISK_LOSS_COUNT
  STEP("gets an empty disk or an old one", !is_stable && disk_loss_count < DISK_LOSS_COUNT && view <= durable_view[node],
    disk_loss_count++; replace_disk(view, 0))
#endif
#if CLONES
  NODE_STEP("is replaced by a clone", node == CLONED_NODE && clone_state == NO_CLONE && HAS(caught_up, node),
    clone_state = CLONE_RUNS; original_view = durable_view[node]; original_copy = copies & BIT(node); reboot_node())
  NODE_STEP("returns as the original", IS_CLONE,
    clone_state = ORIGINAL_RETURNED; replace_disk(original_view, original_copy); original_view = 0; original_copy = 0)
  PAIR_STEP("gets a lease and counts by its evidence",
    node == CLONED_NODE && clone_state == ORIGINAL_RETURNED && HAS(LEASE_GRANTORS & ~clone_witnesses, peer) && !SEES_CLONE_CLAIM,
    clone_state = ORIGINAL_COUNTS; ADD(caught_up, node); clear_process_state())
#endif
#if CHECKS(PROGRESS)
  LOG_STEP("faults stop; no node is dead", CAN_STOP_FAULTS(0), is_stable = true)
  STEP("faults stop; the node and the peer are dead", node <= peer && CAN_STOP_FAULTS(BIT(node) | BIT(peer)),
    is_stable = true; dead_nodes = BIT(node) | BIT(peer))
  CHECK_GOAL(IS_RECOVERED)
#endif
  od
}
