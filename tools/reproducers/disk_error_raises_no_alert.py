#!/usr/bin/env python3
"""A node whose disk reads block has the health check DISK_ERROR, but no rule of alerts.yml ever fires.

The script scrapes both jobs of prometheus.yml twice, 15 s apart, while clients read and write. It extends the gauges
and counters to an hour, and evaluates deploy/prometheus/alerts.yml with promtool. At least one alert must fire.

--checkpoint blocks the index's writes instead. --control pauses the node, for which alerts exist. Needs gcc.
"""
import contextlib
import json
import math
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

from harness.cluster import Cluster
from harness.scenario import IS_CONTROL, build_keys, log_message, read_keys, require_precondition, run_main, write_keys
from harness.storage_faults import BLOCK, READ, SYNC, WRITE, FaultyDisk

JOB_PATHS = {"weir": "/metrics", "weir-cluster": "/metrics/cluster"}


def scrape_samples(cluster):
    samples = {}
    for name in cluster.ports:
        for job, path in JOB_PATHS.items():
            labels = f'job="{job}",instance="{name}"'
            samples[f"up{{{labels}}}"] = 0
            with contextlib.suppress(OSError):
                for line in cluster.send_http(name, "GET", path, timeout_s=7)[1].decode().splitlines():
                    if line.startswith("weir_"):
                        selector, value = line.rsplit(" ", 1)
                        metric_name, _, other_labels = selector.partition("{")
                        samples[f'{metric_name}{{{labels},{other_labels or "}"}'] = float(value)
                samples[f"up{{{labels}}}"] = 1
    return samples


def list_firing_alerts(cluster, first, second):
    series = []
    for selector, value in second.items():
        is_counter = selector.partition("{")[0].endswith(("_total", "_bucket", "_count", "_sum"))
        increase = value - first.get(selector, value) if is_counter else 0
        series.append({"series": selector, "values": f"{value if math.isfinite(value) else 1e9:f}+{increase:f}x240"})
    expression = {"expr": 'count by (alertname) (ALERTS{alertstate="firing"})', "eval_time": "59m", "exp_samples": []}
    test = {"interval": "15s", "input_series": series, "promql_expr_test": [expression]}
    test_path = cluster.directory / "alerts-test.json"
    test_path.write_text(
        json.dumps({"rule_files": [str(Path("deploy/prometheus/alerts.yml").resolve())], "tests": [test]})
    )
    result = subprocess.run(["promtool", "test", "rules", test_path], capture_output=True, text=True)
    output = result.stdout + result.stderr
    require_precondition(result.returncode == 0 or "got: " in output, f"promtool failed: {output}")
    return set(re.findall(r'alertname="(\w+)"', output))


def send_load(port, keys, duration_s):
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        read_keys(port, keys[:20])
        write_keys(port, build_keys(f"report-{time.time()}", 100))
        time.sleep(1)


def run_scenario():
    require_precondition(shutil.which("promtool"), "promtool is not installed")
    with Cluster() as cluster:
        disk = FaultyDisk(cluster, "n2")
        cluster.form_cluster(3)
        port = cluster.ports["n0"]
        keys = build_keys("vehicle", 20_000)  # 20 MB, so the first keys leave the value cache.
        require_precondition(write_keys(port, keys) == {"OK": len(keys)}, "not every write got OK")
        cluster.require_cli("n0", "status", "--wait")
        if IS_CONTROL:
            cluster.pause_node("n2")
        elif "--checkpoint" in sys.argv:
            disk.set_fault(WRITE | SYNC, BLOCK, path_part="index")
        else:
            disk.set_fault(READ, BLOCK, path_part="segments")
        expected_code = "NODE_DOWN" if IS_CONTROL else "DISK_ERROR"
        deadline = time.monotonic() + 150
        while expected_code not in cluster.get_failed_checks():
            require_precondition(time.monotonic() < deadline, f"the status has no {expected_code} after 150 s")
            send_load(port, keys, 3)
        first = scrape_samples(cluster)
        send_load(port, keys, 15)
        second = scrape_samples(cluster)
        checks = cluster.get_status()["health"]
        log_message(f"failed checks: {checks}")
        require_precondition(expected_code in [check["code"] for check in checks], f"{expected_code} has ended")
        alerts = list_firing_alerts(cluster, first, second)
        log_message(f"firing alerts: {alerts}")
        # The latency alert depends on the load of the test machine.
        return [] if alerts - {"WeirWriteLatencyHigh"} else [f"no alert fires after 59 minutes of {expected_code}"]


run_main(run_scenario)
