"""Reads and restarts of nodes that hold the fleet's whole history."""

import os
import re
import shutil
import time
from contextlib import suppress
from pathlib import Path

from .cluster import HOST
from .fixture import MIN_FREE_DISK_BYTES
from .processes import BenchmarkError, Process, log_progress, wait_until

REPOSITORY_DIRECTORY = Path(__file__).resolve().parents[2]
LOAD_TIMEOUT_SECONDS = 7200
TIMEOUT_SECONDS = 600
# For the nodes' own logs, indexes and merges.
SPARE_BYTES = MIN_FREE_DISK_BYTES + (12 << 30)
LOADER_JAVA_OPTIONS = ["-Xmx640m", "-XX:MaxDirectMemorySize=2g"]
FIRST_RANGE_COUNT, RANGE_COUNT, POINT_COUNT = 100, 1000, 3000
RANGE_LENGTH = 120


def run_program(fixture, name, command, timeout_seconds):
    """Runs `java` or `javac` with the classes of large-node/, and returns the name=value lines of its output."""
    class_path = f"{fixture.directory}/classes:{REPOSITORY_DIRECTORY}/weir-cli/target/lib/*"
    log_file = fixture.directory / f"output/{name}.log"
    process = Process([command[0], "-cp", class_path, *command[1:]], fixture.extra_cpus[0], log_file)
    process.wait_for_success(timeout_seconds)
    return {key: float(value) for key, value in re.findall(r"^(\w+)=(\S+)$", log_file.read_text(), re.MULTILINE)}


def link_or_copy(source, target):
    """Runs are immutable, so the nodes can share their files."""
    (os.link if source.endswith(".runs") else shutil.copy)(source, target)


def install_stores(fixture):
    options, cluster = fixture.options, fixture.cluster
    sources = (REPOSITORY_DIRECTORY / "benchmarks/large-node").glob("*.java")
    compiler_command = ["javac", "-proc:none", "-d", fixture.directory / "classes", *sources]
    run_program(fixture, "javac", compiler_command, TIMEOUT_SECONDS)
    store_directory = options.store_directory or fixture.directory / "store"
    if not store_directory.exists():
        log_progress(f"writing {options.reports} reports to {store_directory}")
        arguments = [store_directory, options.partitions, options.vehicles, options.reports, SPARE_BYTES]
        run_program(fixture, "loader", ["java", *LOADER_JAVA_OPTIONS, "StoreLoader", *arguments], LOAD_TIMEOUT_SECONDS)
    # The first start creates the rest of each data directory.
    cluster.start_nodes_and_wait(cluster.members)
    for node in cluster.members:
        node.kill()
        node.delete_evidence()
        shutil.rmtree(node.data_directory / "store")
        shutil.copytree(store_directory, node.data_directory / "store", copy_function=link_or_copy)


def count_disk_reads(cluster):
    """Counts the read calls and bytes of the threads that serve clients' reads. Segments use direct I/O."""
    call_count = byte_count = 0
    for node in cluster.members:
        for thread in Path(f"/proc/{node.process.pid}/task").iterdir():
            with suppress(FileNotFoundError, ProcessLookupError):
                if not re.match("weir-(range|read)", (thread / "comm").read_text()):
                    continue
                fields = dict(line.split(": ") for line in (thread / "io").read_text().splitlines())
                call_count += int(fields["syscr"])
                byte_count += int(fields["read_bytes"])
    return call_count, byte_count


def measure_reads(fixture, name, kind, read_count, node):
    first_calls, first_bytes = count_disk_reads(fixture.cluster)
    arguments = [HOST, node.port, kind, fixture.options.vehicles, fixture.figures["reports_per_node"], read_count]
    figures = run_program(fixture, name, ["java", "CheckedReads", *arguments], TIMEOUT_SECONDS)
    last_calls, last_bytes = count_disk_reads(fixture.cluster)
    figures["disk_kib"] = (last_bytes - first_bytes) / read_count / 1024
    figures["disk_reads"] = (last_calls - first_calls) / read_count
    log_progress(f"{name}: {figures}")
    fixture.figures |= {f"{name}_{key}": value for key, value in figures.items()}


def measure_restart(fixture, node):
    node.kill()
    start_time = time.monotonic()
    fixture.cluster.start_nodes_and_wait([node])
    fixture.figures[f"{node.name}_listening_s"] = time.monotonic() - start_time

    def is_caught_up():
        # Another node could still have the report of the previous process.
        members = (node.get_status() or {"nodes": []})["nodes"]
        reports = [each["report"] for each in members if each["name"] == node.name and each["state"] == "healthy"]
        return any(report["repair"]["not_caught_up_partition_count"] == 0 for report in reports)

    wait_until(f"the catch-up of {node.name}", TIMEOUT_SECONDS, is_caught_up)
    fixture.figures[f"{node.name}_healthy_s"] = time.monotonic() - start_time
    log_progress(f"{node.name} is healthy {time.monotonic() - start_time:.1f} s after its start")


def measure_large_node(fixture):
    """Disk bytes, disk reads per range of 120 reports and restart times, with 250 million reports per node."""
    options = fixture.options
    if options.reports < RANGE_LENGTH * options.vehicles:
        raise BenchmarkError(f"--reports {options.reports} is under {RANGE_LENGTH} times --vehicles {options.vehicles}")
    fixture.start_cluster(extra_cpu_counts=[4], prepare_nodes=install_stores)
    cluster = fixture.cluster
    report_count = min(report["store"]["key_count"] for report in cluster.get_reports().values())
    fixture.figures["reports_per_node"] = report_count
    fixture.figures["gross_bytes_per_report"] = cluster.operator_node.get_disk_bytes() / report_count
    measure_reads(fixture, "first_range", "range", FIRST_RANGE_COUNT, cluster.operator_node)
    measure_reads(fixture, "range", "range", RANGE_COUNT, cluster.operator_node)
    measure_reads(fixture, "point", "point", POINT_COUNT, cluster.operator_node)

    nodes = cluster.members[1:]
    phase_names = ["warmup", *(f"restart_{node.name}" for node in nodes)]
    fixture.start_load([fixture.create_phase(name, 30) for name in phase_names])
    for node in nodes:
        fixture.load.wait_for_start(f"restart_{node.name}")
        measure_restart(fixture, node)
    fixture.finish_load()
    measure_reads(fixture, "local", "local", POINT_COUNT, nodes[-1])
    fixture.add_phase_figures(*phase_names)
    fixture.figures["restart_s"] = max(fixture.figures[f"{node.name}_healthy_s"] for node in nodes)
    fixture.move_to_end("reports_per_node", "gross_bytes_per_report", "range_disk_reads", "restart_s")
