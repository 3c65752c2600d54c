#!/usr/bin/env python3
"""A restore page within the route's size limit must be stored or refused, and must not stop the node (D7).

The page repeats one real backup entry of a small key up to 60 MiB, and has a valid checksum. The route limits only
the encoded size, and decodes the whole page on the heap. `weir backup` does not write such a page.

--control sends a page of 100 KiB.
"""
import json
import sys

from lib.guards_cluster import SecuredCluster
from lib.harness import log_message, require_precondition, run_main, wait_until

PAGE_BYTES = 100 << 10 if "--control" in sys.argv else 60 << 20


def compute_crc32c(data):
    table = list(range(256))
    for _ in range(8):
        table = [(value >> 1) ^ (0x82F63B78 if value & 1 else 0) for value in table]
    checksum = 0xFFFFFFFF
    for byte in data:
        checksum = table[(checksum ^ byte) & 0xFF] ^ (checksum >> 8)
    return checksum ^ 0xFFFFFFFF


def encode_varint(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + encode_varint(value >> 7)


def run_scenario():
    with SecuredCluster() as cluster:
        cluster.form_cluster(3)
        cluster.execute_command("n0", "KV.PUT", "k", "v", "WRITER", "w", "SEQ", 1)
        cluster_id = json.loads(cluster.fetch_http("n0", "/v1/backup/layout"))["cluster_id"]
        partition_index = cluster.execute_command("n0", "CLUSTER", "KEYSLOT", "k") * 32 // 16384
        query = f"?cluster_id={cluster_id}&partition={partition_index}"
        status, page = cluster.send_http("n0", "GET", "/v1/backup/page" + query)
        require_precondition(status == 200 and page[0] == 1 and page[-5] == 0, f"status={status}, page={page}")
        entry = page[1:-5]
        entry_count = PAGE_BYTES // len(entry)
        body = encode_varint(entry_count) + entry * entry_count + b"\0"
        body += compute_crc32c(body).to_bytes(4, "big")
        try:
            result = cluster.send_http("n0", "POST", "/v1/restore/page" + query, body=body)
        except OSError as error:
            result = error
        log_message(f"a page of {entry_count} entries got {result!r}")
        wait_until(cluster.list_exited_nodes, 3)
        cluster.log_exit_causes()
        return [f"{name} exited with status {status}" for name, status in cluster.list_exited_nodes().items()]


if __name__ == "__main__":
    run_main(run_scenario)
