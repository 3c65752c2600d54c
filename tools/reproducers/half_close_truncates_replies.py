#!/usr/bin/env python3
"""A client may close its sending side and still read its replies (P12).

The client sends 10,000 KV.GET commands for values of 1,000 bytes, calls shutdown(SHUT_WR) as `nc -N` does, and reads
continuously at up to 6.5 MB/s. The node closes the connection once its socket's send buffer is full.
The nodes have the default settings, and there is no fault.

--control leaves the sending side open.
"""
import socket
import sys
import time

from lib.cluster import Cluster
from lib.harness import HOST, build_keys, encode_command, log_message, require_precondition, run_main, write_keys

KEY_COUNT = 10_000


def count_replies(port, keys):
    """The final QUIT makes the node close the connection in both modes."""
    with socket.create_connection((HOST, port), 15) as connection:
        connection.sendall(b"".join(encode_command(("KV.GET", key)) for key in keys) + encode_command(("QUIT",)))
        if "--control" not in sys.argv:
            connection.shutdown(socket.SHUT_WR)
        output = bytearray()
        try:
            while chunk := connection.recv(65536):
                output += chunk
                time.sleep(0.01)
        except ConnectionResetError:
            log_message("the connection was reset")
    return output.count(b"\r\nQUORUM\r\n") + output.count(b"\r\n-") + output.startswith(b"-")


def run_scenario():
    with Cluster() as cluster:
        cluster.use_default_configuration()
        cluster.form_cluster(3)
        port, keys = cluster.ports["n0"], build_keys("vehicle", KEY_COUNT)
        counts = write_keys(port, keys)
        require_precondition(set(counts) <= {"OK", "HINTED"}, f"the initial writes got {counts}")
        reply_counts = [count_replies(port, keys) for _ in range(5)]
        summary = f"five pipelines of {KEY_COUNT} commands got {reply_counts} replies"
        log_message(summary)
        return [] if set(reply_counts) == {KEY_COUNT} else [summary]


if __name__ == "__main__":
    run_main(run_scenario)
