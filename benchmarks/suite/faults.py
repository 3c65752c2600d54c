"""The faults. Those of the triple fault have the roles and parameters of `weir demo`."""

import re
import signal
import time
from contextlib import contextmanager
from datetime import datetime

from .processes import log_progress, repeat_in_background, run_in_background

SETTINGS = ["fault_injection.enabled=true", "transfer.stall_timeout_ms=off"]
HOST_FAULTS = ("slow", "stalled", "intermittent", "paused")
SLOW_SYNC_DELAY_MS = 50
INTERMITTENT_SECONDS = 3
DIVERGENCE_SECONDS = 5
# The spare's transfers reach their halfway point, and then one node diverges.
PREPARE_SECONDS = 6 + DIVERGENCE_SECONDS
REPAIR_COUNTERS = ("trees_rebuilt", "keys_repaired")


def start_full_repair(cluster):
    """A node that is repairing queues one further repair. Returns the repair status."""
    return cluster.operator_node.send_request("POST", "/v1/repair/start?full=true")


@contextmanager
def inject_host_fault(node, host_fault):
    def set_sync_delay(delay_ms):
        node.send_request("POST", f"/v1/faults/disk-delay?delay_ms={delay_ms}")

    def stall_disk():
        node.send_request("POST", "/v1/faults/disk-stall")

    def stall_disk_in_turns(stop_event):
        while not stop_event.is_set():
            stall_disk()
            stop_event.wait(INTERMITTENT_SECONDS)
            set_sync_delay(0)
            stop_event.wait(INTERMITTENT_SECONDS)

    if host_fault == "intermittent":
        with run_in_background(stall_disk_in_turns):
            yield
    elif host_fault == "paused":
        node.process.send_signal(signal.SIGSTOP)
        yield
        node.process.send_signal(signal.SIGCONT)
    else:
        if host_fault == "slow":
            set_sync_delay(SLOW_SYNC_DELAY_MS)
        else:
            stall_disk()
        yield
        set_sync_delay(0)


class ContinuousRepair:
    """Counts per node, because a sum drops whenever a node does not answer."""

    def __init__(self, start_repair):
        self.start_repair = start_repair
        self.first_counters, self.last_counters = {}, {}

    def restart_repair(self):
        try:
            nodes = self.start_repair()["nodes"]
        except OSError as error:
            log_progress(f"repair start failed: {error}")
            return
        for node in nodes:
            if node.get("repair"):
                self.last_counters[node["name"]] = node["repair"]
                self.first_counters.setdefault(node["name"], node["repair"])

    def get_increase(self, counter):
        return sum(self.last_counters[name][counter] - first[counter] for name, first in self.first_counters.items())


def get_cool_down_delay_ms(peers, faulty_node, start_time):
    """Returns the time until the last of peers logged that it cooled faulty_node; infinite if one did not."""
    delays = []
    for peer in peers:
        log = peer.log_file.read_text(errors="replace")
        stamps = re.findall(rf"^(\S+) .* node {faulty_node.name} is COOLING", log, re.MULTILINE)
        times = (datetime.fromisoformat(stamp.replace("Z", "+00:00")).timestamp() for stamp in stamps)
        delays.append(next((each - start_time for each in times if each >= start_time), float("inf")))
    return 1000 * max(delays)


def run_triple_fault(cluster, load, host_fault, first_phase, last_phase):
    """Prepares in the phase `prepare`, and heals at the end of last_phase.

    Returns the counts that show the faults, each of which must be positive, and the cool-down delay in ms.
    """
    operator_node, divergent_node, faulty_node = cluster.members[:3]
    load.wait_for_start("prepare")
    operator_node.send_request("POST", f"/v1/faults/hang-transfer?count={2**31 - 1}")
    operator_node.send_request("POST", f"/v1/nodes/{cluster.spares[0].name}/add")
    load.wait_until_time(load.get_start_time(first_phase) - DIVERGENCE_SECONDS)
    divergent_node.process.send_signal(signal.SIGSTOP)
    load.wait_for_start(first_phase)
    divergent_node.process.send_signal(signal.SIGCONT)
    repair = ContinuousRepair(lambda: start_full_repair(cluster))
    start_time = time.time()
    # The host heals first, because a repair request waits for a paused node.
    with repeat_in_background(1, repair.restart_repair), inject_host_fault(faulty_node, host_fault):
        load.wait_until_time(load.get_end_time(last_phase) - 1)
        transfers = operator_node.send_request("GET", "/v1/transfers")["transfers"]
        load.wait_for_end(last_phase)
        operator_node.send_request("POST", "/v1/faults/clear")
    evidence = {
        "hung_transfers": sum(transfer["hung"] for transfer in transfers),
        **{counter: repair.get_increase(counter) for counter in REPAIR_COUNTERS},
    }
    # Only these monitor the faulty node.
    peers = [node for node in cluster.list_replication_peers(faulty_node) if node not in (divergent_node, faulty_node)]
    return evidence, get_cool_down_delay_ms(peers, faulty_node, start_time)
