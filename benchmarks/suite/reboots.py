"""The benchmark of a rolling reboot while one node is dead."""

import math
import time
from itertools import takewhile

from .fixture import PLAIN_WRITE_ARGUMENTS
from .load import Phase
from .processes import POLL_INTERVAL_SECONDS

OUTAGE_SECONDS = 30
RING_INTERVAL_SECONDS = 0.5
STOP_TIMEOUT_SECONDS = 60


def list_recovered_rows(report, phase_name):
    """Returns the timeline's rows of the phase that follow its last second with a failed read."""
    rows = [row for row in report.timeline if row["phase"] == phase_name]
    return list(takewhile(lambda row: row["reads_accepted"] == row["reads_offered"], reversed(rows)))


def get_percent(rows, part_column, total_column):
    total_count = sum(int(row[total_column]) for row in rows)
    return 100 * sum(int(row[part_column]) for row in rows) / total_count if total_count else math.nan


def add_recovery_figures(fixture, start_times):
    """start_times has the time at which each node was started, by name."""
    rows = [row for row in fixture.report.timeline if row["phase"] != "warmup"]
    for kind in ("reads", "writes"):
        fixture.figures[f"{kind}_accepted_percent"] = get_percent(rows, f"{kind}_accepted", f"{kind}_offered")
    recovered_rows, figures = [], {}
    for name, start_time in start_times.items():
        rows = list_recovered_rows(fixture.report, f"start_{name}")
        recovered_rows += rows
        resume_time = fixture.load.get_end_time(f"start_{name}") - len(rows) if rows else math.inf
        figures[f"{name}_reads_resumed_s"] = max(0, resume_time - start_time)
    fixture.figures["resumed_hinted_percent"] = get_percent(recovered_rows, "writes_hinted", "writes_accepted")
    fixture.figures |= {**figures, "max_reads_resumed_s": max(figures.values())}


def measure_exclusion_seconds(fixture, node):
    """Returns the time until no catch-up needs node; infinite if the phase `down` ends first."""
    load = fixture.load
    while time.time() < load.get_end_time("down"):
        partitions = fixture.cluster.list_partitions()
        if all(each.get("exclusion_complete") for each in partitions if node.name in each["replicas"]):
            return time.time() - load.get_start_time("down")
        time.sleep(RING_INTERVAL_SECONDS)
    return math.inf


def measure_rolling_reboot(fixture):
    """The time from each start to the last failed quorum read, while all nodes reboot in turn beside a dead one."""
    options = fixture.options
    fixture.start_cluster()
    cluster, load = fixture.cluster, fixture.load
    *rebooted_nodes, dead_node = cluster.members
    start_times = {}
    # These phases wait for the nodes' timers, so --duration-factor does not shorten them.
    fault_phases = [Phase("down", OUTAGE_SECONDS, fixture.fleet_rate)]
    for node in rebooted_nodes:
        # The stop fails requests in flight, which must not count for the previous node.
        fault_phases.append(Phase(f"stop_{node.name}", 1 + options.boot_seconds, fixture.fleet_rate))
        fault_phases.append(Phase(f"start_{node.name}", options.recovery_seconds, fixture.fleet_rate))
    arguments = PLAIN_WRITE_ARGUMENTS if options.plain_writes else []
    fixture.start_load([fixture.create_phase("warmup", options.warmup_seconds), *fault_phases], *arguments)
    load.wait_for_start("down")
    dead_node.kill()
    fixture.figures["exclusion_complete_s"] = measure_exclusion_seconds(fixture, dead_node)
    for node in rebooted_nodes:
        load.wait_until_time(load.get_start_time(f"stop_{node.name}") + 1)
        if not options.power_loss:
            node.process.terminate()
            node.process.wait(STOP_TIMEOUT_SECONDS)
        node.kill()
        load.wait_for_start(f"start_{node.name}")
        start_times[node.name] = time.time()
        cluster.reboot_node(node)
        while not node.is_listening() and time.time() < load.get_end_time(f"start_{node.name}"):
            time.sleep(POLL_INTERVAL_SECONDS)
        fixture.figures[f"{node.name}_listening_s"] = time.time() - start_times[node.name]
    fixture.finish_load()
    fixture.add_phase_figures("down")
    add_recovery_figures(fixture, start_times)
