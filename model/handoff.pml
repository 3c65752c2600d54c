/*
 * The deletion of hints by cursor. journal/replication-stream.md states the protocol.
 *
 * A holder stores up to WRITE_COUNT versions of two keys. Each of two owners pulls the keys that
 * changed after its cursor, one key at a time. The holder deletes a key whose last change all
 * cursors of one round have passed. Any node can restart, one owner can lose its disk, and the
 * holder can become an owner.
 */

#define CURSOR_TRUE 1
#define HINT_DELIVERED 2
#define OWNER_KEEPS_DATA 4

#define KEY_COUNT 2
#define OWNER_COUNT 2

/* The holder. A version of 0 means that the key is absent. */
byte version[KEY_COUNT], durable_version[KEY_COUNT], change_sequence[KEY_COUNT];
byte tree_id = 1, sequence = 1, write_count, restart_count;
bool is_owner;

/* What each owner answered in the current round, and the running deletion. 0 is none. */
byte answer[OWNER_COUNT], deletion_sequence;

typedef Owner {
  byte version[KEY_COUNT];
  byte durable_version[KEY_COUNT];
  byte cursor_tree_id, cursor_sequence;
  byte pull_tree_id, pull_sequence, next_key;
  bool has_lost_disk
};
Owner owner[OWNER_COUNT];
bool is_disk_lost;

#define CHECK(property, condition) assert(!((PROPERTIES) & property) || (condition))

#ifdef MUTANT_CURSOR_WITHOUT_TREE_ID
#define CURSOR(o) owner[o].cursor_sequence
#else
#define CURSOR(o) (owner[o].cursor_tree_id == tree_id -> owner[o].cursor_sequence : 0)
#endif

#define HOLDS(o, k) (owner[o].durable_version[k] >= version[k])
#define IS_PASSED(o, k) (change_sequence[k] > CURSOR(o) || HOLDS(o, k))

#ifdef MUTANT_DELETE_AFTER_ONE_OWNER
#define ROUND_SEQUENCE answer[0]
#else
#define ROUND_SEQUENCE (answer[0] < answer[1] -> answer[0] : answer[1])
#endif

#ifdef MUTANT_DELETE_CHANGED_KEY
#define IS_UNCHANGED(k) true
#else
#define IS_UNCHANGED(k) (change_sequence[k] <= deletion_sequence)
#endif

#ifdef MUTANT_DELETE_AS_OWNER
#define IS_FOREIGN true
#else
#define IS_FOREIGN (!is_owner)
#endif

#define STEP(name, guard, action) \
  :: d_step { (guard) -> printf("node="); printf(name); printf("\n"); action }

inline write_key(k) {
  write_count++; sequence++;
  version[k] = write_count; durable_version[k] = write_count; change_sequence[k] = sequence
}

/* A deletion is not logged, so a restart may undo it. */
inline restart_holder() {
  restart_count++; tree_id++; sequence = 1;
  version[0] = durable_version[0]; version[1] = durable_version[1];
  change_sequence[0] = 1; change_sequence[1] = 1;
  answer[0] = 0; answer[1] = 0; deletion_sequence = 0
}

inline delete_key(k) {
  CHECK(OWNER_KEEPS_DATA, !is_owner);
  CHECK(HINT_DELIVERED,
    (HOLDS(0, k) || owner[0].has_lost_disk) && (HOLDS(1, k) || owner[1].has_lost_disk));
  version[k] = 0
}

inline read_key(o) {
  if
  :: change_sequence[owner[o].next_key] > CURSOR(o) &&
     version[owner[o].next_key] > owner[o].version[owner[o].next_key] ->
    owner[o].version[owner[o].next_key] = version[owner[o].next_key]
  :: else
  fi;
  owner[o].next_key++
}

inline sync_owner(o) {
  owner[o].durable_version[0] = owner[o].version[0];
  owner[o].durable_version[1] = owner[o].version[1]
}

inline end_pull(o) {
  owner[o].pull_tree_id = 0; owner[o].pull_sequence = 0; owner[o].next_key = 0
}

inline finish_pull(o) {
#ifndef MUTANT_CURSOR_BEFORE_SYNC
  sync_owner(o);
#endif
  owner[o].cursor_tree_id = tree_id;
#ifdef MUTANT_CURSOR_AT_END_OF_PULL
  owner[o].cursor_sequence = sequence;
#else
  owner[o].cursor_sequence = owner[o].pull_sequence;
#endif
  end_pull(o)
}

inline restart_owner(o) {
  owner[o].version[0] = owner[o].durable_version[0];
  owner[o].version[1] = owner[o].durable_version[1];
#ifndef MUTANT_CURSOR_SURVIVES_RESET
  owner[o].cursor_tree_id = 0; owner[o].cursor_sequence = 0;
#endif
  end_pull(o)
}

inline lose_disk(o) {
  is_disk_lost = true; owner[o].has_lost_disk = true;
  owner[o].durable_version[0] = 0; owner[o].durable_version[1] = 0;
  restart_owner(o)
}

inline answer_holder(o) {
  CHECK(CURSOR_TRUE, IS_PASSED(o, 0) && IS_PASSED(o, 1));
  answer[o] = CURSOR(o)
}

#define OWNER_STEPS(o, name) \
  STEP(name, !owner[o].pull_tree_id, \
    printf("  starts a pull\n"); owner[o].pull_tree_id = tree_id; owner[o].pull_sequence = sequence) \
  STEP(name, owner[o].pull_tree_id && owner[o].next_key < KEY_COUNT, printf("  reads a key\n"); read_key(o)) \
  STEP(name, owner[o].pull_tree_id == tree_id && owner[o].next_key == KEY_COUNT, \
    printf("  finishes its pull\n"); finish_pull(o)) \
  STEP(name, owner[o].pull_tree_id, printf("  fails its pull\n"); end_pull(o)) \
  STEP(name, true, printf("  answers with its cursor\n"); answer_holder(o)) \
  STEP(name, true, printf("  restarts\n"); restart_owner(o)) \
  STEP(name, DISK_LOSS_COUNT && !is_disk_lost, printf("  loses its disk\n"); lose_disk(o))

active proctype run_cluster() {
end:
  do
  STEP("holder stores key 0", write_count < WRITE_COUNT, write_key(0))
  STEP("holder stores key 1", write_count < WRITE_COUNT, write_key(1))
  STEP("holder restarts", restart_count < RESTART_COUNT, restart_holder())
  STEP("holder writes a checkpoint", true, durable_version[0] = version[0]; durable_version[1] = version[1])
  STEP("holder becomes an owner", !is_owner, is_owner = true)
  STEP("holder ends a round", !is_owner,
    deletion_sequence = ROUND_SEQUENCE; answer[0] = 0; answer[1] = 0)
  STEP("holder deletes key 0", deletion_sequence && version[0] && IS_UNCHANGED(0) && IS_FOREIGN, delete_key(0))
  STEP("holder deletes key 1", deletion_sequence && version[1] && IS_UNCHANGED(1) && IS_FOREIGN, delete_key(1))
  OWNER_STEPS(0, "A")
  OWNER_STEPS(1, "B")
  od
}
