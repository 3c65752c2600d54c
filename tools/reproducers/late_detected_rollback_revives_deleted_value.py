#!/usr/bin/env python3
"""A delete that got HINTED must survive the rollback of one of its two disks (promises 1 and 2, VE-81).

Both fallbacks are cut off, and acknowledge sequence 4 and its delete, sequence 5. One of them reboots on a snapshot from the start
of that partition. It acknowledges sequence 6 (TTL 1 s) with a replica. The two other replicas take a retry of sequence 4 after that period.
The rolled-back node rejoins. It then meets the other fallback, which shows the rollback, 6 s before that one rejoins. No key may show sequence 4.

--control reboots the node on its current disk. --empty uses an empty disk. --corrupt overwrites the delete's bytes on its current disk.
--detected lets the two fallbacks meet directly after the reboot.
--release-0.4.0 runs that release. tombstone.grace_ms is 5000.
"""
import os
import sys
import time

from lib.harness import (
    IS_CONTROL,
    build_keys,
    build_put,
    count_reply_codes,
    log_message,
    require_precondition,
    run_main,
)
from lib.membership_support import TopologyCluster
from lib.namespaces import enter_private_namespaces


def corrupt_keys(directory):
    for path in (directory / "store").rglob("*"):
        if path.is_file():
            content = original = path.read_bytes()
            content = content.replace(b"vehicle:", b"XXXXXXXX")
            if content != original:
                log_message(f"corrupting {path.relative_to(directory)}")
                with open(path, "r+b") as file:
                    file.write(content)


def run_scenario():
    with TopologyCluster(5, 32, {"tombstone.grace_ms": 5000}) as cluster:
        if "--release-0.4.0" in sys.argv:
            cluster.launcher = os.environ["WEIR_0_4_0_LAUNCHER"]
        cluster.form_ring()
        placements = cluster.locate_replicas(0, build_keys("vehicle", 4000))
        replicas = sorted(placements["vehicle:0"])
        holder, source = [node for node in cluster.members if node not in replicas]
        keys = [key for key in placements if sorted(placements[key]) == replicas][:100]
        log_message(f"replicas={replicas} holder=n{holder} source=n{source}")

        def execute_writes(name, node, commands, expected_code):
            for _ in range(6):
                counts = count_reply_codes(cluster.execute_pipeline(node, commands))
                log_message(f"{name} through n{node}: {counts}")
                if set(counts) == {expected_code}:
                    return
                time.sleep(1)
            require_precondition(False, f"{name} did not get {expected_code}")

        def unblock_selected_links(is_selected):
            links = set(filter(is_selected, cluster.blocked_links))
            cluster.change_rules("del", links)
            cluster.blocked_links -= links

        reports = [build_put(key, 4, None, 20) for key in keys]
        cluster.block_links([holder, source], replicas)
        time.sleep(4)
        cluster.copy_data_directory(holder, "snapshot")
        execute_writes("sequence 4", source, reports, "HINTED")
        execute_writes("the delete", source, [("KV.DEL", key, "WRITER", "gateway", "SEQ", 5) for key in keys], "HINTED")
        time.sleep(2)
        cluster.block_links([source], [holder])
        cluster.block_links(replicas[:2], replicas[2:])
        cluster.reboot_node(holder)
        if "--corrupt" in sys.argv:
            corrupt_keys(cluster.get_data_directory(holder))
        elif not IS_CONTROL:
            cluster.replace_data_directory(holder, None if "--empty" in sys.argv else "snapshot")
        require_precondition(cluster.start_node(holder), f"n{holder} did not start")
        if "--detected" in sys.argv:
            unblock_selected_links(lambda link: set(link) == {holder, source})
            time.sleep(6)
            cluster.block_links([source], [holder])
        unblock_selected_links(lambda link: set(link) == {holder, replicas[2]})
        time.sleep(3)
        execute_writes("sequence 6", holder, [build_put(key, 6, 1, 20) for key in keys], "HINTED")
        time.sleep(15)
        execute_writes("the retry of sequence 4", replicas[0], reports, "OK")
        unblock_selected_links(lambda link: source not in link)
        time.sleep(15)
        unblock_selected_links(lambda link: set(link) == {holder, source})
        time.sleep(6)
        cluster.unblock_links()
        log_message(f"HEALTHY: {cluster.wait_until_healthy(40)} {cluster.list_check_codes(0)}")
        time.sleep(5)
        log_message(
            [
                line[:220]
                for line in cluster.read_log(holder).splitlines()
                if any(word in line.lower() for word in ("rolled", "rollback", "corrupt", " lost writes"))
            ][:4]
        )
        replies = cluster.execute_pipeline(replicas[0], [("KV.GET", key) for key in keys])
        require_precondition(all(isinstance(reply, list) for reply in replies), "a quorum read failed")
        revived_count = sum(any(b"/4/" in sibling[0] for sibling in reply[1]) for reply in replies)
        return [f"{revived_count} of {len(keys)} keys show the deleted sequence 4"] if revived_count else []


enter_private_namespaces()
run_main(run_scenario)
