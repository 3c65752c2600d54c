/*
 * A token that a clean stop leaves with a peer, so that a rebooted replica counts while the third is
 * down. The code does not implement it. journal/bugs/TI-9.md states the protocol.
 *
 * Replica A runs throughout. B stops, reboots, and is rolled back to the stopped directory at most
 * once. C misses nothing that it acknowledges. Any link can be cut, which is a step that is not taken.
 */

#define READ_CURRENT 1

bool b_runs = true;
bool b_counts = true;
bool b_has_evidence = true; /* No reboot since B last counted. */
byte a_token, b_token, snapshot_token, token_count;
bool has_snapshot, is_rolled_back;
bool a_has_write, b_has_write, snapshot_has_write;
bool is_acknowledged;

#ifdef MUTANT_EVIDENCE_BYPASSES_TOKEN
#define MAY_USE_EVIDENCE b_has_evidence
#else
#define MAY_USE_EVIDENCE (b_has_evidence && !b_token)
#endif

inline start_counting() {
#ifndef MUTANT_SYNC_KEEPS_TOKEN
  a_token = 0;
#endif
  b_token = 0;
  b_counts = true;
  b_has_evidence = true
}

#define STEP(name, guard, action) \
  :: d_step { (guard) -> printf("node=B "); printf(name); printf("\n"); action; \
    assert(!is_acknowledged || !b_counts || a_has_write || b_has_write) }

active proctype run_cluster() {
end:
  do
  STEP("acknowledges the write with C", b_counts && !is_acknowledged, b_has_write = true; is_acknowledged = true)
  STEP("is pulled from by A", b_runs && b_has_write, a_has_write = true)
  STEP("stops cleanly, and leaves a token with A", b_counts && token_count < 2,
    token_count++; a_token = token_count; b_token = token_count; b_runs = false; b_counts = false)
  STEP("crashes", b_runs, b_runs = false; b_counts = false)
  STEP("reboots", !b_runs, b_has_evidence = false)
  STEP("is copied while stopped", !b_runs && !has_snapshot,
    has_snapshot = true; snapshot_token = b_token; snapshot_has_write = b_has_write)
  STEP("is rolled back", !b_runs && has_snapshot && !is_rolled_back,
    is_rolled_back = true; b_has_evidence = false; b_token = snapshot_token; b_has_write = snapshot_has_write)
  STEP("starts", !b_runs, b_runs = true)
  STEP("counts by its evidence", b_runs && !b_counts && MAY_USE_EVIDENCE, b_counts = true; b_token = 0)
  STEP("counts by its token", b_runs && !b_counts && b_token && b_token == a_token, a_token = 0; start_counting())
  STEP("syncs from A and C", b_runs && !b_counts, b_has_write = is_acknowledged; start_counting())
  od
}
