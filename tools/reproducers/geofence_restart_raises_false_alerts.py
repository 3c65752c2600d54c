#!/usr/bin/env python3
"""A restart of examples/python/geofence.py must repeat no alert, as its docstring promises.

3,000 vehicles stay inside the fence, and report every 2 s with a TTL of 15 s, so no key is ever without a value. The
example is killed, and restarted after 17 s. Each vehicle must have one alert, `entered`. It needs redis-py.

--control  restarts the example after 1 s.
"""
import contextlib
import itertools
import json
import sqlite3
import subprocess
import threading
import time

from lib.cluster import Cluster
from lib.feed_support import require_writes
from lib.harness import IS_CONTROL, log_message, require_precondition, run_main, wait_until

TTL_S = 15
VEHICLE_COUNT = 3000
POSITION = json.dumps({"latitude": 52.52, "longitude": 13.4})


def send_reports(cluster, stop_event, report_times):
    for sequence in itertools.count(1):
        commands = [
            ("KV.PUT", f"vehicle:{index}:position", POSITION, "WRITER", index, "SEQ", sequence, "TTL", TTL_S)
            for index in range(VEHICLE_COUNT)
        ]
        require_writes(cluster, "n0", commands)
        report_times.append(time.monotonic())
        if stop_event.wait(2):
            return


def count_alerts(database_file):
    with contextlib.suppress(sqlite3.OperationalError), contextlib.closing(sqlite3.connect(database_file)) as database:
        return dict(database.execute("SELECT event, count(*) FROM alerts GROUP BY event"))
    return {}


@contextlib.contextmanager
def run_example(cluster, database_file):
    command = [
        "/usr/bin/python3",
        "-B",
        "examples/python/geofence.py",
        "%s:%d" % cluster.get_address("n1"),
        database_file,
    ]
    process = subprocess.Popen(command, stdout=subprocess.DEVNULL)
    try:
        yield
        require_precondition(process.poll() is None, "the example has exited")
    finally:
        process.kill()
        process.wait()


def run_scenario():
    expected = {"entered": VEHICLE_COUNT}
    stop_event, report_times = threading.Event(), []
    with Cluster() as cluster:
        cluster.form_cluster(3, 8, 90)
        database_file = cluster.directory / "geofence.db"
        gateway = threading.Thread(target=send_reports, args=(cluster, stop_event, report_times), daemon=True)
        gateway.start()
        with run_example(cluster, database_file):
            require_precondition(
                wait_until(lambda: count_alerts(database_file) == expected, 60), "not every vehicle has entered once"
            )
        time.sleep(1 if IS_CONTROL else TTL_S + 2)
        with run_example(cluster, database_file):
            time.sleep(12)
        require_precondition(gateway.is_alive(), "the gateway has failed")
        stop_event.set()
        gateway.join()
        counts = count_alerts(database_file)
    max_interval_s = max(later - earlier for earlier, later in itertools.pairwise(report_times))
    require_precondition(max_interval_s < TTL_S / 2, f"two reports were {max_interval_s:.1f} s apart")
    log_message(f"the alerts are {counts}, and reports were at most {max_interval_s:.1f} s apart")
    return [] if counts == expected else [f"expected the alerts {expected}, but found {counts}"]


if __name__ == "__main__":
    run_main(run_scenario)
