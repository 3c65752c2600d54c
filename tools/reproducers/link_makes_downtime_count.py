#!/usr/bin/env python3
"""With ttl.count_downtime=false, an outage must not expire a value that no restore has copied (T7).

A cluster receives one key without a TTL through a link from another cluster. Its own clients write 300 other keys with
a TTL of 45 s. All its hosts are then down for 50 s, and the link delivers one more change. The 300 values have run for
under 45 s, so they must be readable. --control leaves out the link's last change.
"""
import time

from lib.backup_support import Link, compare_values, read_values, write_until_acknowledged
from lib.cluster import Cluster, delete_evidence
from lib.harness import IS_CONTROL, build_keys, build_put, build_value, log_message, require_precondition, run_main

TTL_S = 45


def run_scenario():
    settings = ["ttl.count_downtime=false"]
    with Cluster(settings) as source, Cluster(settings, 20) as target, Link(source, target) as link:
        source.form_cluster(3)
        nodes = target.form_cluster(3)
        write_until_acknowledged(source, "n0", [build_put("unrelated")])
        link.start_process()
        link.require_wait()
        keys = build_keys("vehicle", 300)
        expected = {key: [build_value(key, value_bytes=20)] for key in keys}
        write_time = time.monotonic()
        write_until_acknowledged(target, "n0", [build_put(key, ttl_s=TTL_S, value_bytes=20) for key in keys])
        target.stop_nodes(nodes)
        for node in nodes:
            delete_evidence(target.get_data_directory(node))
        time.sleep(TTL_S + 5)
        target.start_nodes(nodes)
        require_precondition(
            not compare_values("after the outage", read_values(target, "n0", keys), expected),
            "the outage alone hid the values",
        )
        if not IS_CONTROL:
            write_until_acknowledged(source, "n0", [build_put("unrelated", 2)])
        link.require_wait()
        values = read_values(target, "n0", keys)
        uptime_s = time.monotonic() - write_time - (TTL_S + 5)
        log_message(f"the values have run for at most {uptime_s:.0f} s")
        require_precondition(uptime_s < TTL_S - 5, f"uptime_s={uptime_s:.0f} is too near the TTL")
        return compare_values("after the link's change", values, expected)


run_main(run_scenario)
