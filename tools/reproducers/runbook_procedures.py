#!/usr/bin/env python3
"""Runs the section of docs/runbook.md that the argument names. The cluster must end HEALTHY, with every write on all replicas."""
import contextlib
import json
import shutil
import signal
import sys

from harness.cluster import Cluster, delete_evidence
from harness.scenario import build_keys, log_message, read_keys, require_precondition, run_main, wait_until, write_keys
from harness.volumes import VOLUME_MIB, enter_mount_namespace, mount_volumes


class RunbookCluster(Cluster):
    """Sends every command to n0. A step that fails raises AssertionError."""

    def __init__(self):
        super().__init__(["fault_injection.enabled=true"])
        self.keys = []
        self.mounts = contextlib.ExitStack()

    def run_step(self, *arguments, name="n0"):
        exit_status, output = self.run_cli(name, *arguments)
        assert exit_status == 0, f"weir {arguments}: {output}"
        log_message(f"weir {arguments}: {output.splitlines()[0][:150]}")
        return output

    def add_keys(self):
        keys = build_keys(f"batch{len(self.keys)}", 1000)
        assert wait_until(lambda: set(write_keys(self.ports["n0"], keys)) <= {"OK", "HINTED"}, 10), "writes fail"
        log_message(f"wrote {len(keys)} keys")
        self.keys += keys

    def start_new_node(self):
        name = f"n{len(self.ports)}"
        self.assign_port(name, len(self.ports))
        self.start_nodes([name])
        return name

    def destroy_disk(self, name):
        self.stop_node(name, signal.SIGKILL)
        shutil.rmtree(self.directory / name)

    def wait_for_check(self, code):
        assert wait_until(lambda: code in self.get_failed_checks(), 60), f"no {code} in {self.get_failed_checks()}"

    def wait_for_removal(self, name):
        assert wait_until(lambda: name not in self.get_node_states("n0"), 120), f"status still lists {name}"

    def verify_recovery(self):
        self.run_step("status", "--wait", "--timeout", 120)
        assert wait_until(self.is_healthy, 120), f"transfers remain, or {self.get_failed_checks()}"
        assert "all replicas agree" in self.run_step("repair", "verify")
        counts = read_keys(self.ports["n0"], self.keys)
        assert counts == {"present": len(self.keys)}, f"quorum reads: {counts}"


def run_rolling_restart(cluster):
    for name in cluster.form_cluster(4):
        cluster.add_keys()
        cluster.stop_node(name)
        cluster.start_nodes([name])
        cluster.run_step("status", "--wait", "--timeout", 60)


def run_missing_copies(cluster):
    cluster.form_cluster(3)
    cluster.processes["n2"].send_signal(signal.SIGSTOP)
    cluster.add_keys()
    cluster.processes["n2"].send_signal(signal.SIGCONT)
    cluster.run_step("repair", "status")
    cluster.run_step("status", "--wait", "--timeout", 60)
    assert read_keys(cluster.ports["n2"], cluster.keys, "KV.LOCAL") == {"present": len(cluster.keys)}, "n2 lacks keys"


def run_slow_disk(cluster):
    cluster.form_cluster(4)
    cluster.run_step("fault", "disk-delay", 200, name="n2")
    cluster.add_keys()
    cluster.wait_for_check("DISK_SLOW")
    metrics = cluster.fetch_http("n2", "/metrics")
    assert "\nweir_store_pending_sync" in metrics and "\nweir_store_maintenance" in metrics, "a metric is missing"
    cluster.run_step("node", "replace", "n2", "--with", cluster.start_new_node())
    cluster.wait_for_removal("n2")
    cluster.destroy_disk("n2")


def run_stuck_transfer(cluster):
    def list_transfer_ids():
        return [transfer["id"] for transfer in json.loads(cluster.run_step("transfer", "list", "--json"))["transfers"]]

    cluster.form_cluster(3)
    cluster.add_keys()
    cluster.run_step("fault", "hang-transfer", "--count", 2)
    cluster.run_step("node", "add", cluster.start_new_node())
    cluster.wait_for_check("TRANSFER_STALLED")
    require_precondition(wait_until(lambda: len(list_transfer_ids()) == 2, 10), "not exactly 2 transfers hang")
    forced_id, aborted_id = list_transfer_ids()
    cluster.add_keys()
    cluster.run_step("transfer", "force", forced_id)
    cluster.run_step("transfer", "abort", aborted_id)


def run_lost_node(cluster):
    cluster.form_cluster(4)
    cluster.add_keys()
    cluster.stop_node("n3", signal.SIGKILL)
    cluster.wait_for_check("NODE_DOWN")
    cluster.add_keys()
    cluster.start_nodes(["n3"])
    cluster.verify_recovery()
    cluster.destroy_disk("n3")
    cluster.start_nodes(["n3"])
    cluster.verify_recovery()
    cluster.destroy_disk("n2")
    cluster.run_step("node", "replace", "n2", "--with", cluster.start_new_node())
    cluster.verify_recovery()
    cluster.destroy_disk("n1")
    cluster.run_step("node", "remove", "n1", "--force")


def run_data_loss(cluster):
    cluster.form_cluster(3, 4)
    cluster.stop_node("n0")
    cluster.keys = build_keys("vehicle", 1000)
    require_precondition(wait_until(lambda: set(write_keys(cluster.ports["n1"], cluster.keys)) == {"OK"}, 10), "no OK")
    cluster.run_step("backup", "--dir", cluster.directory / "backup", name="n1")
    cluster.destroy_disk("n1")
    cluster.destroy_disk("n2")
    cluster.start_nodes(["n0", "n1", "n2"])
    assert wait_until(lambda: cluster.get_failed_checks() == ["DATA_LOSS"], 60), cluster.get_failed_checks()
    losses = json.loads(cluster.run_step("status", "--json"))["data_losses"]
    partitions = json.loads(cluster.run_step("ring", "--json"))["partitions"]
    for loss in losses:
        slots = partitions[loss["partition_index"]]["slots"]
        cluster.run_step("restore", "--dir", cluster.directory / "backup", "--slots", slots)
    cluster.run_step("repair", "acknowledge-loss")


def run_lost_metadata_quorum(cluster):
    cluster.form_cluster(5)
    for name in ["n2", "n3", "n4"]:
        cluster.stop_node(name, signal.SIGKILL)
    cluster.wait_for_check("METADATA_QUORUM_LOST")
    cluster.add_keys()
    delete_evidence(cluster.directory / "n2")
    cluster.destroy_disk("n3")
    cluster.start_nodes(["n2", "n3", "n4"])
    cluster.verify_recovery()
    cluster.run_step("node", "remove", "n4")
    cluster.wait_for_removal("n4")


def run_full_disk(cluster):
    cluster.mounts.enter_context(mount_volumes(cluster))
    cluster.form_cluster(3)
    filler = cluster.directory / "n2" / "file-of-another-program"
    require_precondition(filler.parent.is_mount(), f"{filler.parent} is no mount point")
    with contextlib.suppress(OSError), open(filler, "wb") as output:
        for _ in range(VOLUME_MIB):
            output.write(bytes(1 << 20))
    log_message("filled the volume of n2")
    cluster.add_keys()
    cluster.wait_for_check("DISK_FULL")
    cluster.add_keys()
    filler.unlink()
    cluster.run_step("status", "--wait", "--timeout", 120)
    cluster.run_step("repair", "start")


PROCEDURES = {
    "rolling-restart": run_rolling_restart,
    "missing-copies": run_missing_copies,
    "slow-disk": run_slow_disk,
    "stuck-transfer": run_stuck_transfer,
    "lost-node": run_lost_node,
    "data-loss": run_data_loss,
    "lost-metadata-quorum": run_lost_metadata_quorum,
    "full-disk": run_full_disk,
}


def run_scenario():
    require_precondition(sys.argv[-1] in PROCEDURES, f"expected one of the arguments {list(PROCEDURES)}")
    enter_mount_namespace()
    with RunbookCluster() as cluster, cluster.mounts:
        try:
            PROCEDURES[sys.argv[-1]](cluster)
            cluster.verify_recovery()
        except AssertionError as error:
            return [repr(error)]
        return []


run_main(run_scenario)
