#!/usr/bin/env python3
"""A proxy that was paused for over 5 s must run none of the requests that waited in its connections (promise 4).

The proxy has proxy.timeout_ms=20000, and the nodes have the default grace period. Gateways pipeline a KV.MGET and then
writes of its keys. The proxy is paused for 7 s, and the gateways close their connections after 3 s. No unanswered
write may get a timestamp from after the pause.

--control  keeps the default proxy.timeout_ms.
"""
import contextlib
import itertools
import os
import signal
import threading
import time

from lib.clients_support import Proxy
from lib.cluster import Cluster
from lib.harness import IS_CONTROL, LAUNCHER, build_keys, build_put, log_message, require_precondition, run_main

GATEWAY_COUNT = 8
PAUSE_S = 7


def run_gateway(proxy, index, unanswered_keys):
    keys = []
    with contextlib.suppress(OSError), proxy.open_connection(timeout_s=3) as connection:
        for pipeline_index in itertools.count():
            keys = build_keys(f"vehicle:{index}:{pipeline_index}", 100)
            read = ("KV.MGET", *build_keys("other", 2000), *keys)
            connection.execute_pipeline([read, *(build_put(key, value_bytes=50) for key in keys)])
    unanswered_keys.extend(keys)


def run_scenario():
    with Cluster(launcher=os.environ.get("TESTED_LAUNCHER", LAUNCHER)) as cluster:
        cluster.form_cluster(3, 8, 90)
        with Proxy(cluster, settings=[] if IS_CONTROL else ["proxy.timeout_ms=20000"]) as proxy:
            keys = []
            gateways = [
                threading.Thread(target=run_gateway, args=(proxy, index, keys), daemon=True)
                for index in range(GATEWAY_COUNT)
            ]
            for gateway in gateways:
                gateway.start()
            time.sleep(4)
            proxy.process.send_signal(signal.SIGSTOP)
            time.sleep(PAUSE_S)
            require_precondition(not any(it.is_alive() for it in gateways), "a gateway still waits")
            resume_ms = time.time() * 1000
            proxy.process.send_signal(signal.SIGCONT)
            time.sleep(3)
            replies = cluster.execute_pipeline("n0", [("KV.GET", key) for key in keys])
            log_message(f"the proxy's last log line: {proxy.read_log().splitlines()[-1]}")
    require_precondition(all(isinstance(reply, list) for reply in replies), "a quorum read failed")
    late_count = sum(any(sibling[3] > resume_ms - 1000 for sibling in reply[1]) for reply in replies)
    return [f"{late_count} of {len(keys)} unanswered writes ran after the pause"] if late_count else []


if __name__ == "__main__":
    run_main(run_scenario)
