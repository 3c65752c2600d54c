#!/usr/bin/env python3
"""With one of three nodes down, an increment must succeed and a consumer must catch up.

Under load, the disk of n2 fails during a full backup, just after a consumer's last page. It is replaced, and the
cluster is HEALTHY. Then n1 stops. --control lets the disk fail 3 s after the backup.
"""
import contextlib
import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lib.cluster import Cluster, delete_evidence
from lib.feed_support import Consumer, require_health
from lib.harness import IS_CONTROL, build_put, log_message, require_precondition, run_main, wait_until

PARTITION_COUNT = 32


def write_keys(cluster, is_stopped):
    index = 0
    while not is_stopped.wait(0.02):
        index += 1
        with contextlib.suppress(OSError):
            cluster.execute_command("n0", *build_put(f"vehicle:{index}", value_bytes=20))


def run_scenario():
    with Cluster() as cluster, ThreadPoolExecutor() as executor:
        cluster.form_cluster(3, PARTITION_COUNT, 90)
        is_stopped = threading.Event()
        threading.Thread(target=write_keys, args=(cluster, is_stopped), daemon=True).start()
        consumer = Consumer(cluster, "n0")
        require_precondition(consumer.read_until_caught_up(), f"the consumer did not start: {consumer.error}")
        full = cluster.directory / "full"
        backup = executor.submit(cluster.require_cli, "n0", "backup", "--dir", full)
        wait_until(lambda: len(list(full.rglob("*"))) > PARTITION_COUNT, 60, 0.01)
        consumer.read_until_caught_up()
        if IS_CONTROL:
            backup.result()
            time.sleep(3)
        cluster.stop_node("n2", signal.SIGKILL)
        log_message(backup.result().splitlines()[-1])
        delete_evidence(cluster.get_data_directory("n2"))
        shutil.rmtree(cluster.get_data_directory("n2"))
        cluster.start_nodes(["n2"])
        wait_until(lambda: cluster.send_http("n2", "GET", "/readyz/caught-up")[0] == 200, 90)
        require_health(cluster)
        log_message("HEALTHY with the new disk of n2; stopping n1")
        is_stopped.set()
        cluster.stop_node("n1")

        failures = []
        increment = executor.submit(
            cluster.run_cli, "n0", "backup", "--dir", cluster.directory / "increment", "--since", full, "--timeout", 30
        )
        if not consumer.read_until_caught_up(30):
            failures.append(f"the consumer is not caught up after {consumer.page_count} pages; error={consumer.error}")
        exit_status, output = increment.result()
        if exit_status != 0:
            failures.append(f"the increment exited with {exit_status}: {output.splitlines()[-1]}")
        return failures


run_main(run_scenario)
