#!/usr/bin/env python3
"""After the restore of an older 0.1.0 backup, the restore of a newer one exits with 0 and restores nothing.

Under 0.1.0 each key gets sequence 1, a backup, sequence 2 and a second backup. All directories are then rolled back to a
copy that predates the keys, and the cluster is upgraded. Both backups are restored, oldest first. Each key must have sequence 2.

--control restores the newer backup first.
"""
import shutil

from lib.harness import (
    IS_CONTROL,
    build_keys,
    build_put,
    log_message,
    read_keys,
    require_precondition,
    run_main,
    wait_until,
)
from lib.operator_tools import ReleaseCluster, get_old_launcher, require_ok


def run_scenario():
    with ReleaseCluster(launcher=get_old_launcher()) as cluster:
        names = cluster.form_cluster(3)
        port = cluster.ports["n0"]
        keys = build_keys("vehicle", 100)
        cluster.stop_nodes(names)
        for name in names:
            shutil.copytree(cluster.directory / name, cluster.directory / f"{name}-copy")
        cluster.start_nodes(names)
        require_precondition(wait_until(cluster.is_healthy, 90), "the cluster is not healthy after its restart")
        for sequence in (1, 2):
            require_ok(port, [build_put(key, sequence) for key in keys])
            cluster.require_cli("n0", "backup", "--dir", cluster.directory / f"backup-{sequence}")
        cluster.stop_nodes(names)
        for name in names:
            shutil.rmtree(cluster.directory / name)
            (cluster.directory / f"{name}-copy").rename(cluster.directory / name)
        cluster.upgrade_nodes(names)
        for sequence in (2, 1, 2) if IS_CONTROL else (1, 2, 2):
            output = cluster.require_cli("n0", "restore", "--dir", cluster.directory / f"backup-{sequence}")
            counts = read_keys(port, keys, sequence=2)
            log_message(f"backup-{sequence}: {output.splitlines()[-1]}; reads of sequence 2: {counts}")
        require_precondition(set(counts) <= {"present", "absent", "mismatch"}, f"reads failed: {counts}")
        return [] if counts == {"present": len(keys)} else [f"sequence 2 after two restores of its backup: {counts}"]


run_main(run_scenario)
