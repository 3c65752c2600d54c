#!/usr/bin/env python3
"""The documented rotation of the operator password must not stop replication to the standby (G9, Y4).

Both clusters and `weir replication run --password-file` start with one operator password. The script follows the four
steps of docs/security.md: it adds the new value on all nodes, gives it to the link's file, and removes the old value.
The link is restarted whenever it exits, as by the supervisor that docs/replication.md asks for. Writes after the rotation
must reach the standby within 40 s. --control does not remove the old value.
"""
import time

from lib.cluster import Cluster
from lib.harness import IS_CONTROL, build_keys, build_put, log_message, require_precondition, run_main, wait_until
from lib.reports_support import Link, count_absent_keys, write_until_ok

OLD_PASSWORD, NEW_PASSWORD = "operator-password-old-0123456789", "operator-password-new-0123456789"


def write_secret_file(path, *values):
    path.with_suffix(".tmp").write_text("".join(value + "\n" for value in values))
    path.with_suffix(".tmp").rename(path)


def is_accepted(cluster, password):
    return {cluster.send_http(node, "GET", "/v1/status", password)[0] == 200 for node in cluster.ports}


def run_scenario():
    with Cluster() as source, Cluster(port_offset=16) as standby:
        node_file, link_file = source.directory / "node-password", source.directory / "link-password"
        write_secret_file(node_file, OLD_PASSWORD)
        write_secret_file(link_file, OLD_PASSWORD)
        for cluster in (source, standby):
            cluster.settings.append(f"auth.operator_password_file={node_file}")
            cluster.operator_password = OLD_PASSWORD
            cluster.cli_environment["WEIR_OPERATOR_PASSWORD"] = OLD_PASSWORD
            cluster.form_cluster(3, timeout_s=90)
        with Link(source, standby, options=["--password-file", link_file, "--target-password-file", link_file]) as link:
            write_until_ok(source, "n0", [build_put(key) for key in build_keys("before", 500)])
            link.require_wait()

            write_secret_file(node_file, OLD_PASSWORD, NEW_PASSWORD)
            require_precondition(
                wait_until(
                    lambda: is_accepted(source, NEW_PASSWORD) | is_accepted(standby, NEW_PASSWORD) == {True}, 20
                ),
                "a node does not accept the new password",
            )
            write_secret_file(link_file, NEW_PASSWORD)
            time.sleep(5)
            if not IS_CONTROL:
                write_secret_file(node_file, NEW_PASSWORD)
                require_precondition(
                    wait_until(
                        lambda: is_accepted(source, OLD_PASSWORD) | is_accepted(standby, OLD_PASSWORD) == {False}, 20
                    ),
                    "a node still accepts the old password",
                )
            log_message("finished the rotation")

            keys = build_keys("after", 500)
            write_until_ok(source, "n0", [build_put(key) for key in keys])

            def is_replicated():
                if not link.is_running():
                    link.start_process()
                return count_absent_keys(standby, "n0", keys) == 0

            if wait_until(is_replicated, 40, 1):
                return []
            absent_count = count_absent_keys(standby, "n0", keys)
            log_message(f"link is_running={link.is_running()}; wait: {link.run_wait(2)}")
            link.stop_process()
            link.start_process()
            log_message(
                f"after a manual restart with the same arguments: is_replicated={wait_until(is_replicated, 40, 1)}"
            )
            return [
                f"40 s after the rotation, the standby lacks {absent_count} of {len(keys)} OK writes, and the link has not exited"
            ]


run_main(run_scenario)
