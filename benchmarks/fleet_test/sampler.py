"""Samples one machine each second. Times are cumulative milliseconds."""

import gzip
import json
import os
import re
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from suite.threads import get_thread_group

SAMPLE_FILE = "samples.jsonl.gz"
MS_PER_TICK = 10
METRIC_NAMES = {
    "weir_hints": "hints",
    "weir_hint_age_seconds": "hint_age",
    "weir_sync_lag_seconds": "sync_lag",
    "weir_starved": "starved",
    "weir_store_syncs_total": "syncs",
    "weir_replica_writes_total": "replica_writes",
    "weir_hint_writes_total": "hint_writes",
    "weir_cool_downs_total": "cool_downs",
    "weir_loop_socket_writes_total": "socket_writes",
    "weir_peer_sent_frames_total": "peer_frames",
    "weir_peer_received_bytes_total": "peer_bytes",
}


def load_samples(directory):
    """Returns the samples by second since the epoch, also from the file of an interrupted machine."""
    samples = {}
    with suppress(EOFError, FileNotFoundError), gzip.open(directory / SAMPLE_FILE, "rt") as lines:
        for sample in map(json.loads, lines):
            samples[sample["time"]] = sample
    return samples


class Sampler:
    """machine has proxy, cpus, imitated_steal_ms, data_directory, list_processes() and read_metrics()."""

    def __init__(self, machine):
        self.machine = machine
        # By thread id. A thread that has ended keeps its last counters.
        self.threads = {}
        device = machine.data_directory.stat().st_dev
        self.disk_file = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")

    def write_samples(self, directory, stop_event):
        with gzip.open(directory / SAMPLE_FILE, "wt") as output:
            while not stop_event.wait(1 - time.time() % 1):
                print(json.dumps(self.take_sample(), separators=(",", ":")), file=output, flush=True)

    def take_sample(self):
        sample = Counter(time=round(time.time()), steal=round(self.machine.imitated_steal_ms))
        sample["cpu_count"] = len(self.machine.cpus)
        labels = {f"cpu{cpu}" for cpu in self.machine.cpus}
        for label, *columns in map(str.split, Path("/proc/stat").read_text().splitlines()):
            if label in labels:
                user, nice, system, idle, io, irq, softirq, steal = (MS_PER_TICK * int(each) for each in columns[:8])
                sample.update(busy=user + nice + system + irq + softirq, idle=idle + io, steal=steal)
        with suppress(FileNotFoundError):  # A tmpfs has no device.
            columns = self.disk_file.read_text().split()
            sample.update(disk_kib=int(columns[6]) // 2, disk_busy=int(columns[9]))
        for process in self.machine.list_processes():
            with suppress(OSError):
                for directory in Path(f"/proc/{process.pid}/task").iterdir():
                    self.read_thread(directory, is_proxy=process is self.machine.proxy)
        for counters in self.threads.values():
            sample.update(counters)
        for name, value in re.findall(r"^(weir_\w+) (\S+)$", self.machine.read_metrics(), re.MULTILINE):
            if name in METRIC_NAMES:
                # A machine with several nodes has their highest age, and the sum of their counts.
                combine = max if name.endswith("_seconds") else sum
                previous = [sample[METRIC_NAMES[name]]] if METRIC_NAMES[name] in sample else []
                sample[METRIC_NAMES[name]] = combine([*previous, round(float(value), 3)])
        return sample

    def read_thread(self, directory, is_proxy):
        with suppress(OSError):
            group = get_thread_group(directory)
            cpu_ms, runqueue_ms = (int(nanos) // 10**6 for nanos in (directory / "schedstat").read_text().split()[:2])
            counters = {group: cpu_ms, "process": cpu_ms, "process_runqueue": runqueue_ms}
            counters["proxy"] = cpu_ms if is_proxy else 0
            if group == "loop":
                system_ticks = int((directory / "stat").read_text().rpartition(")")[2].split()[12])
                counters |= {"loop_runqueue": runqueue_ms, "loop_system": MS_PER_TICK * system_ticks}
            self.threads[directory.name] = counters
