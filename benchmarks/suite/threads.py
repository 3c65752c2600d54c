"""The nodes' CPU time by thread group, from the kernel's accounting."""

import re
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

# A thread belongs to the first group whose pattern matches its name.
GROUP_PATTERNS = {
    "loop": r".*-loop",
    "log": r"weir-log",
    "scan": r"weir-scan",
    "storage": r"weir-|rocksdb",
    "compiler": r"C[12] Compiler",
    "gc": r"GC Thread|G1 |VM Thread",
    "other": r"",
}


def get_thread_group(directory):
    name = (directory / "comm").read_text()
    return next(group for group, pattern in GROUP_PATTERNS.items() if re.match(pattern, name))


class ThreadMonitor:
    def __init__(self, nodes):
        self.nodes = nodes
        # By thread id: its node, its group and its CPU time in ns. A thread that has ended keeps its last value.
        self.threads = {}
        self.samples = []

    def take_sample(self):
        for node in self.nodes:
            if process := node.process:
                with suppress(OSError):
                    for directory in Path(f"/proc/{process.pid}/task").iterdir():
                        self.read_thread(node, directory)
        totals = Counter()
        for node, group, cpu_nanos in self.threads.values():
            totals[group] += cpu_nanos
            totals[node, group] += cpu_nanos
        self.samples.append((time.time(), totals))

    def read_thread(self, node, directory):
        with suppress(OSError):
            group = get_thread_group(directory)
            self.threads[directory.name] = (node, group, int((directory / "schedstat").read_text().split()[0]))

    def get_nearest_sample(self, epoch_seconds):
        return min(self.samples, key=lambda sample: abs(sample[0] - epoch_seconds))

    def get_mean_cpu_seconds(self, nodes, group, end_time):
        """Returns the mean CPU time of group in nodes, from the start of their processes until end_time."""
        _, totals = self.get_nearest_sample(end_time)
        return sum(totals[node, group] for node in nodes) / len(nodes) / 1e9

    def get_cpu_seconds(self, start_time, end_time):
        """Returns the CPU time of each group, scaled from the two samples nearest to these times."""
        (first_time, first), (last_time, last) = map(self.get_nearest_sample, (start_time, end_time))
        scale = (end_time - start_time) / (last_time - first_time) if last_time > first_time else 0
        return {group: scale * (last[group] - first[group]) / 1e9 for group in GROUP_PATTERNS}
