#!/usr/bin/env python3
"""One scraped node that waits for `weir node replace` silences both critical alerts for lost quorums.

Two of three hosts are lost. As the runbook says, a new node with a new name and an empty directory starts, at the
address of one of them. The script scrapes /metrics/cluster from the three addresses, as prometheus.yml does, and
evaluates deploy/prometheus/alerts.yml on 10 minutes of those samples. Needs promtool.

--control does not start the new node.
"""
import contextlib
import json
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from harness.cluster import Cluster
from harness.scenario import build_keys, log_message, read_keys, require_precondition, run_main, wait_until

ALERT_NAMES = ["WeirPartitionsUnavailable", "WeirMetadataQuorumLost"]


def scrape_series(cluster, names):
    series = []
    for name in names:
        with contextlib.suppress(OSError):
            for line in cluster.fetch_http(name, "/metrics/cluster").splitlines():
                if line.startswith("weir_"):
                    selector, value = line.rsplit(" ", 1)
                    metric_name, _, labels = selector.partition("{")
                    series.append(
                        {
                            "series": f'{metric_name}{{job="weir-cluster",instance="{name}",{labels or "}"}',
                            "values": f"{value}+0x40",
                        }
                    )
    return series


def is_alert_firing(cluster, series, alert_name):
    test_path = cluster.directory / "alerts-test.json"
    test_path.write_text(
        json.dumps(
            {
                "rule_files": [str(Path("deploy/prometheus/alerts.yml").resolve())],
                "tests": [
                    {
                        "interval": "15s",
                        "input_series": series,
                        "promql_expr_test": [
                            {
                                "expr": f'count(ALERTS{{alertname="{alert_name}",alertstate="firing"}}) > bool 0',
                                "eval_time": "10m",
                                "exp_samples": [{"labels": "{}", "value": 1}],
                            }
                        ],
                    }
                ],
            }
        )
    )
    result = subprocess.run(["promtool", "test", "rules", test_path], capture_output=True, text=True)
    output = result.stdout + result.stderr
    require_precondition(result.returncode == 0 or "got: nil" in output, f"promtool failed: {output}")
    return result.returncode == 0


def run_scenario():
    require_precondition(shutil.which("promtool"), "promtool is not installed")
    with Cluster() as cluster:
        names = cluster.form_cluster(3)
        for name in ("n1", "n2"):
            cluster.stop_node(name, signal.SIGKILL)
        if "--control" not in sys.argv:
            cluster.assign_port("n3", 2)
            cluster.start_nodes(["n3"])
        time.sleep(15)
        require_precondition(
            wait_until(
                lambda: {"PARTITIONS_UNAVAILABLE", "METADATA_QUORUM_LOST"} <= set(cluster.get_failed_checks()), 30
            ),
            "n0 does not report the lost quorums",
        )
        log_message(f"quorum reads: {read_keys(cluster.ports['n0'], build_keys('vehicle', 20))}")
        series = scrape_series(cluster, names)
        return [f"{name} does not fire" for name in ALERT_NAMES if not is_alert_firing(cluster, series, name)]


run_main(run_scenario)
