#!/usr/bin/env python3
"""Reports that the Java gateway example stores must be found under their vehicle's tag (J15, R10).

Gateway.storeReport builds its key with String.formatted, whose %d uses the digits of the default locale. With ar_EG,
the report of vehicle 0 is stored under the tag U+0660. The properties below are what LANG=ar_EG.UTF-8 selects.

--control uses en_US.
"""
import subprocess
import sys

from lib.clients_java import find_class_path, find_java
from lib.cluster import Cluster
from lib.harness import HOST, execute_commands, log_message, require_precondition, run_main

LANGUAGE, COUNTRY = ("en", "US") if "--control" in sys.argv else ("ar", "EG")
VEHICLE_COUNT = 100


def run_scenario():
    with Cluster() as cluster:
        cluster.form_cluster(3)
        port = cluster.ports["n0"]
        result = subprocess.run(
            [
                find_java(),
                f"-Duser.language={LANGUAGE}",
                f"-Duser.country={COUNTRY}",
                "-cp",
                find_class_path(),
                "examples/java/Gateway.java",
                f"{HOST}:{port}",
                "reports",
                str(VEHICLE_COUNT),
            ],
            capture_output=True,
            text=True,
            timeout=60,
        )
        require_precondition(result.returncode == 0, f"the gateway failed: {result.stderr}")
        pages = execute_commands(port, [("KV.RANGE", vehicle_id) for vehicle_id in range(VEHICLE_COUNT)])
        require_precondition(all(isinstance(page, list) for page in pages), "a range read failed")
        report_count = sum(len(page[1]) for page in pages)
        summary = f"the gateway printed {result.stdout.strip()!r}, and range reads found {report_count} reports"
        log_message(summary)
        return [] if report_count == VEHICLE_COUNT else [summary]


if __name__ == "__main__":
    run_main(run_scenario)
