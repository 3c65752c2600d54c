/*
 * The horizon and the watermark of one partition. See README.md.
 *
 * Time has two values: 0 is below the time that the protocol is establishing, and 1 is not. Every
 * write in the model has time 0, since no rule refuses or collects any other. A variable named
 * after a time is the set of nodes on which that time is 1.
 */

#define HORIZON_RESPECTED 1
#define GRACE_KEPT 2
#define COPY_COMPLETE 4
#define CONTEXT_SAW_WRITE 8
#define DELETE_STAYS 16
#define CHECKS(property) ((PROPERTIES) & (property))

/* Nodes 0 to 2 are the replicas. */
#define FALLBACK 3
#define REPLICAS 7
#define ALL_NODES 15
#define BIT(index) (1 << (index))
#define HAS(set, index) (((set) >> (index)) & 1)
#define ASSIGN(set, index, value) set = ((set) & ~BIT(index)) | ((value) << (index))
#define HAS_TWO(set) (((set) & ((set) - 1)) != 0)

/* A key state is a set of these. VALUE has no TTL, and MARKER says that it was replaced. */
#define VALUE 1
#define TOMBSTONE 2
#define MARKER 4
#ifdef MUTANT_NO_MARKER
#define NORMALIZE(state) (((state) & TOMBSTONE) -> TOMBSTONE : (state))
#else
#define NORMALIZE(state) ((((state) & VALUE) && (state) != VALUE) -> (((state) & ~VALUE) | MARKER) : (state))
#endif
#define MERGE(left, right) NORMALIZE((left) | (right))

bit real_time;
byte stamp_clock;
/* The stamp floor for the first two properties, and the horizon floor for the others. */
byte write_floor, saved_floor, reported_floor;
byte complete, announced_complete, watermark;
byte synced_sources[4];
byte states[4];

/* The nodes whose replies to the write of VALUE count. Two make it acknowledged. */
byte acceptors;
bool has_started, started_after_horizon, context_covers_unseen;

bool has_snapshot, is_restored;
byte snapshot_node, snapshot_state;
bit snapshot_floor, snapshot_complete, snapshot_watermark;

inline check_properties() {
  assert(!CHECKS(HORIZON_RESPECTED) || !(started_after_horizon && HAS_TWO(acceptors)));
  assert(!CHECKS(GRACE_KEPT) || reported_floor != ALL_NODES || real_time);
  assert(!CHECKS(COPY_COMPLETE) || !HAS_TWO(acceptors)
    || ((!HAS(watermark, 0) || states[0]) && (!HAS(watermark, 1) || states[1])
      && (!HAS(watermark, 2) || states[2])
      && (!watermark || is_restored || (states[0] && states[1] && states[2]))));
  assert(!CHECKS(CONTEXT_SAW_WRITE) || !(context_covers_unseen && HAS_TWO(acceptors)))
}

inline restart_node() {
  ASSIGN(write_floor, node, HAS(saved_floor, node));
  synced_sources[node] = 0
}

#ifdef MUTANT_SYNC_BEFORE_REPORTS
#define KNOWS_ALL_REPORTS true
#else
#define KNOWS_ALL_REPORTS (reported_floor == ALL_NODES)
#endif

inline sync_from(source) {
  if
#ifdef MUTANT_SYNC_BY_TIME_ONLY
  :: HAS(watermark, source)
#endif
  :: else -> states[node] = MERGE(states[node], states[source])
  fi;
  if
  :: !KNOWS_ALL_REPORTS
  :: else -> synced_sources[node] = synced_sources[node] | BIT(source)
  fi;
  if
  :: HAS(complete, source) || HAS(complete, node) || (KNOWS_ALL_REPORTS &&
#ifdef MUTANT_SYNC_FROM_ONE_PEER
      synced_sources[node]
#else
      HAS_TWO(synced_sources[node])
#endif
    ) -> complete = complete | BIT(node); synced_sources[node] = 0
  :: else
  fi
}

/* A read of this replica and the next. Its context has the higher watermark as its floor. */
inline read_key() {
  context_covers_unseen = context_covers_unseen || !(states[node] | states[(node + 1) % 3]);
  assert(!CHECKS(DELETE_STAYS) || MERGE(states[node], states[(node + 1) % 3]) != VALUE)
}

#define STEP(name, guard, action) \
  :: d_step { guard -> printf("node=%d ", node); printf(name); printf("\n"); action; check_properties() }
#define IS_REPLICA (node != FALLBACK)
#define LACKS(set) (!HAS(set, node))
#define ADD_NODE(set) set = set | BIT(node)

#ifdef MUTANT_FOLLOW_WALL_CLOCK
#define MAY_ADVANCE_CLOCK true
#else
#define MAY_ADVANCE_CLOCK real_time
#endif
#ifdef MUTANT_VOLATILE_FLOOR
#define REPORTABLE_FLOOR write_floor
#else
#define REPORTABLE_FLOOR saved_floor
#endif
#ifdef MUTANT_FALLBACK_IGNORES_FLOOR
#define ACCEPTS_WRITE (LACKS(write_floor) || !IS_REPLICA)
#else
#define ACCEPTS_WRITE LACKS(write_floor)
#endif
#ifdef MUTANT_FOLLOW_PEER_WATERMARK
#define MAY_RAISE_WATERMARK (watermark || (HAS(complete, node) && announced_complete == REPLICAS))
#elif defined(MUTANT_IGNORE_PEER_COMPLETE_TIMES)
#define MAY_RAISE_WATERMARK HAS(complete, node)
#else
#define MAY_RAISE_WATERMARK (HAS(complete, node) && announced_complete == REPLICAS)
#endif

#define MODELS_HORIZON CHECKS(HORIZON_RESPECTED + GRACE_KEPT)
#define CONFIRMS_HINT(replica) (MERGE(states[replica], states[FALLBACK]) == states[replica])
#define IS_HINT_DELIVERED (CONFIRMS_HINT(0) + CONFIRMS_HINT(1) + CONFIRMS_HINT(2) >= 2) /* The third may be overdue. */
#if MODELS_HORIZON || defined(MUTANT_REPORT_BEFORE_HANDOFF)
#define MAY_REPORT true
#else
#define MAY_REPORT (IS_REPLICA || IS_HINT_DELIVERED)
#endif

proctype run_node(byte node) {
end:
  do
#if MODELS_HORIZON
  STEP("real time passes", !real_time, real_time = 1)
  STEP("advances its clock", LACKS(stamp_clock) && MAY_ADVANCE_CLOCK, ADD_NODE(stamp_clock))
  STEP("starts the write", !has_started,
    has_started = true; started_after_horizon = (reported_floor == ALL_NODES))
#else
  STEP("takes the hint", IS_REPLICA, states[node] = MERGE(states[node], states[FALLBACK]))
  STEP("deletes its hint", !IS_REPLICA && IS_HINT_DELIVERED, states[FALLBACK] = 0)
  STEP("syncs from the next replica", IS_REPLICA, sync_from((node + 1) % 3))
  STEP("syncs from the previous replica", IS_REPLICA, sync_from((node + 2) % 3))
  STEP("announces its complete time", HAS(complete, node), ADD_NODE(announced_complete))
  STEP("raises its watermark", IS_REPLICA && MAY_RAISE_WATERMARK, ADD_NODE(watermark))
  STEP("collects", HAS(watermark, node), states[node] = states[node] & ~TOMBSTONE)
  STEP("reads", IS_REPLICA && (HAS(watermark, node) || HAS(watermark, (node + 1) % 3)), read_key())
#endif
  STEP("raises its floor", HAS(stamp_clock, node), ADD_NODE(write_floor))
  STEP("saves its floor", HAS(write_floor, node), ADD_NODE(saved_floor))
  STEP("reports its floor", HAS(REPORTABLE_FLOOR, node) && MAY_REPORT, ADD_NODE(reported_floor))
  STEP("accepts the write", has_started && ACCEPTS_WRITE,
    ADD_NODE(acceptors); states[node] = MERGE(states[node], VALUE))
  STEP("restarts", true, restart_node())
#if DISK_LOSS_COUNT > 0
  /* The replicas are symmetric, so only node 0 and the fallback are restored. */
  STEP("is copied", !has_snapshot && (node == 0 || !IS_REPLICA),
    has_snapshot = true; snapshot_node = node; snapshot_state = states[node];
    snapshot_floor = HAS(saved_floor, node); snapshot_complete = HAS(complete, node);
    snapshot_watermark = HAS(watermark, node))
  STEP("gets an old or empty disk",
    !is_restored && (has_snapshot -> node == snapshot_node : (node == 0 || !IS_REPLICA)),
    is_restored = true; states[node] = snapshot_state; ASSIGN(saved_floor, node, snapshot_floor);
    ASSIGN(complete, node, snapshot_complete); ASSIGN(watermark, node, snapshot_watermark);
    restart_node(); has_snapshot = true; snapshot_node = 0; snapshot_state = 0; snapshot_floor = 0;
    snapshot_complete = 0; snapshot_watermark = 0)
#endif
  od
}

inline store_on_two_nodes(state) {
  select(first_node : 0 .. 2);
  select(second_node : (first_node + 1) .. 3);
  states[first_node] = MERGE(states[first_node], state);
  states[second_node] = MERGE(states[second_node], state)
}

init {
  byte first_node, second_node;
  atomic {
#if !MODELS_HORIZON
    stamp_clock = ALL_NODES;
    has_started = true;
#endif
#if CHECKS(DELETE_STAYS)
    /* Both writes were acknowledged before any floor rose. */
    store_on_two_nodes(VALUE);
    store_on_two_nodes(TOMBSTONE);
    first_node = 0;
    second_node = 0;
    write_floor = ALL_NODES;
    saved_floor = ALL_NODES;
#endif
    run run_node(0); run run_node(1); run run_node(2); run run_node(FALLBACK)
  }
}
