/*
 * The holders of one partition, and the proof that releases a former holder without its answer.
 * journal/bounded-holders.md states the protocol.
 *
 * Nodes 0 and 1 are replicas; a third would only add a copy. The others are fallbacks, or former
 * replicas, whose data are hints too. Each node is a host.
 */

#define WRITE_LISTED 1

#ifndef BANS
#define BANS 0
#endif

#ifndef WITHDRAWALS
#define WITHDRAWALS 0
#endif

#define NODE_COUNT 4
#include "common.pml"

#define REPLICAS 3

/* The metadata log. A view's index is its placement epoch. */
byte holders[VIEW_CAPACITY] = ALL_NODES;
byte newest_view;
byte former_holders;
byte reports;
#ifdef MUTANT_WITHDRAWN_IS_UNLISTED
#define LISTED ((holders[newest_view] & ~withdrawn_nodes) | former_holders)
#else
#define LISTED (holders[newest_view] | former_holders)
#endif

byte durable_view[NODE_COUNT];
byte copies; /* The nodes that durably hold the write. */
byte lost_disks;
byte unconfirmed_nodes; /* Those that have not delivered their data since the disk loss. */
bool is_loss_known; /* False for a rollback that looks like a reboot. */
byte marked_nodes; /* Those that the view records as unconfirmed, so that their removal is refused. */
#define PROTECTED (LISTED | (is_loss_known -> 0 : marked_nodes))

/* A withdrawn node still acknowledges writes. Its withdrawal can be recorded at any time. */
byte withdrawn_nodes;

/* A banned node may still run and acknowledge writes, but nothing is read from it. */
byte banned_nodes;
byte accepted_nodes; /* Withdrawn nodes whose writes with the banned one an operator has given up. */

byte write_view, write_replies;
#define IS_ACKNOWLEDGED HAS_TWO(write_replies)

inline check_properties() {
#if BANS
  assert(!IS_ACKNOWLEDGED || (copies & ~banned_nodes & (LISTED | (accepted_nodes & marked_nodes))) != 0)
#else
  assert(!CHECKS(WRITE_LISTED) || !IS_ACKNOWLEDGED || (lost_disks -> (copies & PROTECTED) != 0 : HAS_TWO(copies & LISTED)))
#endif
}

inline save_view(new_view) {
  durable_view[node] = new_view
}

inline toggle_holder() {
  holders[newest_view + 1] = holders[newest_view] ^ BIT(node);
#ifdef MUTANT_WITHDRAWN_IS_RELEASED_ONCE
  former_holders = (former_holders | (holders[newest_view] & ~withdrawn_nodes)) & ~holders[newest_view + 1];
#elif !defined(MUTANT_NO_FORMER_HOLDERS)
  former_holders = (former_holders | holders[newest_view]) & ~holders[newest_view + 1];
#endif
  newest_view++;
  reports = 0
}

#ifdef MUTANT_OMIT_TWO_HOSTS
#define HAS_ENOUGH_REPORTS (!HAS_THREE(LISTED & ~reports))
#elif defined(MUTANT_WAIT_FOR_ALL_HOLDERS)
#define HAS_ENOUGH_REPORTS INCLUDES(reports, LISTED)
#elif defined(MUTANT_OMIT_WITHDRAWN_HOST)
#define HAS_ENOUGH_REPORTS (!HAS_TWO(LISTED & ~reports & ~replicated_nodes))
#elif defined(MUTANT_OMIT_ANY_HOST_BESIDE_BAN)
#define HAS_ENOUGH_REPORTS (!HAS_TWO(LISTED & ~reports & ~banned_nodes))
#else
#define HAS_ENOUGH_REPORTS (!HAS_TWO(LISTED & ~reports) || INCLUDES(banned_nodes | accepted_nodes, LISTED & ~reports))
#endif

/* The withdrawn node's earlier writes are replicated, which says nothing about its later ones. */
byte replicated_nodes;

inline accept_loss() {
#ifndef MUTANT_ACCEPT_WITHOUT_MARK
  ADD(marked_nodes, node);
#endif
  ADD(accepted_nodes, node)
}

#ifdef MUTANT_REPORT_BEFORE_EPOCH
#define HAS_NEWEST_VIEW true
#else
#define HAS_NEWEST_VIEW (durable_view[node] == newest_view)
#endif

#ifdef MUTANT_REPORT_AFTER_DISK_LOSS
#define TRACKS_LOSS false
#else
#define TRACKS_LOSS (HAS(lost_disks, node) && (unconfirmed_nodes & LISTED))
#endif

/* A fallback hands off its hints, and the other replicas pull from a replica. */
inline deliver_data() {
  copies = copies | (HAS(copies, node) -> REPLICAS : 0)
}

inline report_delivery() {
#ifdef MUTANT_REPORT_BEFORE_DELIVERY
  skip;
#elif defined(MUTANT_REPLICA_REPORTS_WITHOUT_SYNC)
  copies = copies | (HAS(copies & ~REPLICAS, node) -> REPLICAS : 0);
#else
  deliver_data();
#endif
  ADD(reports, node)
}

#ifdef MUTANT_DEFER_AFTER_KNOWN_LOSS
#define MAY_DEFER true
#else
#define MAY_DEFER (!is_loss_known)
#endif

inline defer_confirmation() {
#ifndef MUTANT_DEFER_WITHOUT_MARK
  ADD(marked_nodes, node);
#endif
  REMOVE(unconfirmed_nodes, node)
}

inline clear_mark() {
#ifndef MUTANT_UNMARK_BEFORE_DELIVERY
  deliver_data();
#endif
  REMOVE(marked_nodes, node);
  REMOVE(accepted_nodes, node)
}

#ifdef MUTANT_COUNT_ANY_MEMBER
#define IS_HOLDER true
#else
#define IS_HOLDER HAS(holders[view], node)
#endif
#ifdef MUTANT_COUNT_LATER_EPOCH
#define IS_REPLY_COUNTED true
#else
#define IS_REPLY_COUNTED (durable_view[node] <= view)
#endif

/* A confirmation starts after every write that the lost disk had answered has finished. */
#define IS_WRITE_OPEN \
  (!IS_ACKNOWLEDGED && (!(write_replies & lost_disks & ~copies) || unconfirmed_nodes == ALL_NODES))

#define CAN_STORE_WRITE \
  (view <= newest_view && (!write_replies || write_view == view) && IS_WRITE_OPEN && !HAS(write_replies, node) \
    && IS_HOLDER && IS_REPLY_COUNTED)

active [PROCESS_COUNT] proctype run_pair() {
end:
  do
  SAVE_VIEW_STEPS
  NODE_STEP("is added or dropped as a holder", !is_stable && !HAS(REPLICAS | banned_nodes, node) && newest_view < CHANGE_COUNT, toggle_holder())
  NODE_STEP("delivers its data and reports", former_holders && HAS(LISTED & ~reports & ~banned_nodes, node) && HAS_NEWEST_VIEW && !TRACKS_LOSS,
    report_delivery())
  LOG_STEP("log: releases the former holders", former_holders && HAS_ENOUGH_REPORTS, former_holders = 0; reports = 0)
#if CHECKS(WRITE_LISTED)
  STEP("stores the write of a coordinator with the view", CAN_STORE_WRITE,
    write_view = view; ADD(copies, node); ADD(write_replies, node))
  NODE_STEP("deletes its hint", HAS(copies & ~REPLICAS, node) && INCLUDES(copies, REPLICAS), REMOVE(copies, node))
#endif
#if WITHDRAWALS
  NODE_STEP("is withdrawn", !withdrawn_nodes && !HAS(REPLICAS, node), ADD(withdrawn_nodes, node))
  NODE_STEP("is not awaited after a reboot", HAS(withdrawn_nodes & unconfirmed_nodes, node) && MAY_DEFER, defer_confirmation())
  NODE_STEP("returns, and its absence ends", HAS(marked_nodes, node) && (!BANS || HAS_NEWEST_VIEW), clear_mark())
  LOG_STEP("the disk loss will be detected", !lost_disks && !is_loss_known, is_loss_known = true)
#endif
#ifdef MUTANT_OMIT_WITHDRAWN_HOST
  NODE_STEP("is replicated", HAS(withdrawn_nodes & ~replicated_nodes, node), deliver_data(); ADD(replicated_nodes, node))
#endif
#if BANS
  NODE_STEP("is banned", !banned_nodes && HAS(holders[newest_view] & ~REPLICAS, node) && newest_view < CHANGE_COUNT,
    ADD(banned_nodes, node); toggle_holder())
  NODE_STEP("is given up with the banned node",
    banned_nodes && HAS(withdrawn_nodes & ~banned_nodes & ~accepted_nodes, node), accept_loss())
#endif
#if DISK_LOSS_COUNT
  NODE_STEP("loses its disk", !lost_disks,
#ifdef MUTANT_OLD_VIEW_ACKNOWLEDGES
    durable_view[node] = 0;
#endif
    ADD(lost_disks, node); REMOVE(copies, node); unconfirmed_nodes = ALL_NODES)
  NODE_STEP("is confirmed after the loss", HAS(unconfirmed_nodes, node), deliver_data(); REMOVE(unconfirmed_nodes, node))
#endif
#if CHECKS(PROGRESS)
  NODE_STEP("is dead, and the faults stop", !is_stable && HAS(former_holders, node), is_stable = true; dead_nodes = BIT(node))
  CHECK_GOAL(former_holders == 0)
#endif
  od
}
