#!/usr/bin/env python3
"""One corrupt value in the log tail must not cost the intact writes of the same commit.

Three nodes have the default settings. While n2 is down, n0 and n1 acknowledge pipelined writes. Both are killed, the
disk of n1 is destroyed, and one byte of every 50th value is corrupt on n0. Every other value must be readable.

--control  corrupts nothing.
"""
import shutil
import signal

from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, build_value, read_keys, require_precondition, wait_until, write_keys
from lib.storage_support import flip_byte, run_scenario


def run_test():
    with Cluster() as cluster:
        cluster.use_default_configuration()
        names = cluster.form_cluster(3)
        port = cluster.ports["n0"]
        cluster.stop_node("n2")
        keys = build_keys("report", 1000)
        for batch in (keys, build_keys("later", 1)):
            counts = write_keys(port, batch)
            require_precondition(set(counts) == {"OK"}, f"replies={counts}")
        for name in ("n0", "n1"):
            cluster.stop_node(name, signal.SIGKILL)
        shutil.rmtree(cluster.directory / "n1")
        corrupt_keys = [] if IS_CONTROL else keys[25::50]
        for key in corrupt_keys:
            require_precondition(flip_byte(cluster.directory / "n0", build_value(key)), f"no value of key={key}")
        cluster.start_nodes(names)
        intact_keys = [key for key in keys if key not in corrupt_keys]
        is_correct = wait_until(lambda: set(read_keys(port, intact_keys)) == {"present"}, 90)
        return is_correct, f"reads of {len(intact_keys)} intact values: {read_keys(port, intact_keys)}"


run_scenario(run_test)
