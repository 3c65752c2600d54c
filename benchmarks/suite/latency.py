"""Benchmarks of the triple fault: latency, CPU time at the fleet's rate, and the highest rate."""

import itertools

from . import faults
from .load import Phase
from .processes import BenchmarkError

# As in `weir demo`: the bytes of a sample of the copies are verified, at this multiple of the write rate.
VALUE_READS_PER_WRITE = 8
VALUE_SAMPLE_SHARE = 1 / 16
BURST_FACTOR = 3
BATCH_READS_PER_WRITE = 2
MIN_ACCEPTED_PERCENT = 99.99


def run_fault_phases(fixture, fault_phases, healthy_seconds=15, healing_seconds=0, read_rate=None, arguments=()):
    """Runs a cold start, the healthy baseline, and fault_phases in the triple fault.

    With healing_seconds, the faults then heal, and the load lasts at least that long and until the replicas converge.
    """
    create_phase, load = fixture.create_phase, fixture.load
    phases = [create_phase("start", 15)]
    phases += [create_phase("warmup", fixture.options.warmup_seconds), create_phase("healthy", healthy_seconds)]
    phases += [Phase("prepare", faults.PREPARE_SECONDS, fixture.fleet_rate), *fault_phases]
    arguments = [*arguments, "--fault-phase", fault_phases[0].name]
    if healing_seconds:
        phases += [create_phase("healing", 25), create_phase("healed", healing_seconds - 25)]
        arguments += ["--convergence-phase", "healing", "--convergence-share", VALUE_SAMPLE_SHARE]
        arguments += ["--convergence-rate", VALUE_READS_PER_WRITE * fixture.fleet_rate]
    fixture.start_load(phases, *arguments, read_rate=read_rate)
    # Otherwise the fault would also measure the compilation of the repair code.
    load.wait_until_time(load.get_start_time("start") + phases[0].seconds / 3)
    faults.start_full_repair(fixture.cluster)
    load.wait_for_end("healthy")
    evidence, cool_down_ms = faults.run_triple_fault(
        fixture.cluster, load, fixture.options.fault, fault_phases[0].name, fault_phases[-1].name
    )
    if healing_seconds:
        fixture.figures["healed_s"] = fixture.measure_healing_seconds(load.get_start_time("healing"))
    fixture.finish_load()
    fixture.figures |= {**evidence, "cool_down_ms": cool_down_ms}
    fixture.failures += [f"the fault was incomplete: {name}=0" for name, count in evidence.items() if count <= 0]
    if healing_seconds:
        fixture.add_convergence_figures()


def start_fault_cluster(fixture, **keywords):
    fixture.start_cluster(faults.SETTINGS, spare_count=1, **keywords)


def get_healing_seconds(fixture):
    """A generator stops when its own check ends, so several keep the load on for all of promise 3's limit."""
    return 26 if len(fixture.load.generator_cpus) == 1 else 62


def measure_cold_start(fixture):
    """Write p99 in the first 15 s of a new cluster and a new client."""
    fixture.start_cluster()
    fixture.start_load([fixture.create_phase("start", 15)])
    fixture.finish_load()
    fixture.add_phase_details("start")
    first_p99, *later_p99s = fixture.report.list_second_p99s(*fixture.load.intervals["start"])
    fixture.figures |= {"first_second_p99_ms": first_p99, "worst_later_second_p99_ms": max(later_p99s, default=0)}
    fixture.move_to_end("start_write_p99_ms")


def measure_triple_fault(fixture):
    """Write p99 in the first 15 s, in the triple fault and while it heals."""
    start_fault_cluster(fixture)
    run_fault_phases(fixture, [fixture.create_phase("fault", 60)], healing_seconds=get_healing_seconds(fixture))
    fixture.add_phase_figures("start", "healing")
    fixture.add_phase_details("healthy")
    fixture.add_phase_details("fault")
    fixture.figures["first_minute_compiler_s"] = fixture.threads.get_mean_cpu_seconds(
        fixture.cluster.members, "compiler", fixture.load.get_start_time("start") + 60
    )
    fixture.move_to_end("start_write_p99_ms", "healing_write_p99_ms", "fault_write_p99_ms")


def measure_fleet_cpu(fixture):
    """Server CPU per write at the fleet's rate on warm nodes, healthy and in the triple fault."""
    start_fault_cluster(fixture)
    run_fault_phases(fixture, [fixture.create_phase("fault", 60)], healthy_seconds=40)
    fixture.add_phase_details("healthy")
    fixture.add_phase_details("fault")
    fixture.move_to_end("healthy_server_cpu_us", "fault_server_cpu_us")


def measure_change_feed(fixture):
    """Lag of the change feed in the triple fault, and what its consumers add to the write p99 and the CPU time."""
    create_phase, figures = fixture.create_phase, fixture.figures
    start_fault_cluster(fixture)
    run_fault_phases(
        fixture,
        [create_phase("fault", 15), create_phase("base", 30), create_phase("subscribe", 25), create_phase("feed", 30)],
        arguments=["--feed-consumers", fixture.options.consumers, "--feed-phase", "subscribe"],
    )
    fixture.add_phase_details("base")
    fixture.add_phase_details("feed")
    feed = fixture.report.phases["feed"]["feed"]
    if not feed:
        raise BenchmarkError("the change feed delivered no value")
    figures |= {
        "feed_repeated_percent": 100 * feed["repeated_count"] / feed["value_count"],
        "feed_added_cpu_us": figures["feed_server_cpu_us"] - figures["base_server_cpu_us"],
        "feed_write_p99_ratio": figures["feed_write_p99_ms"] / figures["base_write_p99_ms"],
        **{f"feed_{name}": feed[name] for name in ("max_lag_ms", "lag_p50_ms", "lag_p99_ms")},
    }


def measure_burst(fixture):
    """Write p99 in a 3-fold burst during the triple fault."""
    create_phase = fixture.create_phase
    start_fault_cluster(fixture)
    run_fault_phases(
        fixture, [create_phase("fault", 30), create_phase("burst", 20, BURST_FACTOR), create_phase("after", 10)]
    )
    fixture.add_phase_figures("healthy", "fault", "after")
    fixture.add_phase_details("burst")
    fixture.move_to_end("burst_write_p99_ms")


def measure_batch_reads(fixture):
    """Write p99 beside large batch reads of twice as many keys, healthy and in the triple fault."""
    start_fault_cluster(fixture)
    run_fault_phases(
        fixture,
        [fixture.create_phase("fault", 60)],
        read_rate=BATCH_READS_PER_WRITE * fixture.fleet_rate,
        arguments=["--read-batch-size", fixture.options.batch_size, "--single-read-share", 0.005],
    )
    fixture.add_phase_details("healthy")
    fixture.add_phase_details("fault")
    fixture.figures["fault_reads_accepted_percent"] = fixture.report.phases["fault"]["reads"]["accepted_percent"]
    fixture.move_to_end("healthy_write_p99_ms", "fault_write_p99_ms")


def measure_highest_rate(fixture):
    """The highest write rate per core up to which every step keeps its p99 in the triple fault."""
    options = fixture.options
    steps = [fixture.create_phase(f"x{factor:g}", 15, factor) for factor in sorted(set(options.steps))]
    start_fault_cluster(fixture)
    run_fault_phases(fixture, steps, healthy_seconds=10)
    fixture.add_phase_figures(*(step.name for step in steps))

    def is_step_passed(step):
        return (
            fixture.figures[f"{step.name}_write_p99_ms"] <= options.p99_limit_ms
            and fixture.figures[f"{step.name}_accepted_percent"] >= MIN_ACCEPTED_PERCENT
        )

    passed_steps = list(itertools.takewhile(is_step_passed, steps))
    fixture.add_phase_details((passed_steps or steps[:1])[-1].name)
    highest_rate = passed_steps[-1].write_rate if passed_steps else 0
    fixture.figures["writes_per_second_per_core"] = highest_rate / (options.nodes * options.cpus_per_node)
