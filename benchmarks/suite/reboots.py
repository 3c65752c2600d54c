"""The benchmark of a rolling reboot while one node is dead."""

import math
import time

from .load import Phase
from .processes import POLL_INTERVAL_SECONDS

OUTAGE_SECONDS = 30
RING_INTERVAL_SECONDS = 0.5
STOP_TIMEOUT_SECONDS = 60


def get_recovery_seconds(fixture, phase_name, start_time, is_degraded):
    """Returns the time to the end of the phase's last second in which is_degraded(row); infinite if that ends it."""
    rows = [row for row in fixture.report.timeline if row["phase"] == phase_name]
    seconds = max((index + 1 for index, row in enumerate(rows) if is_degraded(row)), default=0)
    return math.inf if seconds == len(rows) else max(0, fixture.load.get_start_time(phase_name) + seconds - start_time)


def has_failed_read(row):
    return row["reads_accepted"] != row["reads_offered"]


def has_hinted_write(row):
    return int(row["writes_hinted"]) > 0


def measure_exclusion_seconds(fixture, node):
    """Returns the time until no catch-up needs node; infinite if the phase `down` ends first."""
    load = fixture.load
    while time.time() < load.get_end_time("down"):
        partitions = fixture.cluster.operator_node.send_request("GET", "/v1/ring")["partitions"]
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
    fixture.start_load([fixture.create_phase("warmup", options.warmup_seconds), *fault_phases])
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
        start_times[node] = time.time()
        cluster.reboot_node(node)
        while not node.is_listening() and time.time() < load.get_end_time(f"start_{node.name}"):
            time.sleep(POLL_INTERVAL_SECONDS)
        fixture.figures[f"{node.name}_listening_s"] = time.time() - start_times[node]
    fixture.finish_load()
    fixture.add_phase_figures("down")
    for name, kind in (("reads_accepted_percent", "reads"), ("writes_accepted_percent", "writes")):
        rows = [row for row in fixture.report.timeline if row["phase"] != "warmup"]
        accepted_count, offered_count = (
            sum(int(row[f"{kind}_{each}"]) for row in rows) for each in ("accepted", "offered")
        )
        fixture.figures[name] = 100 * accepted_count / offered_count
    for name, is_degraded in (("last_hinted_write_s", has_hinted_write), ("reads_resumed_s", has_failed_read)):
        figures = {
            f"{node.name}_{name}": get_recovery_seconds(fixture, f"start_{node.name}", start_times[node], is_degraded)
            for node in rebooted_nodes
        }
        fixture.figures |= {**figures, f"max_{name}": max(figures.values())}
