/*
 * The purge of an expired key while an absent member stops the watermark.
 * journal/purge.md states the protocol.
 *
 * One writer makes three writes, each after the answer to the one before:
 *   LOW      sequence 5, without a TTL; optional
 *   HIGH     sequence 6, with a TTL, and a bound between the times 0 and 1
 *   RESTART  sequence 1, without a TTL; only if there was no LOW, whose marker is permanent
 *
 * A view stands for the times that a node knows. View 1 raises the horizon of new writes to 1, and
 * view 2 the horizon floor, which is the purge time.
 * The watermark stays 0. Nodes 0 to 2 are the replicas, and node 3 is a fallback.
 */

#define RESTART_KEPT 1
#define REPLACED_STAYS 2

#define NODE_COUNT 4
#define CHANGE_COUNT 2
#include "common.pml"

#define FALLBACK 3
#define REPLICAS 7
#define IS_REPLICA(index) ((index) != FALLBACK)
#define HORIZON_VIEW 1
#define PURGE_VIEW 2

/* A key state is a set of these. HIGH covers a restart with horizon 0, and none with horizon 1. */
#define LOW 1
#define LOW_MARKER 2
#define HIGH 4
#define RESTART_AT_0 8
#define RESTART_AT_1 16
#define RESTART (RESTART_AT_0 | RESTART_AT_1)
#define NORMALIZE(state) \
  (((state) & (HIGH | LOW_MARKER)) -> ((state) & ~(LOW | RESTART_AT_0)) | (((state) & LOW) << 1) : (state))
#define MERGE(left, right) NORMALIZE((left) | (right))

byte newest_view;
byte durable_view[NODE_COUNT];
byte states[NODE_COUNT];
byte synced; /* The replicas that have pulled from a caught-up replica since the bound of HIGH. */
byte caught_up = REPLICAS;
byte catch_up_sources;
byte disk_loss_count;

#if CHECKS(REPLACED_STAYS)
byte write = LOW;
#else
byte write = HIGH;
#endif
byte write_replies;
byte admitted; /* The replicas that have checked the write's horizon, and not yet merged the write. */
bool is_high_ok, is_restart_ok;

#define READ(first, second) MERGE(states[first], states[second])
#define IS_READABLE(first, second) INCLUDES(caught_up, BIT(first) | BIT(second))
#define SOME_READ_SHOWS(values, is_shown) \
  ((IS_READABLE(0, 1) && ((READ(0, 1) & (values)) != 0) == is_shown) \
    || (IS_READABLE(0, 2) && ((READ(0, 2) & (values)) != 0) == is_shown) \
    || (IS_READABLE(1, 2) && ((READ(1, 2) & (values)) != 0) == is_shown))

inline check_properties() {
  assert(!is_restart_ok || !SOME_READ_SHOWS(RESTART, false));
  assert(!is_high_ok || !SOME_READ_SHOWS(LOW, true));
  /* A HINTED replacement takes effect once all nodes have met, although it has expired by then. */
  assert(!CHECKS(REPLACED_STAYS) || write || !(MERGE(states[0] | states[1], states[2] | states[FALLBACK]) & LOW))
}

inline save_view(new_view) {
  durable_view[node] = new_view
}

#ifdef MUTANT_HINTED_LOWER_SEQUENCE
#define IS_ANSWERED HAS_TWO(write_replies)
#else
#define IS_ANSWERED HAS_TWO((write == HIGH -> write_replies : write_replies & REPLICAS))
#endif

/* A replica that holds HIGH answers a covered restart with SUPERSEDED. */
inline merge_write() {
  REMOVE(admitted, node);
  states[node] = MERGE(states[node], write);
  write_replies = write_replies | (((states[node] & write) != 0) << node);
  if
  :: IS_ANSWERED ->
    is_high_ok = is_high_ok || (write == HIGH && !HAS(write_replies, FALLBACK));
    is_restart_ok = (write & RESTART) != 0;
    write = (write == LOW -> HIGH : 0); write_replies = 0; admitted = 0
  :: else
  fi
}

#ifdef MUTANT_KEEP_OLD_HORIZON
#define NEW_RESTART RESTART_AT_0
#else
#define NEW_RESTART (view >= HORIZON_VIEW -> RESTART_AT_1 : RESTART_AT_0)
#endif

#if defined(MUTANT_KEEP_OLD_HORIZON) || defined(MUTANT_ACCEPT_BELOW_PURGE_TIME)
#define ADMITS_WRITE true
#else
#define ADMITS_WRITE (write == RESTART_AT_1 || durable_view[node] < PURGE_VIEW)
#endif

#ifdef MUTANT_PURGE_BEFORE_QUEUED_WRITES
#define HAS_QUEUED_WRITE false
#else
#define HAS_QUEUED_WRITE (HAS(admitted, node) && write != RESTART_AT_1)
#endif

#ifdef MUTANT_PURGE_WITHOUT_SYNC
#define MAY_PURGE IS_REPLICA(node)
#elif defined(MUTANT_PURGE_HINTS)
#define MAY_PURGE (HAS(synced, node) || !IS_REPLICA(node))
#else
#define MAY_PURGE HAS(synced, node)
#endif

#ifdef MUTANT_SYNC_FROM_OLD_DISK
#define PROVES_SYNC true
#else
#define PROVES_SYNC IS_READABLE(node, peer)
#endif

#ifdef MUTANT_CATCH_UP_WITH_OLD_VIEW
#define MAY_PULL true
#else
#define MAY_PULL (HAS(caught_up, node) || durable_view[peer] < PURGE_VIEW || durable_view[node] == PURGE_VIEW)
#endif

inline pull_from_peer() {
  states[node] = MERGE(states[node], states[peer]);
  synced = synced | ((IS_REPLICA(peer) && newest_view && PROVES_SYNC) << node);
  catch_up_sources = catch_up_sources | ((IS_REPLICA(peer) && !HAS(caught_up, node)) << peer);
  if
  :: HAS_TWO(catch_up_sources) -> caught_up = REPLICAS; catch_up_sources = 0
  :: else
  fi
}

#define HOLDS_HINT(replica) ((MERGE(states[replica], states[FALLBACK]) == states[replica]) << (replica))

active [PROCESS_COUNT] proctype run_pair() {
end:
  do
  SAVE_VIEW_STEPS
  LOG_STEP("log: raises a time", write != LOW && write != HIGH && newest_view < PURGE_VIEW, newest_view++)
  NODE_STEP("admits the write", write && HAS((caught_up | BIT(FALLBACK)) & ~admitted & ~write_replies, node) && ADMITS_WRITE,
    ADD(admitted, node))
  NODE_STEP("merges the write", HAS(admitted, node), merge_write())
  PAIR_STEP("pulls", IS_REPLICA(node) && MAY_PULL, pull_from_peer())
  NODE_STEP("deletes its hint", !IS_REPLICA(node) && HAS_TWO(HOLDS_HINT(0) | HOLDS_HINT(1) | HOLDS_HINT(2)), states[node] = 0)
  NODE_STEP("purges the key", durable_view[node] == PURGE_VIEW && MAY_PURGE && !HAS_QUEUED_WRITE && states[node] == HIGH,
    states[node] = 0)
#if CHECKS(RESTART_KEPT)
  STEP("starts the restart with the view", node == 0 && view <= newest_view && is_high_ok && !write && !is_restart_ok,
    write = NEW_RESTART)
#endif
#if DISK_LOSS_COUNT
  /* The replicas are symmetric. */
  NODE_STEP("gets an empty disk", (node == 0 || !IS_REPLICA(node)) && disk_loss_count < DISK_LOSS_COUNT && !HAS(write_replies, node),
    disk_loss_count++; states[node] = 0; durable_view[node] = 0;
    REMOVE(admitted, node); REMOVE(synced, node); REMOVE(caught_up, node))
#endif
  od
}
