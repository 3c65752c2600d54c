"""Benchmarks of nodes that return: from an outage, or with an empty disk."""

import math
import statistics
import time

from .fixture import PLAIN_WRITE_ARGUMENTS
from .processes import log_progress

ZONE_COUNT = 3
# The check reads every copy's sequence within a third of this time. A shorter one would load the nodes more.
CONVERGENCE_TIMEOUT_SECONDS = 180
# The smallest share that `weir bench` takes: the bytes of 1 vehicle in 16 are verified after the timed stage.
VALUE_SAMPLE_SHARE = 1 / 16
VALUE_READS_PER_WRITE = 3
STATUS_INTERVAL_SECONDS = 0.25
# At the fleet's rate, so that no queue of a faster phase reaches into the measured one.
SETTLE_SECONDS = 5


def get_convergence_arguments(fixture, phase_name):
    return [
        *("--convergence-phase", phase_name, "--convergence-timeout", CONVERGENCE_TIMEOUT_SECONDS),
        *("--convergence-share", VALUE_SAMPLE_SHARE, "--convergence-rate", VALUE_READS_PER_WRITE * fixture.fleet_rate),
        *(["--skip-read-back"] if fixture.options.skip_read_back else []),
    ]


def measure_catch_up_seconds(fixture, start_time):
    """Returns the time until the cluster reports that all nodes have caught up; infinite if the load ends first."""
    while not fixture.cluster.is_caught_up():
        if fixture.load.has_ended():
            return math.inf
        time.sleep(STATUS_INTERVAL_SECONDS)
    log_progress(f"all nodes report that they have caught up after {time.time() - start_time:.1f} s")
    return time.time() - start_time


def run_outage(fixture, nodes):
    """Kills nodes, and reboots them once they have missed the writes of --outage-seconds.

    The phase `down` has the fleet's rate. In a long outage, the phase `backlog` writes the rest, --speedup times as fast.
    """
    options, create_phase, load = fixture.options, fixture.create_phase, fixture.load
    down_seconds = 30
    backlog_seconds = (options.outage_seconds - down_seconds - SETTLE_SECONDS) / options.speedup
    if backlog_seconds > 0:
        outage_phases = [
            create_phase("down", down_seconds),
            create_phase("backlog", backlog_seconds, options.speedup),
            create_phase("settle", SETTLE_SECONDS),
        ]
    else:
        outage_phases = [create_phase("down", options.outage_seconds)]
    phases = [create_phase("warmup", options.warmup_seconds), create_phase("healthy", 10), *outage_phases]
    phases += [create_phase("returned", 60), create_phase("late", 1)]
    fixture.start_load(phases, *get_convergence_arguments(fixture, "returned"), "--fault-phase", "down")
    load.wait_for_start("down")
    for node in nodes:
        node.kill()
    load.wait_for_start("returned")
    for node in nodes:
        fixture.cluster.reboot_node(node)
    caught_up_seconds = measure_catch_up_seconds(fixture, load.get_start_time("returned"))
    healed_seconds = fixture.measure_healing_seconds(load.get_start_time("returned"))
    log_progress(f"all nodes have healed after {healed_seconds:.1f} s")
    fixture.finish_load()
    fixture.add_phase_figures("healthy", *(each.name for each in outage_phases))
    fixture.add_phase_details("returned")
    fixture.figures["worst_second_p99_ms"] = max(fixture.report.list_second_p99s(*load.intervals["returned"]))
    fixture.figures["outage_writes"] = sum(fixture.report.get_acknowledged_count(each.name) for each in outage_phases)
    fixture.add_convergence_figures()
    fixture.figures |= {"reported_caught_up_s": caught_up_seconds, "healed_s": healed_seconds}
    is_confirmed = math.isfinite(fixture.figures["all_confirmed_s"])
    # The generator's verdict uses CONVERGENCE_TIMEOUT_SECONDS, and not the promise's 60 s.
    del fixture.figures["promise_3"]
    fixture.figures["converged_s"] = (
        max(caught_up_seconds, fixture.figures["last_seen_behind_s"]) if is_confirmed else math.inf
    )


def measure_zone_outage(fixture):
    """Write p99 while one of 3 zones is down and after its cold return, and the time to converge."""
    fixture.start_cluster(zone_count=ZONE_COUNT)
    run_outage(fixture, fixture.cluster.members[ZONE_COUNT - 1 :: ZONE_COUNT])
    fixture.move_to_end("down_write_p99_ms", "returned_accepted_percent", "returned_write_p99_ms", "converged_s")


def measure_node_outage(fixture):
    """The time to converge after one node's outage."""
    fixture.start_cluster()
    run_outage(fixture, fixture.cluster.members[-1:])


def measure_refill(fixture):
    """The keys per second at which an emptied node refills under the fleet's load, and the write p99 meanwhile."""
    options, create_phase = fixture.options, fixture.create_phase
    fixture.start_cluster()
    load, node = fixture.load, fixture.cluster.members[-1]
    partition_share = fixture.cluster.get_partition_share(node)
    stored_phases = [
        create_phase("warmup", options.warmup_seconds),
        create_phase("preload", options.history_seconds / options.speedup, options.speedup),
        create_phase("healthy", 2 * SETTLE_SECONDS),
    ]
    # The check confirms the refill. It starts late, because it loads the nodes, and keeps the load on until it ends.
    phases = [*stored_phases, create_phase("refill", 60), create_phase("check", 1)]
    fixture.start_load(phases, *get_convergence_arguments(fixture, "check"), *PLAIN_WRITE_ARGUMENTS)
    load.wait_for_start("refill")
    node.kill()
    node.delete_data()
    start_time = time.time()
    fixture.cluster.reboot_node(node)
    refill_seconds = measure_catch_up_seconds(fixture, start_time)
    fixture.finish_load()
    fixture.add_phase_figures("healthy")
    fixture.add_phase_details("refill")
    fixture.add_convergence_figures()
    del fixture.figures["promise_3"]
    if not math.isfinite(fixture.figures.pop("all_confirmed_s")):
        fixture.failures.append(f"the refill was not confirmed: {fixture.report.verdicts[3]['detail']}")
    if last_behind_seconds := fixture.figures.pop("last_seen_behind_s"):
        refill_seconds = max(refill_seconds, load.get_start_time("check") + last_behind_seconds - start_time)
    key_count = partition_share * sum(fixture.report.get_acknowledged_count(each.name) for each in stored_phases)
    second_p99s = fixture.report.list_second_p99s(start_time, start_time + refill_seconds)
    fixture.figures |= {
        "refill_keys": round(key_count),
        "refill_s": refill_seconds,
        "median_second_p99_ms": statistics.median(second_p99s),
        "worst_second_p99_ms": max(second_p99s),
        "refill_keys_per_second": key_count / refill_seconds,
    }
