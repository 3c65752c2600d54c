#!/usr/bin/env python3
"""An insert that the YCSB binding reports as OK must be returned by the next read (A1, B2).

A record is inserted, updated and inserted again, as in a second run of benchmarks/ycsb. The second insert becomes a
sibling whose fields have the update count 0, so the binding's merge prefers the old fields, and the next update
replaces both siblings with that merge. Uses YCSB's own site.ycsb.CommandLine, and needs a built weir-ycsb.

--control leaves out the first update.
"""
import re
import subprocess
import sys
from pathlib import Path

from harness.clients_java import find_java
from harness.cluster import Cluster
from harness.resp import HOST
from harness.scenario import execute_commands, log_message, require_precondition, run_main


def run_scenario():
    require_precondition(Path("weir-ycsb/target/weir-ycsb.jar").exists(), "weir-ycsb is not built")
    with Cluster() as cluster:
        cluster.form_cluster(3)
        port = cluster.ports["n0"]
        commands = [
            "insert user1 first=old second=old",
            *([] if "--control" in sys.argv else ["update user1 first=updated"]),
            "insert user1 first=new second=new",
            "read user1",
            "update user1 third=other",
        ]
        outputs = [
            subprocess.run(
                [
                    find_java(),
                    "-cp",
                    "weir-ycsb/target/weir-ycsb.jar:weir-ycsb/target/lib/*",
                    "site.ycsb.CommandLine",
                    "-db",
                    "dev.weir.ycsb.WeirBinding",
                    "-p",
                    f"weir.seeds={HOST}:{port}",
                ],
                input=f"{command}\nquit\n",
                capture_output=True,
                text=True,
                timeout=60,
            ).stdout
            for command in commands
        ]
        require_precondition(
            all(re.search(r"(Result|Return code): OK", output) for output in outputs), f"outputs={outputs}"
        )
        fields = dict(re.findall(r"^(first|second)=(\w+)$", outputs[-2], re.MULTILINE))
        is_stored = any(
            b"new" in sibling[0] for sibling in execute_commands(port, [("KV.GET", "usertable:user1")])[0][1]
        )
        summary = (
            f"the read after the insert returned {fields}; after an update of another field, is_stored={is_stored}"
        )
        log_message(summary)
        return [] if fields == {"first": "new", "second": "new"} and is_stored else [summary]


if __name__ == "__main__":
    run_main(run_scenario)
