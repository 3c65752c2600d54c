#!/usr/bin/env python3
"""A write that a proxy had already read when it was paused must not run as a new write after the grace period.

Gateways pipeline sequence 1 of new keys through proxies, which are paused under that load. After a timeout they close
their connections, and repeat the unanswered writes on a node, as documented for writes with a writer. Sequence 2
replaces them, and both expire. After the keys are forgotten, half of them get OK for a restarted sequence 0. Then the
proxies resume. Those keys must keep sequence 0, and the others must stay empty.

--control  kills the paused proxies instead of resuming them.
"""
import contextlib
import itertools
import re
import signal
import threading
import time
from pathlib import Path

from lib.clients_support import Proxy
from lib.cluster import Cluster
from lib.feed_support import require_writes
from lib.harness import IS_CONTROL, build_keys, build_put, log_message, require_precondition, run_main, wait_until
from paused_node_revives_acknowledged_write import read_sequences

TTL_S = 10
# Each proxy shows the bug only if its pause falls between a write's encoding and its flush.
PROXY_COUNT = 4
GATEWAY_COUNT = 64
PIPELINE_DEPTH = 100
LOAD_DURATION_S = 5


def run_gateway(proxy, index, unanswered_keys):
    """Send pipelines until a reply is 3 s late, and add the keys without a reply to unanswered_keys."""
    keys = []
    with contextlib.suppress(OSError), proxy.open_connection(timeout_s=3) as connection:
        for pipeline_index in itertools.count():
            keys = build_keys(f"vehicle:{index}:{pipeline_index}", PIPELINE_DEPTH)
            connection.send_commands([build_put(key, 1, TTL_S) for key in keys])
            while keys:
                connection.read_reply()
                keys.pop(0)
    unanswered_keys.extend(keys)


def pause_while_sending(proxy):
    """Send SIGSTOP, and repeat it after a SIGCONT until the thread of the proxy's Java client is not in a system call."""
    tasks = Path(f"/proc/{proxy.process.pid}/task").iterdir()
    task = min(task for task in tasks if re.match(r"weir-client-\d", (task / "comm").read_text()))
    for _ in range(1000):
        proxy.process.send_signal(signal.SIGSTOP)
        time.sleep(0.02)
        if (task / "syscall").read_text().startswith("-1 "):
            return
        proxy.process.send_signal(signal.SIGCONT)
        time.sleep(0.02)
    require_precondition(False, "the client thread was in a system call at every pause")


def run_scenario():
    with Cluster(["tombstone.grace_ms=5000"]) as cluster:
        cluster.form_cluster(3, 8, 90)
        with contextlib.ExitStack() as stack:
            proxies = [
                stack.enter_context(Proxy(cluster, port=cluster.base_port + 30 + index)) for index in range(PROXY_COUNT)
            ]
            keys = []
            gateways = [
                threading.Thread(target=run_gateway, args=(proxies[index % PROXY_COUNT], index, keys), daemon=True)
                for index in range(GATEWAY_COUNT)
            ]
            for gateway in gateways:
                gateway.start()
            time.sleep(LOAD_DURATION_S)
            for proxy in proxies:
                pause_while_sending(proxy)
            for gateway in gateways:
                gateway.join()
            for sequence in (1, 2):
                require_writes(cluster, "n0", [build_put(key, sequence, TTL_S) for key in keys])
            log_message(f"{len(keys)} unanswered writes were repeated and replaced on a node")
            is_forgotten = wait_until(
                lambda: not any(cluster.get_metric(node, "weir_store_keys") for node in cluster.ports), 240, 2
            )
            require_precondition(is_forgotten, "the expired keys were not collected")
            restarted_keys, empty_keys = keys[::2], keys[1::2]
            require_writes(cluster, "n0", [build_put(key, 0) for key in restarted_keys])
            require_precondition(
                read_sequences(cluster, keys) == dict.fromkeys(restarted_keys, [0]), "sequence 0 is missing"
            )
            log_message("the keys were forgotten, and half of them have sequence 0")
            for proxy in proxies:
                proxy.process.send_signal(signal.SIGKILL if IS_CONTROL else signal.SIGCONT)
            revived_keys = set()
            for _ in range(TTL_S + 5):
                time.sleep(1)
                revived_keys.update(read_sequences(cluster, empty_keys))
            final_sequences = read_sequences(cluster, restarted_keys)
            log_message(f"the proxy's last log line: {proxy.read_log().splitlines()[-1]}")
    lost_count = sum(0 not in final_sequences.get(key, []) for key in restarted_keys)
    failures = []
    if revived_keys:
        failures.append(f"{len(revived_keys)} of {len(empty_keys)} keys showed a replaced and expired value again")
    if lost_count:
        failures.append(f"{lost_count} of {len(restarted_keys)} writes of sequence 0 got OK and are lost")
    return failures


if __name__ == "__main__":
    run_main(run_scenario)
