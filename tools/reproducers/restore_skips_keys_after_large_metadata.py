#!/usr/bin/env python3
"""A restore exits with 0, but skips the keys of a page that follow keys with much metadata in the target.

--control gives each key of the target 3 writers instead of 60.
"""

from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, run_main
from lib.operator_tools import read_values, require_ok


def run_scenario():
    with Cluster() as source, Cluster(port_offset=20) as target:
        names = source.form_cluster(3)
        keys = build_keys("{jobs}", 200)
        require_ok(source.ports["n0"], [("KV.PUT", key, "restored", "WRITER", "planner", "SEQ", 1) for key in keys])
        source.require_cli("n0", "backup", "--dir", source.directory / "backup")
        source.stop_nodes(names)
        target.form_cluster(3)
        port = target.ports["n0"]
        for index in range(3 if IS_CONTROL else 60):
            require_ok(port, [("KV.PUT", key, "sibling", "WRITER", f"writer-{index}", "SEQ", 1) for key in keys])
        target.require_cli("n0", "restore", "--dir", source.directory / "backup")
        lost_count = sum(isinstance(it, str) or b"restored" not in it for it in read_values(port, keys))
        return [f"{lost_count} of {len(keys)} keys lack the restored value"] if lost_count else []


run_main(run_scenario)
