#!/usr/bin/env python3
"""A write that is sent after a short pause of a proxy must get OK beside three healthy nodes (promise 5).

Default settings. Gateways keep writes in flight, and the proxy is paused for 3.3 s, up to PAUSE_COUNT times. After each
resumption, another connection sends writes with a WRITER, one at a time, for 0.6 s. Each must get OK.

--control pauses for 2.3 s, which is below the client's stall timeout. WEIR selects another launcher.
"""
import collections
import contextlib
import itertools
import os
import signal
import threading
import time

from harness.clients_support import Proxy
from harness.cluster import Cluster
from harness.scenario import IS_CONTROL, LAUNCHER, build_keys, build_put, log_message, run_main

PAUSE_COUNT = int(os.environ.get("PAUSE_COUNT", 8))
PAUSE_S = 2.3 if IS_CONTROL else 3.3


def run_gateway(proxy, index):
    with contextlib.suppress(OSError), proxy.open_connection() as connection:
        for sequence in itertools.count(1):
            connection.execute_pipeline([build_put(key, sequence, value_bytes=50) for key in build_keys(index, 20)])


def run_scenario():
    failures = []
    with Cluster(launcher=os.environ.get("WEIR", LAUNCHER)) as cluster:
        cluster.form_cluster(3, 8, 90)
        with Proxy(cluster) as proxy, proxy.open_connection() as connection:
            for index in range(4):
                threading.Thread(target=run_gateway, args=(proxy, index), daemon=True).start()
            time.sleep(3)
            for pause_index in range(PAUSE_COUNT):
                proxy.process.send_signal(signal.SIGSTOP)
                time.sleep(PAUSE_S)
                proxy.process.send_signal(signal.SIGCONT)
                resume_time, replies, last_error_s = time.monotonic(), collections.Counter(), 0
                while time.monotonic() - resume_time < 0.6:
                    reply = connection.execute_command(*build_put(f"new:{pause_index}:{replies.total()}"))
                    replies[reply] += 1
                    last_error_s = last_error_s if reply == "OK" else time.monotonic() - resume_time
                log_message(f"{dict(replies)}, last_error_s={last_error_s:.3f}")
                if last_error_s:
                    failures.append(f"{replies.total() - replies['OK']} new writes failed after pause {pause_index}")
                time.sleep(0.5)
    return failures


if __name__ == "__main__":
    run_main(run_scenario)
