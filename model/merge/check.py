#!/usr/bin/env python3
"""Checks the merge rule's model: the design must pass, and each mutant must violate the contract."""

import argparse
import os
import sys
from collections import Counter
from concurrent.futures import ProcessPoolExecutor

from cluster import PROFILES, Simulation
from laws import check_laws

MAX_MUTANT_SEED_COUNT = 100_000

# Each mutant's profile, and the seed at which its search starts.
MUTANTS = {
    "acknowledge_one_copy": ("all", 14),
    "collect_without_age": ("all", 8625),
    "collect_without_watermark": ("restores", 94),
    "context_covers_hidden": ("restores", 9176),
    "ended_never_removes": ("restores", 3),
    "first_attempt_wins": ("network", 1477),
    "free_by_wall": ("wall_clocks", 299),
    "grace_window": ("network", 103),
    "hide_by_stamp": ("restores", 3),
    "hide_by_wall": ("wall_clocks", 54),
    "highest_bound_wins": ("network", 1477),
    "import_keeps_arrival": ("restores", 3),
    "import_keeps_flag": ("rollbacks", 25105),
    "import_without_clock": ("restores", 17),
    "no_downtime_credit": ("restores", 73),
    "no_flag_for_slow_wall": ("wall_clocks", 2828),
    "no_floor": ("network", 14611),
    "no_observed_removal": ("network", 4588),
    "no_replaced_entries": ("network", 225),
    "no_unconfirmed_flag": ("all", 1960),
    "observed_removal_of_later_writes": ("network", 17272),
    "permanent_order": ("network", 23),
    "vote_before_catch_up": ("wall_clocks", 398),
    "watermark_ignores_hints": ("network", 5056),
}


def search_design(profile, seed_count):
    observations = Counter()
    for seed in range(seed_count):
        simulation = Simulation(seed, profile, "")
        simulation.run_history()
        if simulation.violations:
            return False, f"violated profile={profile} seed={seed} violations={dict(simulation.violations)}"
        observations.update(simulation.observations)
    return True, f"holds    profile={profile} seed_count={seed_count} {dict(+observations)}"


def search_mutant(mutant, profile, first_seed):
    for seed in range(first_seed, first_seed + MAX_MUTANT_SEED_COUNT):
        simulation = Simulation(seed, profile, mutant)
        simulation.run_history()
        if simulation.violations:
            return True, f"violated profile={profile} mutant={mutant} seed={seed} {list(simulation.violations)}"
    return False, f"holds    profile={profile} mutant={mutant}, but a violation was expected"


def search_laws(stamps):
    state_count, violations = check_laws(stamps)
    return not violations, f"{'violated' if violations else 'holds   '} laws states={state_count} {dict(violations)}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--full", action="store_true", help="check a larger universe, and 40,000 seeds per profile")
    parser.add_argument("--trace", nargs=2, metavar=("PROFILE", "SEED"), help="print one history")
    parser.add_argument("--mutant", choices=MUTANTS, default="", help="the mutant for --trace")
    options = parser.parse_args()
    if options.trace:
        simulation = Simulation(int(options.trace[1]), options.trace[0], options.mutant, is_traced=True)
        simulation.run_history()
        return 1 if simulation.violations else 0
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        searches = [executor.submit(search_laws, (0, 4, 8) if options.full else (0, 8))]
        searches += [executor.submit(search_design, name, 40_000 if options.full else 2_000) for name in PROFILES]
        searches += [executor.submit(search_mutant, mutant, *start) for mutant, start in MUTANTS.items()]
        results = [search.result() for search in searches]
    for is_expected, text in results:
        print(text, file=sys.stdout if is_expected else sys.stderr)
    return 0 if all(is_expected for is_expected, _ in results) else 1


if __name__ == "__main__":
    sys.exit(main())
