#!/usr/bin/env python3
"""A Java client or proxy whose reads have avoided an unreachable node for seconds must not send it new writes.

A client reads all the time and writes rarely. Its link to one of 3 nodes is cut. 6 s later the client starts writes
without a writer, 100 per second. Such a write has no failover, so each one that goes to that node fails (promise J8).

--pause    pauses the node instead, and starts the writes after 1 s.
--reboot   restarts the node while its link is cut, as after a loss of power, and writes once it is healthy again.
--proxy    uses `weir proxy` instead of the Java client.
--control  also writes between the start of the fault and those writes.
"""
import collections
import sys
import time

from lib.clients_java import JavaClient
from lib.clients_support import Proxy, get_reply_code, run_threads
from lib.harness import IS_CONTROL, log_message, require_precondition, run_main
from lib.namespaces import NamespaceCluster, enter_private_namespaces

USES_PAUSE = "--pause" in sys.argv
DELAY_S = 1 if USES_PAUSE else 6
CLIENT_INDEX = 50
WRITE_COUNT = 60


class ProxyClient(Proxy):
    """Runs the operations of JavaClient, each on its own connection."""

    def run_operation(self, operation, prefix, key_count):
        def run_command(index):
            key = f"{{{prefix}:{index}}}"
            if operation == "get":
                return collections.Counter([get_reply_code(self.execute_command("KV.GET", key))])
            time.sleep(index / 100)
            identity = ("WRITER", "gateway", "SEQ", 1) if operation == "put_with_writer" else ()
            return collections.Counter([get_reply_code(self.execute_command("KV.PUT", key, "value", *identity))])

        return dict(run_threads(run_command, key_count))


def run_load(client, duration_s, has_writes):
    counts = collections.Counter()
    end_time = time.monotonic() + duration_s
    while time.monotonic() < end_time:
        counts.update(client.run_operation("get", "key", 20))
        if has_writes:
            client.run_operation("put_with_writer", f"load{time.monotonic_ns()}", 20)
        time.sleep(0.05)
    return dict(counts)


def start_client(cluster):
    prefix = cluster.get_namespace_prefix(CLIENT_INDEX)
    if "--proxy" in sys.argv:
        return ProxyClient(cluster, f"10.77.{CLIENT_INDEX}.2", 7379, command_prefix=prefix)
    return JavaClient(cluster.directory, cluster.get_seeds(), prefix)


def run_scenario():
    failures = []
    with NamespaceCluster(3) as cluster:
        cluster.form_ring()
        with start_client(cluster) as client:
            for node in cluster.members:
                run_load(client, 7, True)
                counts = client.run_operation("read_modify_write", f"before-{node}", WRITE_COUNT)
                require_precondition(set(counts) <= {"OK", "HINTED"}, f"writes without a fault got {counts}")
                run_load(client, 1, IS_CONTROL)
                if USES_PAUSE:
                    cluster.pause_node(node)
                else:
                    cluster.block_links([CLIENT_INDEX], [node])
                log_message(f"reads while n{node} is silent: {run_load(client, DELAY_S, IS_CONTROL)}")
                if "--reboot" in sys.argv:
                    cluster.block_links([node], [CLIENT_INDEX])
                    cluster.kill_node(node)
                    cluster.unblock_links()
                    cluster.start_node(node)
                    require_precondition(cluster.wait_until_healthy(60), f"n{node} is not healthy after its restart")
                    log_message(f"reads after the restart: {run_load(client, DELAY_S, IS_CONTROL)}")
                counts = client.run_operation("read_modify_write", f"after-{node}", WRITE_COUNT)
                cluster.resume_node(node)
                cluster.unblock_links()
                log_message(f"writes: {counts}")
                if not set(counts) <= {"OK", "HINTED"}:
                    failures.append(f"after the fault of n{node}, writes got {counts}")
    return failures


if __name__ == "__main__":
    enter_private_namespaces()
    run_main(run_scenario)
