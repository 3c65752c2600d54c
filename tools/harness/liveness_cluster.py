"""Load, probe keys and metric sampling for the scenarios that test the time limits."""
import json
import os
import subprocess
import time

from .cluster import Cluster
from .resp import HOST
from .scenario import LAUNCHER, log_message, require_precondition, wait_until


class LoadedCluster(Cluster):
    """A cluster that also owns its `weir bench` processes."""

    port_stride = 3

    def __init__(self, settings=(), is_small=False):
        super().__init__()
        if not is_small:
            self.use_default_configuration()
        self.settings += ["fault_injection.enabled=true", *settings]
        self.generators = []

    def __exit__(self, *exception):
        for generator in self.generators:
            generator.kill()
            generator.wait()
        super().__exit__(*exception)

    def form_cluster(self, node_count, partition_count=None):
        return super().form_cluster(node_count, partition_count, 90)

    def form_pinned_cluster(self, node_count, cores_per_node):
        """Give each node its own cores, and leave the others to this process and its generators."""
        cores = sorted(os.sched_getaffinity(0))
        required_count = node_count * cores_per_node + 2
        require_precondition(len(cores) >= required_count, f"core_count={len(cores)}; expected {required_count}")
        for index in range(node_count):
            node_cores, cores = cores[:cores_per_node], cores[cores_per_node:]
            self.command_prefixes[f"n{index}"] = ["taskset", "-c", ",".join(map(str, node_cores))]
        os.sched_setaffinity(0, cores)
        return self.form_cluster(node_count)

    def post_http(self, name, path):
        return self.send_http(name, "POST", path)[1].decode()

    def get_node_report(self, name):
        return json.loads(self.fetch_http(name, "/v1/node"))

    def start_generator(self, *arguments, label="bench"):
        with open(self.directory / f"{label}.log", "wb") as log_file:
            generator = subprocess.Popen(
                [LAUNCHER, "bench", "--host", f"{HOST}:{self.ports['n0']}", *map(str, arguments)],
                stdin=subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
            )
        self.generators.append(generator)
        return generator

    def wait_for_convergence_failures(self, generator, name):
        """Log the backlog of node `name` until `generator` exits, and return its verdict if promise 3 failed."""

        def poll_generator():
            repair = self.get_node_report(name)["repair"]
            backlog = (repair["catch_up"] or {}).get("remaining_count", 0)
            log_message(f"{name}: backlog={backlog}, keys_repaired={repair['keys_repaired']}")
            return generator.poll() is not None

        require_precondition(wait_until(poll_generator, 180, 5), "weir bench did not exit within 180 s")
        lines = self.read_log("bench").splitlines()
        log_message("\n".join(line for line in lines if line.startswith(("phase", "  writes", "  server", "promise"))))
        verdicts = [line for line in lines if line.startswith(("promise 3: PASS", "promise 3: FAIL"))]
        require_precondition(verdicts, "weir bench gave no verdict on promise 3")
        return [verdict for verdict in verdicts if "FAIL" in verdict]


def sleep_until(epoch_s):
    time.sleep(max(0, epoch_s - time.time()))
